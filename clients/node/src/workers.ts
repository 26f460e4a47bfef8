// The loops of `repairs` and `consume`.
import { setTimeout as sleep } from "node:timers/promises";
import { inspect, types } from "node:util";
import { type DescMessage, fromBinary, type MessageShape, toBinary } from "@bufbuild/protobuf";
import { durationFromMs } from "@bufbuild/protobuf/wkt";
import { status } from "@grpc/grpc-js";
import type { Body } from "./attempts.js";
import {
  type Answer,
  type Change,
  ChangeSchema,
  type ConsumeResponse,
  type Outcome,
  Outcome_Kind as Kind,
  OutcomeSchema,
  Reason,
} from "./gen/landfall/v1/landfall_pb.js";
import { newCallId, shortened } from "./ledger.js";
import { expect, failedWith, isPassing, type Request } from "./nodes.js";
import type { Tx } from "./tx.js";

export type Repair = (tx: Tx, partial: Outcome) => unknown;
export type Handler = (tx: Tx, change: Change) => unknown;

/** What a worker needs of its client. */
export interface Client {
  page(request: Request): Promise<Answer>;
  /** @param extraMs is added to the deadline */
  transact(name: string, body: Body, extraMs?: number): Promise<Outcome>;
  closed: AbortSignal;
}

const WAIT = durationFromMs(1000);
const AT_ONCE = 8;
const SLOW_MS = 2000;
const LONGEST_PAUSE_MS = 300_000;

/** Runs tasks in the order that they come, a few at a time. A slow one gives up its place. */
class Pool {
  readonly #waiting = new Set<() => Promise<void>>();
  #running = 0;

  constructor(private readonly ended: AbortSignal) {}

  /** @param task must not reject */
  async run(task: () => Promise<void>): Promise<void> {
    this.#waiting.add(task);
    if (this.#running < AT_ONCE) {
      this.#running++;
      for (const next of this.#waiting) {
        this.#waiting.delete(next);
        await (this.ended.aborted ? undefined : Promise.race([next(), sleep(SLOW_MS, undefined, { ref: false })]));
      }
      this.#running--;
    }
  }
}

/**
 * It keeps no place and takes no lock, since the ledger lets one repair land. Retries have a pool of their own, so
 * partials that keep failing, however slowly, delay no new one.
 */
export async function runRepairs(client: Client, byLabel: Map<string, Repair>): Promise<void> {
  const ended = new AbortController();
  const [firstTries, retries] = [new Pool(ended.signal), new Pool(ended.signal)];

  async function repair(partial: Outcome, pauseMs: number): Promise<void> {
    const failure = await client
      .transact(partial.repairName, (tx) => {
        tx.atomic();
        return byLabel.get(partial.label)!(tx, copyOf(OutcomeSchema, partial));
      })
      .then((outcome) => failureOfRepair(partial, outcome), describe);
    if (failure !== undefined && !client.closed.aborted && !ended.signal.aborted) {
      warn(`The repair of '${partial.id}' will be tried again`, failure);
      const again = () => repair(partial, Math.min(2 * pauseMs, LONGEST_PAUSE_MS));
      setTimeout(() => void retries.run(again), pauseMs).unref();
    }
  }

  let cursor = "";
  await untilClosed(client, async () => {
    try {
      const value = { cursor, onlyOpen: true, wait: WAIT };
      const page = expect("partialFeed", await client.page({ case: "partialFeed", value }));
      for (const { partial } of page.events.filter((event) => byLabel.has(event.partial!.label))) {
        void firstTries.run(() => repair(partial!, 1000));
      }
      cursor = page.cursor;
    } catch (error) {
      // A restored cluster takes no cursor of the old one, and may have reopened partials.
      if (!cursor || !failedWith(error, status.INVALID_ARGUMENT, status.OUT_OF_RANGE)) {
        throw error;
      }
      cursor = "";
    }
  }).finally(() => ended.abort());
}

/** Undefined if it is not to be tried again. */
function failureOfRepair(partial: Outcome, { outcome, reason, message }: Outcome): string | undefined {
  if (reason === Reason.DECLINED) {
    warn(`The partial '${partial.id}' is left open`, message);
    return undefined;
  }
  return outcome === Kind.COMMITTED || outcome === Kind.PARTIAL || reason === Reason.PARTIAL_CLOSED
    ? undefined
    : message;
}

/** Runs the handler on the changes that a node gives it. The node decides all else. */
export function runConsumer(
  client: Client,
  source: { name: string; collection: string; prefix: string },
  handler: Handler,
): Promise<void> {
  const copy = newCallId();
  let last: { state?: Uint8Array; failure?: string; gaveUp?: boolean } = {};
  // The next batch has so much longer than the deadline, or a slow handler could never commit.
  let lastBatchMs = 0;
  return untilClosed(client, async () => {
    const value = { ...source, copy, wait: WAIT, ...last };
    const next = expect("consume", await client.page({ case: "consume", value }));
    last = { state: next.state };
    if (next.changes.length > 0) {
      const began = performance.now();
      const [failure, gaveUp] = await client
        .transact(next.transaction, (tx) => handle(tx, next, handler), lastBatchMs)
        .then(
          ({ outcome, reason, message }) =>
            [outcome === Kind.COMMITTED ? undefined : message, reason === Reason.DECLINED] as const,
          (error: unknown) => [describe(error), false] as const,
        );
      lastBatchMs = performance.now() - began;
      if (failure !== undefined && !client.closed.aborted) {
        warn(`A batch of the consumer '${source.name}' did not commit`, failure);
        last = { ...last, failure: shortened(failure), gaveUp };
      }
    }
    await pause(client, next.pauseMicros / 1000);
  });
}

async function handle(tx: Tx, batch: ConsumeResponse, handler: Handler): Promise<void> {
  const place = await tx.read(batch.placeCollection, batch.placeKey);
  if (place instanceof Uint8Array && Buffer.compare(place, batch.before) === 0) {
    tx.atomic();
    tx.put(batch.placeCollection, batch.placeKey, batch.after);
    for (const change of batch.changes) {
      if (types.isGeneratorObject(await handler(tx, copyOf(ChangeSchema, change)))) {
        throw new TypeError("The handler is a generator, which nothing would run.");
      }
    }
  }
}

/** A function may change its argument, and may run again. Unlike `clone`, this copies bytes too. */
function copyOf<Schema extends DescMessage>(schema: Schema, message: MessageShape<Schema>): MessageShape<Schema> {
  return fromBinary(schema, toBinary(schema, message));
}

/** Repeats the step through any silence or overload. */
async function untilClosed(client: Client, step: () => Promise<void>): Promise<void> {
  while (!client.closed.aborted) {
    try {
      await step();
    } catch (error) {
      if (!isPassing(error)) {
        throw error;
      }
      await pause(client, 100);
    }
  }
}

async function pause(client: Client, millis: number): Promise<void> {
  if (millis > 0) {
    await sleep(millis, undefined, { signal: client.closed }).catch(() => {});
  }
}

/** Through UTF-8, since half a surrogate pair would have a request refused. */
function describe(error: unknown): string {
  return Buffer.from(error instanceof Error ? `${error.name}: ${error.message}` : inspect(error)).toString();
}

/** The reason may quote keys and values, so it is kept to one line. */
function warn(what: string, why: string): void {
  process.emitWarning(`${what}: ${JSON.stringify(why)}`, "LandfallWarning");
}
