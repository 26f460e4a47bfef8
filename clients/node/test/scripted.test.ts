// What only a scripted node brings about at will, and the table of retry cases cannot say.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import { promisify } from "node:util";
import { create, fromBinary, fromJson, type JsonObject, toBinary } from "@bufbuild/protobuf";
import { Server, ServerCredentials, type ServerDuplexStream, status } from "@grpc/grpc-js";
import {
  AnswerSchema,
  AnswersSchema,
  type Call,
  CallsSchema,
  EntrySchema,
  Outcome_Kind as Kind,
  OutcomeSchema,
} from "../src/gen/landfall/v1/landfall_pb.js";
import { Landfall, LandfallError } from "../src/index.js";
import { SESSION } from "../src/session.js";
import { Draft, Tx } from "../src/tx.js";
import { type Client, runConsumer, runRepairs } from "../src/workers.js";
import { served } from "./walk.js";

async function clientOf(t: TestContext, script: (request: Call["request"]) => JsonObject): Promise<Landfall> {
  const answer = ({ request }: Call) =>
    request.case ? script(request) : { failure: { code: status.INVALID_ARGUMENT }, route: {} };
  const session = (stream: ServerDuplexStream<Buffer, Uint8Array>) => {
    stream.on("end", () => stream.end());
    stream.on("data", async (bytes: Buffer) => {
      const answers = await Promise.all(fromBinary(CallsSchema, bytes).calls.map((call) => served(call, answer)));
      stream.write(toBinary(AnswersSchema, create(AnswersSchema, { answers })));
    });
  };
  const server = new Server();
  server.register(SESSION, session, Buffer.from, (bytes) => bytes, "bidi");
  const port = await promisify(server.bindAsync).call(server, "127.0.0.1:0", ServerCredentials.createInsecure());
  const landfall = new Landfall(`127.0.0.1:${port}`);
  t.after(() => (landfall.close(), server.forceShutdown()));
  return landfall;
}

/** Each cluster has five revisions, and gives one to a page. A scan puts a new one in the old one's place. */
function replaceable(t: TestContext, { hasDirectory = true } = {}): Promise<Landfall> {
  let cluster = "old#1";
  return clientOf(t, (request): JsonObject => {
    switch (request.case) {
      case "scan": {
        const scan = { revision: 3, cluster: request.value.cluster === undefined ? "" : cluster };
        cluster = "new#2";
        return { scan };
      }
      case "cut":
        if ((request.value.cluster || cluster) !== cluster) {
          return { failure: { code: status.OUT_OF_RANGE } };
        }
        return {
          cut: { cursor: cluster, time: "2027-01-01T00:00:00Z", collections: [{ collection: "c", through: 5 }] },
        };
      case "catchUp":
        return request.value.cluster === cluster
          ? { catchUp: { done: true } }
          : { failure: { code: status.OUT_OF_RANGE } };
      case "changes":
        return (request.value.cluster || cluster) === cluster
          ? { changes: { cluster, revision: 5, changes: [{ revision: Number(request.value.after) + 1 }] } }
          : { failure: { code: status.OUT_OF_RANGE } };
      default:
        return hasDirectory ? { collections: { cluster } } : { failure: { code: status.UNIMPLEMENTED } };
    }
  });
}

test("eight repairs that hang do not keep a ninth from starting", async (t) => {
  const events = Array.from({ length: 9 }, (_, n) => ({
    partial: { outcome: "PARTIAL", id: `p${n}`, repairName: `p${n}~repair` },
  }));
  const landfall = await clientOf(t, (request): JsonObject => {
    return request.case === "partialFeed"
      ? { partialFeed: { cursor: "end", events: request.value.cursor ? [] : events } }
      : { failure: { code: status.NOT_FOUND } };
  });
  const started = new Set<string>();
  // A call that is still open would keep this process alive.
  const ended = new Promise((resolve) => t.after(resolve));
  await landfall.repairs({
    "": (_, partial) => {
      if (started.add(partial.id).size === events.length) {
        landfall.close();
      }
      return ended;
    },
  });
  assert.equal(started.size, events.length);
});

const refused = (call: Promise<unknown>) => assert.rejects(call, { code: status.OUT_OF_RANGE });

