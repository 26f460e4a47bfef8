import { create } from "@bufbuild/protobuf";
import {
  type Action,
  ActionSchema,
  type Entry,
  type Part,
  type PartOutcome,
  PartSchema,
} from "./gen/landfall/v1/landfall_pb.js";

/** What a key can hold: text, bytes, or a 64-bit integer. */
export type Value = string | Uint8Array | bigint;

class PartDraft {
  readonly reads = new Map<string, Promise<Entry>>();
  readonly checks = new Map<string, bigint>();
  readonly actions = new Map<string, Action>();
}

/** What one attempt has read and written. */
export class Draft {
  readonly parts = new Map<string, PartDraft>();
  gaveUp: string | undefined;

  part(collection: string): PartDraft {
    const part = this.parts.get(collection) ?? new PartDraft();
    this.parts.set(collection, part);
    return part;
  }

  build(): Part[] {
    return Array.from(this.parts, ([collection, { checks, actions }]) =>
      create(PartSchema, {
        collection,
        checks: Array.from(checks, ([key, revision]) => ({ key, revision })),
        actions: [...actions.values()],
      }),
    );
  }

  /** The keys that it has read, by collection. */
  reads(): [string, string[]][] {
    return [...this.parts]
      .filter(([, part]) => part.reads.size > 0)
      .map(([name, part]) => [name, [...part.reads.keys()]]);
  }
}

/**
 * What a `transact` function reads and writes through. The writes land only if every key that was read is still
 * unchanged. Reads see the function's own puts and deletes.
 */
export class Tx {
  readonly #draft: Draft;
  readonly #fetch: (collection: string, key: string) => Promise<Entry>;

  constructor(draft: Draft, fetch: (collection: string, key: string) => Promise<Entry>) {
    this.#draft = draft;
    this.#fetch = fetch;
  }

  /** Undefined if the key is absent. */
  async read(collection: string, key: string): Promise<Value | undefined> {
    const part = this.#draft.part(collection);
    const own = part.actions.get(key)?.kind;
    if (own?.case === "add") {
      throw new Error(`This transaction adds to ${key}, so its value is not known. Read it first.`);
    }
    if (own) {
      return own.case === "put" ? own.value.value.value : undefined;
    }
    const read = part.reads.get(key) ?? this.#fetch(collection, key);
    part.reads.set(key, read);
    const entry = await read;
    part.checks.set(key, part.checks.get(key) ?? entry.revision);
    return entry.value.value;
  }

  /** An absent key is 0. Throws if the key holds text or bytes. */
  async readInt(collection: string, key: string): Promise<bigint> {
    const value = (await this.read(collection, key)) ?? 0n;
    if (typeof value !== "bigint") {
      throw new TypeError(`${key} does not hold an integer.`);
    }
    return value;
  }

  put(collection: string, key: string, value: Value): void {
    this.#act(collection, key, create(ActionSchema, { kind: { case: "put", value: { key, value: tagged(value) } } }));
  }

  /** A put that is valid only if the key is absent. */
  insert(collection: string, key: string, value: Value): void {
    this.#draft.part(collection).checks.set(key, 0n);
    this.put(collection, key, value);
  }

  delete(collection: string, key: string): void {
    this.#act(collection, key, create(ActionSchema, { kind: { case: "delete", value: { key } } }));
  }

  /** Adds to an integer, or to 0, if the sum stays within the bounds. It needs no read, so rivals run side by side. */
  add(collection: string, key: string, delta: bigint, bounds: { min?: bigint; max?: bigint } = {}): void {
    if (this.#draft.part(collection).actions.has(key)) {
      throw new Error(`This transaction already writes ${key}. Make it one action.`);
    }
    this.#act(collection, key, create(ActionSchema, { kind: { case: "add", value: { key, delta, ...bounds } } }));
  }

  /** Takes on the actions that a partial gives back for a part that did not land. Its checks are not repeated. */
  redo(missing: PartOutcome): void {
    missing.actions.forEach((action) => this.#act(missing.collection, action.kind.value?.key ?? "", action));
  }

  /** Submits nothing. The outcome is a loss with this message, unless an earlier call with the name has landed. */
  giveUp(why: string): void {
    this.#draft.gaveUp = why;
  }

  #act(collection: string, key: string, action: Action): void {
    this.#draft.part(collection).actions.set(key, action);
  }
}

function tagged(value: Value) {
  if (typeof value === "string") {
    return { case: "text", value } as const;
  }
  if (typeof value === "bigint") {
    return { case: "int", value } as const;
  }
  if (value instanceof Uint8Array) {
    return { case: "bytes", value } as const;
  }
  throw new TypeError("A value must be a string, a Uint8Array or a bigint, such as 2n.");
}
