import { create } from "@bufbuild/protobuf";
import { status } from "@grpc/grpc-js";
import { type Outcome, Outcome_Kind as Kind, OutcomeSchema, Reason } from "./gen/landfall/v1/landfall_pb.js";
import { Ledger, pending, type TransactionInit, type Verdict } from "./ledger.js";
import { backOff, expect, failedWith, isUnanswered, type Nodes } from "./nodes.js";
import { Draft, Tx } from "./tx.js";

export type Body = (tx: Tx) => unknown;

/** The least time allowed for making sure of a loss, even past the deadline. */
const SETTLE_MS = 2000;

/**
 * One call of `transact`: runs the function and submits `name`, `name~2` and so on.
 *
 * Invariant: an attempt is submitted only once the one before it is known to be lost. So a later call with the same
 * name, which counts from 1 again, walks through the same losses to whichever attempt landed.
 */
export class Attempts {
  readonly #ledger: Ledger;
  readonly #sinceMicros = BigInt(Date.now()) * 1000n;
  readonly #failedInserts = new Set<string>();
  #number = 1;

  constructor(
    private readonly nodes: Nodes,
    private readonly name: string,
    private deadline: number,
    private readonly timing: Pick<TransactionInit, "hold" | "timeout">,
  ) {
    if (!/^[^~]+(~repair)*$/.test(name)) {
      throw new TypeError("A name must not be empty or contain '~', which numbers its attempts.");
    }
    this.#ledger = new Ledger(nodes);
  }

  async run(body: Body): Promise<Outcome> {
    for (; performance.now() < this.deadline; this.#number++) {
      const outcome = await this.#attempt(body);
      if (outcome) {
        return outcome;
      }
    }
    return this.#settle(this.#loss(Reason.TIMED_OUT, "Rivals or faults kept it from committing before the deadline."));
  }

  /** Gives the name's outcome, or undefined to go on to the next attempt. */
  async #attempt(body: Body): Promise<Outcome | undefined> {
    const draft = new Draft();
    try {
      if (this.#isRepair && (await this.#ledger.lookup(this.#id, this.deadline))) {
        return await this.#followEarlierCall();
      }
      await body(new Tx(draft, (collection, key) => this.#read(collection, key)));
    } catch (error) {
      this.#releaseTurns(draft);
      if (isUnanswered(error)) {
        return this.#settle(this.#loss(Reason.TIMED_OUT, `A read failed. ${error.message}`));
      }
      throw error;
    }
    if (draft.gaveUp !== undefined || draft.parts.size === 0) {
      this.#releaseTurns(draft);
      return this.#settle(this.#loss(Reason.REASON_UNSPECIFIED, draft.gaveUp ?? "The function did nothing."));
    }
    return this.#submit(draft);
  }

  async #submit(draft: Draft): Promise<Outcome | undefined> {
    const transaction = { id: this.#id, parts: draft.build(), sinceMicros: this.#sinceMicros, ...this.timing };
    let verdict: Verdict;
    try {
      verdict = await this.#ledger.submit(transaction, this.deadline);
    } catch (error) {
      this.#releaseTurns(draft);
      if (failedWith(error, status.ALREADY_EXISTS)) {
        return this.#followEarlierCall();
      }
      throw error;
    }
    const { outcome } = verdict;
    if (this.#wouldInsertAgain(outcome, draft)) {
      this.#number++;
      return this.#settle({ ...outcome, retryable: false });
    }
    if (outcome.retryable && outcome.reason !== Reason.STALE && outcome.reason !== Reason.OVERTAKEN) {
      await backOff(this.#number, 32);
    }
    return this.#standing(verdict);
  }

  /** An earlier call took this ID, so its outcome stands for this attempt. But a partial still needs its repair. */
  async #followEarlierCall(): Promise<Outcome | undefined> {
    const outcome = await this.#standing(await this.#ledger.resolve(this.#id, this.deadline));
    const lostRepair = this.#isRepair && outcome?.outcome === Kind.LOST && outcome.reason !== Reason.PARTIAL_CLOSED;
    return lostRepair ? undefined : outcome;
  }

  /** What this attempt's verdict makes the name's outcome, if it settles that. */
  async #standing({ outcome, otherAttempt }: Verdict): Promise<Outcome | undefined> {
    if (outcome.outcome === Kind.LOST && otherAttempt) {
      const other = (await this.#ledger.resolve(otherAttempt, this.deadline)).outcome;
      return other.outcome === Kind.LOST ? undefined : other;
    }
    return outcome.retryable ? undefined : outcome;
  }

  /**
   * Reports a loss that the ledger did not decide, but only after making sure that no earlier call with this name
   * landed or still can: it follows that call's attempts, and shuts out the first one that the ledger has not seen.
   */
  async #settle(loss: Outcome): Promise<Outcome> {
    for (; ; this.#number++) {
      this.deadline = Math.max(this.deadline, performance.now() + SETTLE_MS);
      try {
        const known = await this.#ledger.lookup(this.#id, this.deadline);
        const verdict = await this.#ledger.resolve(this.#id, this.deadline);
        if (!known && verdict.outcome.reason === Reason.RESOLVED && !verdict.otherAttempt) {
          return loss;
        }
        const outcome = await this.#standing(verdict);
        if (outcome) {
          return outcome;
        }
      } catch (error) {
        if (isUnanswered(error)) {
          return pending(this.#id, `${loss.message} ${error.message}`);
        }
        throw error;
      }
    }
  }

  /** A function that read anything gets a second chance, because it may have made the key from a stale read. */
  #wouldInsertAgain(outcome: Outcome, draft: Draft): boolean {
    const part = outcome.parts.find((each) => each.reason === Reason.EXISTS);
    if (outcome.outcome !== Kind.LOST || !part) {
      return false;
    }
    const insert = `${part.collection}/${part.key}`;
    const again = draft.reads().length === 0 || this.#failedInserts.has(insert);
    this.#failedInserts.add(insert);
    return again;
  }

  /** Takes a turn on the key, so that rivals queue instead of making one another stale. */
  async #read(collection: string, key: string) {
    const turn = { name: this.name, sinceMicros: this.#sinceMicros };
    const answer = await this.nodes.call({ case: "read", value: { collection, keys: [key], turn } }, this.deadline);
    return expect("read", answer).entries[0]!;
  }

  /** A turn runs out by itself, so a failure here costs rivals only a little time. */
  #releaseTurns(draft: Draft): void {
    const turn = { name: this.name, sinceMicros: this.#sinceMicros, release: true };
    for (const [collection, keys] of draft.reads()) {
      this.nodes.call({ case: "read", value: { collection, keys, turn } }, performance.now() + 1000).catch(() => {});
    }
  }

  #loss(reason: Reason, message: string): Outcome {
    const retryable = reason === Reason.TIMED_OUT;
    return create(OutcomeSchema, { id: this.#id, outcome: Kind.LOST, reason, retryable, message });
  }

  get #id(): string {
    return this.#number === 1 ? this.name : `${this.name}~${this.#number}`;
  }

  get #isRepair(): boolean {
    return this.name.includes("~");
  }
}
