import { durationFromMs } from "@bufbuild/protobuf/wkt";
import { Attempts, type Body } from "./attempts.js";
import type { Change, Collection, Entry, Outcome, ReadResponse } from "./gen/landfall/v1/landfall_pb.js";
import { Ledger, type TransactionInit } from "./ledger.js";
import { expect, Nodes, type Request, type Security } from "./nodes.js";

export interface Options extends Security {
  /** How long a call, or a whole `transact`, keeps trying. 30 s by default. */
  deadlineMs?: number;
  /** How long a part that `transact` staged is safe from rivals. By default the cluster decides. */
  holdMs?: number;
  /** How long one attempt of `transact` may take to stage its parts. By default the cluster decides. */
  timeoutMs?: number;
}

/** Shorter than the time that a call stays with one node. */
const FOLLOW_WAIT = durationFromMs(1000);

/**
 * A client of a Landfall cluster. Every call moves to another of the given nodes when one fails or falls silent, and is
 * sent again until its deadline. A call that is refused, or a read with no answer by then, throws `LandfallError`.
 */
export class Landfall {
  readonly #nodes: Nodes;
  readonly #ledger: Ledger;
  readonly #options: Options;

  /** Takes `HOST:PORT[,HOST:PORT...]`, and connects when it is first used. */
  constructor(nodes: string | string[], options: Options = {}) {
    const addresses = typeof nodes === "string" ? nodes.split(",").map((address) => address.trim()) : nodes;
    this.#nodes = new Nodes(addresses, options);
    this.#ledger = new Ledger(this.#nodes);
    this.#options = options;
  }

  /** Harmless to repeat. Resolves once the collection serves. */
  async createCollection(name: string): Promise<Collection> {
    return expect("collection", await this.#call({ case: "createCollection", value: { name } }));
  }

  async listCollections(): Promise<Collection[]> {
    return expect("collections", await this.#call({ case: "listCollections", value: {} })).collections;
  }

  /** An up-to-date read of these keys, all at one revision. An absent key has revision 0 and no value. */
  async read(collection: string, keys: string[]): Promise<ReadResponse> {
    return expect("read", await this.#call({ case: "read", value: { collection, keys } }));
  }

  /** Keys in order. Pages are fetched as they are needed, each at its own revision. */
  async *scan(
    collection: string,
    range: { prefix?: string; start?: string; end?: string } = {},
  ): AsyncGenerator<Entry> {
    let pageToken = "";
    do {
      const page = expect("scan", await this.#call({ case: "scan", value: { collection, ...range, pageToken } }));
      yield* page.entries;
      pageToken = page.nextPageToken;
    } while (pageToken);
  }

  /** The commit order, from the revision after this one until it has caught up. */
  changes(collection: string, after = 0n): AsyncGenerator<Change> {
    return this.#changes(collection, after, false);
  }

  /**
   * The same without end, and with no gap or repeat whichever nodes fail. It throws if the client is closed, or nothing
   * answers for a whole deadline; follow again after the last revision seen.
   */
  followChanges(collection: string, after = 0n): AsyncGenerator<Change> {
    return this.#changes(collection, after, true);
  }

  /** Every partial that has been neither acknowledged nor repaired. */
  async *partials(): AsyncGenerator<Outcome> {
    let pageToken = "";
    do {
      const page = expect("partials", await this.#call({ case: "partials", value: { pageToken } }));
      yield* page.partials;
      pageToken = page.nextPageToken;
    } while (pageToken);
  }

  /** Every partial after the cursor, open or closed, without end. Save a cursor once its partial is dealt with. */
  async *followPartials(cursor = ""): AsyncGenerator<{ partial: Outcome; cursor: string }> {
    for (;;) {
      const page = expect(
        "partialFeed",
        await this.#call({ case: "partialFeed", value: { cursor, wait: FOLLOW_WAIT } }),
      );
      yield* page.events.map((event) => ({ partial: event.partial!, cursor: event.cursor }));
      cursor = page.cursor;
    }
  }

  /** Submits exactly this transaction. It is pending only if the deadline comes first. Safe to call again. */
  async submit(transaction: TransactionInit): Promise<Outcome> {
    return (await this.#ledger.submit(transaction, this.#deadline())).outcome;
  }

  /** The outcome so far. Undefined if the ID is unknown, which is not yet a loss. */
  lookup(id: string): Promise<Outcome | undefined> {
    return this.#ledger.lookup(id, this.#deadline());
  }

  /** Waits for the outcome. An unknown ID becomes lost for good. */
  async resolve(id: string): Promise<Outcome> {
    return (await this.#ledger.resolve(id, this.#deadline())).outcome;
  }

  /**
   * Runs the function and submits what it wrote, again and again until that commits, is refused for good, or the
   * deadline passes. The function should have no other effects. A partial is never tried again.
   *
   * A name lands at most once. After a crash, an exception or a pending outcome, call again with the same name: if the
   * earlier call landed, that is the outcome.
   */
  async transact(name: string, body: Body): Promise<Outcome> {
    const { holdMs, timeoutMs } = this.#options;
    const timing = {
      hold: holdMs === undefined ? undefined : durationFromMs(holdMs),
      timeout: timeoutMs === undefined ? undefined : durationFromMs(timeoutMs),
    };
    return new Attempts(this.#nodes, name, this.#deadline(), timing).run(body);
  }

  /**
   * As `transact`, for the one transaction that repairs this partial and so closes it. At most one repair lands, and
   * every caller gets that one's outcome. After a loss, call again with the same plan or another; but a loss for
   * `PARTIAL_CLOSED` means that it was acknowledged.
   */
  repair(partial: Outcome, body: Body): Promise<Outcome> {
    return this.transact(partial.repairName, body);
  }

  /** Closes a partial without a repair, and shuts out any later one. The result's closure says what closed it first. */
  async acknowledge(id: string, note = ""): Promise<Outcome> {
    return expect("outcome", await this.#call({ case: "acknowledge", value: { id, note } }));
  }

  /** Calls that are still open end with their present try: reads fail, and transactions are pending. */
  close(): void {
    this.#nodes.close();
  }

  async *#changes(collection: string, after: bigint, follow: boolean): AsyncGenerator<Change> {
    const wait = follow ? FOLLOW_WAIT : undefined;
    for (;;) {
      const page = expect("changes", await this.#call({ case: "changes", value: { collection, after, wait } }));
      yield* page.changes;
      after = page.changes.at(-1)?.revision ?? after;
      if (!follow && after >= page.revision) {
        return;
      }
    }
  }

  #call(request: Request) {
    return this.#nodes.call(request, this.#deadline());
  }

  #deadline(): number {
    return performance.now() + (this.#options.deadlineMs ?? 30_000);
  }
}
