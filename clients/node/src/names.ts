// Names that end in a UUIDv7, and so can expire. docs/concepts/ids.md has the rule, which every client follows.
import { createHash, randomBytes } from "node:crypto";
import { requireText } from "./exact.js";

const TIMED = /^([^~]*)([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/i;

export function freshName(): string {
  return uuid(Date.now().toString(16).padStart(12, "0"), randomBytes(9).toString("hex"));
}

export function nameOfStep(request: unknown, step: unknown): string {
  requireText("The request's name", request);
  requireText("The step", step);
  const parts = TIMED.exec(request);
  if (!parts || !step) {
    throw new TypeError("Give a request's name that ends in a UUIDv7, as name() makes, and a step.");
  }
  const hash = createHash("sha256").update(`${request}~${step}`).digest("hex");
  return parts[1] + uuid(`${parts[2]}${parts[3]}`.toLowerCase(), hash);
}

function uuid(time: string, hex: string): string {
  return `${time.slice(0, 8)}-${time.slice(8)}-7${hex.slice(0, 3)}-8${hex.slice(3, 6)}-${hex.slice(6, 18)}`;
}
