// A place in one collection's changes, written COLLECTION:REVISION@CLUSTER, with a dot for the ID's `#`.
import { status } from "@grpc/grpc-js";
import { LandfallError } from "./nodes.js";

export interface Position {
  after: bigint;
  cluster: string;
}

const CURSOR = /^([^:]+):([0-9]{1,18})@(.+)[.#]([0-9a-f]+)$/;

export function cursorOf(collection: string, revision: bigint, cluster: string): string {
  return `${collection}:${revision}@${cluster.replace("#", ".")}`;
}

export function parseCursor(text: string, collection: string): Position {
  const parts = CURSOR.exec(text);
  if (!parts) {
    throw new LandfallError(
      status.INVALID_ARGUMENT,
      "that is not the cursor of a change, which is COLLECTION:REVISION@CLUSTER; a revision alone is not enough",
    );
  }
  if (parts[1] !== collection) {
    throw new LandfallError(status.INVALID_ARGUMENT, "the cursor is from another collection");
  }
  return { after: BigInt(parts[2]!), cluster: `${parts[3]}#${parts[4]}` };
}
