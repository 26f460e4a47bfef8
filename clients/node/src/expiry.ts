// Keys that expire, and the reservations that are made of them.
import { isDeepStrictEqual } from "node:util";
import { type Duration, durationFromMs } from "@bufbuild/protobuf/wkt";
import { requireInteger, requireOnly, requireText } from "./exact.js";
import type { Action, Put } from "./gen/landfall/v1/landfall_pb.js";

/**
 * When a key expires, and what is then added to other keys, exactly once. A put of the same value with a `ttlMs` alone
 * extends it, and keeps the adds. Any other write of the key cancels it.
 */
export interface Expiry {
  ttlMs: number;
  onExpiry?: { collection: string; key: string; delta: bigint }[];
}

export interface Reservation {
  amount: bigint;
  counter: string;
}

export function reservationText({ amount, counter }: Reservation): string {
  return `reserved ${amount} of ${counter}`;
}

/** Undefined for any other value. */
export function parseReservation(value: unknown): Reservation | undefined {
  const words = typeof value === "string" && /^reserved ([1-9][0-9]{0,18}) of (.+)$/s.exec(value);
  if (!words) {
    return undefined;
  }
  const amount = BigInt(words[1]!);
  requireInteger("A reservation's amount", amount);
  return { amount, counter: words[2]! };
}

/** Only a key's last write is sent, so the put is changed to do to the key's expiry what both would. */
export function combineExpiries({ kind: earlier }: Action, put: Put): void {
  if (!put.ttl || put.onExpiry.length > 0) {
    return;
  }
  if (earlier.case === "put" && earlier.value.ttl && isDeepStrictEqual(earlier.value.value, put.value)) {
    put.onExpiry = earlier.value.onExpiry;
    put.dropAdds = earlier.value.dropAdds;
  } else {
    put.dropAdds = true;
  }
}

export function expiryFields(expiry: Expiry): { ttl: Duration; onExpiry: NonNullable<Expiry["onExpiry"]> } {
  requireOnly("The expiry", expiry as unknown, ["ttlMs", "onExpiry"]);
  if (!(Number.isFinite(expiry.ttlMs) && expiry.ttlMs > 0)) {
    throw new TypeError("ttlMs must be a number of milliseconds, and more than 0.");
  }
  if (expiry.onExpiry !== undefined && !Array.isArray(expiry.onExpiry)) {
    throw new TypeError("onExpiry must be an array.");
  }
  const onExpiry = (expiry.onExpiry ?? []).map((add) => {
    requireOnly("An add on expiry", add as unknown, ["collection", "key", "delta"]);
    requireText("The collection", add.collection);
    requireText("The key", add.key);
    requireInteger("The delta", add.delta);
    return { collection: add.collection, key: add.key, delta: add.delta };
  });
  return { ttl: durationFromMs(Math.ceil(expiry.ttlMs)), onExpiry };
}
