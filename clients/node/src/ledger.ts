import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { status } from "@grpc/grpc-js";
import {
  type Outcome,
  Outcome_Kind as Kind,
  OutcomeSchema,
  type TransactionSchema,
} from "./gen/landfall/v1/landfall_pb.js";
import { expect, failedWith, isUnanswered, type Nodes, type Request } from "./nodes.js";

export type TransactionInit = MessageInitShape<typeof TransactionSchema> & { id: string };

export interface Verdict {
  outcome: Outcome;
  /** Beside a loss: another attempt of its name that was open or has landed, or "". */
  otherAttempt: string;
}

export function pending(id: string, message: string): Outcome {
  return create(OutcomeSchema, { id, outcome: Kind.PENDING, message: `${message} It may yet land: resolve the ID.` });
}

/** The calls that answer with an outcome. Here silence becomes pending, and never a loss. */
export class Ledger {
  constructor(private readonly nodes: Nodes) {}

  /** Asks again by submitting again, because a pending transaction may not have reached the ledger at all. */
  submit(transaction: TransactionInit, deadline: number): Promise<Verdict> {
    return this.#untilFinal(transaction.id, { case: "submit", value: transaction }, deadline);
  }

  resolve(id: string, deadline: number): Promise<Verdict> {
    return this.#untilFinal(id, { case: "resolve", value: { id, wait: { seconds: 1n } } }, deadline);
  }

  async lookup(id: string, deadline: number): Promise<Outcome | undefined> {
    try {
      return expect("outcome", await this.nodes.call({ case: "lookup", value: { id } }, deadline));
    } catch (error) {
      if (failedWith(error, status.NOT_FOUND)) {
        return undefined;
      }
      throw error;
    }
  }

  async #untilFinal(id: string, request: Request, deadline: number): Promise<Verdict> {
    try {
      const answer = await this.nodes.call(request, deadline, true);
      const outcome = expect("outcome", answer);
      return { outcome, otherAttempt: answer.otherAttempt || outcome.otherAttempt };
    } catch (error) {
      if (isUnanswered(error)) {
        return { outcome: pending(id, error.message), otherAttempt: "" };
      }
      throw error;
    }
  }
}
