export { Landfall, type Options } from "./landfall.js";
export { LandfallError } from "./nodes.js";
export { Tx, type Value } from "./tx.js";
export { Outcome_Kind as Kind, PartOutcome_State as State, Reason } from "./gen/landfall/v1/landfall_pb.js";
export type {
  Action,
  Change,
  Closure,
  Collection,
  Entry,
  Outcome,
  PartOutcome,
  ReadResponse,
  Transaction,
  Write,
} from "./gen/landfall/v1/landfall_pb.js";
