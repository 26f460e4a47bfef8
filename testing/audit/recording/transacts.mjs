// Calls the Node.js client's `transact` for `transacts.py`, with the plans and the reports of `Transacts.java`.

import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import { EntrySchema, OutcomeSchema } from "../../../clients/node/dist/src/gen/landfall/v1/landfall_pb.js";
import { Landfall, LandfallError } from "../../../clients/node/dist/src/index.js";
import { Draft } from "../../../clients/node/dist/src/tx.js";

const require = createRequire(new URL("../../../clients/node/", import.meta.url));
const { toJson } = require("@bufbuild/protobuf");
const { status } = require("@grpc/grpc-js");

const SETTINGS = { usual: {}, "no hold": { holdMs: 0 }, "short hold": { holdMs: 50 }, impatient: { patienceMs: 100 } };
const clients = new Map();

// A function is given only a value, and the checker needs its revision and its writer. The draft has those.
let lastPart;
const part = Draft.prototype.part;
Draft.prototype.part = function (collection, key) {
  return (lastPart = part.call(this, collection, key));
};

class Refused extends Error {}

function now() {
  return Number(process.hrtime.bigint()) / 1e9;
}

function clientFor({ client, deadlineMillis }) {
  const key = `${client} ${deadlineMillis}`;
  if (!clients.has(key)) {
    clients.set(key, new Landfall(process.argv.slice(2), { ...SETTINGS[client], deadlineMs: deadlineMillis }));
  }
  return clients.get(key);
}

async function perform(plan, run, tx) {
  let total = 0n;
  for (const { collection, key } of plan.reads) {
    const [reading, { reads }] = [tx.read(collection, key), lastPart];
    const value = (await reading) ?? 0n;
    run.reads.push({ collection, byCheck: false, entry: toJson(EntrySchema, await reads.get(key)) });
    total += typeof value === "string" ? BigInt(value.length) : value;
  }
  run.ending = plan.refusal && total % 3n === 0n ? plan.refusal : "submit";
  if (run.ending === "throw") {
    throw new Refused(run.id);
  }
  if (run.ending === "give up") {
    return tx.giveUp(run.id);
  }

  const note = (collection, action) => (run.actions[collection] ??= []).push(action);
  const put = (collection, key, value) => {
    tx.put(collection, key, value);
    note(collection, { put: { key, [typeof value === "string" ? "text" : "int"]: String(value) } });
  };
  const add = (collection, key, delta, bounds) => {
    tx.add(collection, key, delta, bounds);
    note(collection, { add: { key, delta: String(delta), ...("min" in bounds && { min: String(bounds.min) }) } });
  };
  const amount = 1n + (total % 5n);
  const verbs = {
    put: (collection, key) => put(collection, key, (total + 1n) % 1000n),
    // A careless decoder drops a leading byte order mark.
    "put text": (collection, key) => put(collection, key, `\ufeff${run.id}${".".repeat(99 << Number(amount))}`),
    take: (collection, key) => add(collection, key, -amount, { min: 0n }),
    restock: (collection, key) => add(collection, key, amount, {}),
  };
  plan.writes.forEach(({ collection, key, verb }) => verbs[verb](collection, key));
  Object.keys(run.actions).forEach((collection) => put(collection, `run/${plan.name}`, run.id));
}

async function call(plan) {
  const report = { number: plan.number, runs: [], start: now() };
  try {
    const outcome = await clientFor(plan).transact(plan.name, (tx) => {
      const id = `${plan.number}.${report.runs.length}`;
      report.runs.push({ id, start: now(), reads: [], actions: {}, ending: "failed to read" });
      return perform(plan, report.runs.at(-1), tx);
    });
    report.returned = toJson(OutcomeSchema, outcome);
  } catch (error) {
    if (error instanceof Refused) {
      report.rethrew = error.message;
    } else {
      report.error = error instanceof LandfallError ? status[error.code] : error.stack;
    }
  }
  console.log(JSON.stringify({ ...report, end: now() }));
}

console.log("ready");
for await (const line of createInterface({ input: process.stdin })) {
  void call(JSON.parse(line));
}
clients.forEach((client) => client.close());