test("an old cursor is refused, though another follower begins anew at the same revision", async (t) => {
  const landfall = await replaceable(t);
  const [begun, fromTheStart] = [landfall.changes("c", "c:2@old.1"), landfall.followChanges("c")];
  const saved = (await begun.next()).value.cursor;
  await fromTheStart.next();
  await landfall.scan("c").next();
  const anew = await landfall.currentCursor("c");
  assert.deepEqual([saved, anew], ["c:3@old.1", "c:3@new.2"]);
  assert.equal((await landfall.followChanges("c", anew).next()).value.cursor, "c:4@new.2");
  await Promise.all([landfall.followChanges("c", saved), begun, fromTheStart].map((old) => refused(old.next())));
  assert.equal((await landfall.changes("c", 2n, "new#2").next()).value.revision, 3n);
});

test("a snapshot is of one cluster, and needs no directory", async (t) => {
  const landfall = await replaceable(t, { hasDirectory: false });
  await refused(landfall.snapshot([{ collection: "c" }]));
  assert.equal((await landfall.snapshot([{ collection: "c" }], { follow: true })).cursor, "new#2");
});

test("a read that is not awaited is an error, though it needs no answer", async (t) => {
  const landfall = await clientOf(t, (request): JsonObject => {
    if (request.case === "lookup") {
      return { failure: { code: status.NOT_FOUND } };
    }
    return request.case === "read" ? { read: { entries: [{}] } } : { outcome: { outcome: "COMMITTED" } };
  });
  for (const first of [(tx: Tx) => tx.read("c", "k"), (tx: Tx) => tx.put("c", "k", 1n)]) {
    const booking = landfall.transact("b", async (tx) => {
      await first(tx);
      tx.insert("c", "order", 1n);
      ["k"].forEach(async (key) => {
        const free = await tx.readInt("c", key);
        await Promise.allSettled([Promise.resolve().then(() => tx.put("c", key, free - 2n))]);
      });
    });
    await assert.rejects(booking, /before its reads did/);
  }
});

test("what follows a forgotten read lands too, if that is answered with the last awaited one", async (t) => {
  const landfall = await clientOf(t, (request): JsonObject => {
    const message = request.case === "submit" ? `${request.value.parts[0]!.actions.length} written` : "";
    return request.case === "read" ? { read: { entries: [{}] } } : { outcome: { outcome: "COMMITTED", message } };
  });
  const outcome = await landfall.transact("b", async (tx) => {
    const free = Array.from({ length: 20 }).reduce<Promise<bigint>>((read) => read.then(BigInt), tx.readInt("c", "k"));
    void Promise.allSettled([free.then((pallets) => tx.put("c", "k", pallets - 2n))]);
    await tx.read("c", "k");
  });
  assert.equal(outcome.message, "1 written");
});

test("every use of tx after its function has ended is an error", async (t) => {
  const landfall = await clientOf(t, () => ({ outcome: { outcome: "COMMITTED" } }));
  let tx!: Tx;
  await landfall.transact("b", (given) => (tx = given).put("c", "k", 1n));
  const uses = [
    () => tx.read("c", "k"),
    () => tx.scan("c"),
    () => tx.put("c", "k", 2n),
    () => tx.insert("c", "new", 2n),
    () => tx.add("c", "n", 2n),
    () => tx.delete("c", "k"),
    () => tx.deleteRange("c", { prefix: "k" }),
    () => tx.reserve("c", "held", "n", 1n, 1000),
    () => tx.confirm("c", "held"),
    () => tx.release("c", "held"),
    () => tx.giveUp("late"),
    () => tx.atomic(),
    () => tx.traceparent(""),
  ];
  await Promise.all(uses.map((use) => assert.rejects(async () => use(), /has ended/, String(use))));
});

test("known issue: a function lands whole, though it leaves a timer behind", async (t) => {
  const landfall = await clientOf(t, () => ({ outcome: { outcome: "COMMITTED" } }));
  const booking = landfall.transact("b", (tx) => {
    const timer = setTimeout(() => tx.put("c", "lane", 1n), 3_600_000);
    t.after(() => clearTimeout(timer));
    tx.put("c", "order", 1n);
  });
  await assert.rejects(assert.rejects(booking), /Missing expected rejection/);
});

