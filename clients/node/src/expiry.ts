// Keys that expire, and the reservations that are made of them.
import { type Duration, durationFromMs } from "@bufbuild/protobuf/wkt";
import { requireInteger, requireOnly, requireText } from "./exact.js";

/**
 * When a key expires, and what is then added to other keys, exactly once. A later write of the key cancels that, and if
 * there are adds it must say so, with `cancelExpiry`.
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