test("a function's own error about another request does not hide that its name has landed", async (t) => {
  const outcome = { id: "b", outcome: "COMMITTED", fate: { state: "COMMITTED", attempt: "b" } };
  const landfall = await clientOf(t, () => ({ outcome }));
  const inner = new LandfallError(status.ALREADY_EXISTS, "of another name", { otherRequest: true });
  assert.equal((await landfall.transact("b", () => Promise.reject(inner))).id, "b");
});

test("the fate of a hidden lost repair is refused", async (t) => {
  const landfall = await clientOf(t, () => ({ failure: { code: status.PERMISSION_DENIED, fate: { state: "LOST" } } }));
  await assert.rejects(landfall.fate("b~repair"), { code: status.PERMISSION_DENIED });
});

test("a token function that never answers keeps no call past its deadline", async (t) => {
  // Without a token it never connects.
  const landfall = new Landfall("127.0.0.1:0", { token: () => new Promise(() => {}), deadlineMs: 100 });
  t.after(() => landfall.close());
  const late = { code: status.DEADLINE_EXCEEDED };
  await assert.rejects(landfall.read("c", ["k"]), late);
  await assert.rejects(landfall.followChanges("c").next(), late);
  assert.equal((await landfall.transact("b", (tx) => tx.add("c", "k", 1n))).outcome, Kind.PENDING);
});

test("the changes of a collection that was made after a restore end, though it is empty", async (t) => {
  let pages = 0;
  const landfall = await clientOf(t, (): JsonObject =>
    pages++ > 20 ? { failure: { code: status.NOT_FOUND } } : { changes: { revision: 1000 } },
  );
  assert.equal((await landfall.changes("c").next()).done, true);
});

test("a follower asks again when its token runs out during a wait", async (t) => {
  let pages = 0;
  const landfall = await clientOf(t, (): JsonObject =>
    pages++ ? { changes: { revision: 1, changes: [{ revision: 1 }] } } : { failure: { code: status.UNAUTHENTICATED } },
  );
  assert.equal((await landfall.followChanges("c").next()).value.revision, 1n);
});

test("a follower goes on from an empty page's cursor, and so is told of a drop", async (t) => {
  const landfall = await clientOf(t, (request): JsonObject => {
    if (request.case !== "changes" || request.value.cursor) {
      return { failure: { code: status.OUT_OF_RANGE } };
    }
    return { changes: { cluster: "a#1", cursor: "c:0@a.1", changes: request.value.cluster ? [{ revision: 6 }] : [] } };
  });
  await assert.rejects(landfall.followChanges("c", "").next(), { code: status.OUT_OF_RANGE });
});

/** A client whose every transaction runs twice, and which is closed after the first. */
function runningTwice(answer: JsonObject): Client {
  const closed = new AbortController();
  const place = create(EntrySchema, { revision: 1n, value: { case: "bytes", value: new Uint8Array() } });
  let pages = 0;
  return {
    closed: closed.signal,
    page: async () => {
      if (pages++ > 0) {
        await once(closed.signal, "abort");
        return fromJson(AnswerSchema, { [Object.keys(answer)[0]!]: {} });
      }
      return fromJson(AnswerSchema, answer);
    },
    transact: async (_, body) => {
      for (let runs = 0; runs < 2; runs++) {
        await body(
          new Tx(
            new Draft(),
            async () => place,
            () => assert.fail("it scans nothing"),
          ),
        );
      }
      setImmediate(() => closed.abort());
      return create(OutcomeSchema, { outcome: Kind.COMMITTED });
    },
  };
}

test("each run of a handler or a repair has an argument of its own", async () => {
  const taken: unknown[] = [];
  const batch = { consume: { placeKey: "k", changes: [{ writes: [{ bytes: "AQ==" }] }] } };
  await runConsumer(runningTwice(batch), { name: "n", collection: "c", prefix: "" }, (_, change) => {
    const bytes = change.writes.pop()?.value.value as Uint8Array;
    taken.push(bytes[0]);
    bytes.fill(0);
  });
  assert.deepEqual(taken.splice(0), [1, 1]);

  const feed = { partialFeed: { events: [{ partial: { parts: [{ collection: "c" }] } }] } };
  await runRepairs(runningTwice(feed), new Map([["", (_, partial) => taken.push(partial.parts.pop()?.collection)]]));
  assert.deepEqual(taken, ["c", "c"]);
});
