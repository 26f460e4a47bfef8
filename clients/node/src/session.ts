import { type Client, type ClientDuplexStream, type Metadata, type StatusObject, status } from "@grpc/grpc-js";
import { decodeExactly } from "./exact.js";
import { type Answer, type Answers, AnswersSchema, Landfall } from "./gen/landfall/v1/landfall_pb.js";

export const SESSION = `/${Landfall.typeName}/${Landfall.method.session.name}`;
/** An open stream keeps its process alive, so one that has had no call for this long is ended. */
const IDLE_MS = 50;
/** One whose node does not end it too is then cancelled. */
const ENDING_MS = 2000;
const FULL_MESSAGE_BYTES = 256 << 10;

export type Ended = Pick<StatusObject, "code" | "details">;

/** Is told one of the two, once, unless its call is forgotten first. */
export interface Receiver {
  answered(answer: Answer): void;
  ended(why: Ended): void;
}

/** What a session tells its connection. */
export interface Watcher {
  onMessage(bytes: number): void;
  progressed: number;
}

/** One stream to a node. The calls that are made in one turn of the event loop share a message. */
export class Session {
  readonly #stream: ClientDuplexStream<Buffer, Answers>;
  readonly #open = new Map<bigint, Receiver>();
  #unsent: Uint8Array[] = [];
  #unsentBytes = 0;
  #timer?: NodeJS.Timeout;
  #isRetired = false;
  #hasForgotten = false;

  constructor(client: Client, headers: Metadata, watcher: Watcher) {
    this.#stream = client.makeBidiStreamRequest(
      SESSION,
      (bytes: Buffer) => bytes,
      (bytes) => (watcher.onMessage(bytes.length), decodeExactly(AnswersSchema, bytes)),
      headers,
    );
    this.#stream.on("data", ({ answers }: Answers) => {
      if (answers.length === 0) {
        watcher.progressed = performance.now();
      }
      for (const answer of answers) {
        this.#remove(answer.tag)?.answered(answer);
      }
    });
    this.#stream.on("error", (why: Error & Ended) => this.#end(why));
    const unanswered = { code: status.UNAVAILABLE, details: "the session ended without an answer" };
    this.#stream.on("end", () => this.#end(unanswered)).on("close", () => this.#end(unanswered));
  }

  get takesCalls(): boolean {
    return !this.#isRetired;
  }

  /** @param calls a `Calls` that holds the one call. Several of those, end to end, are a `Calls` too */
  send(tag: bigint, calls: Uint8Array, receiver: Receiver): void {
    this.#open.set(tag, receiver);
    if (this.#unsent.push(calls) === 1) {
      setImmediate(() => this.#flush());
    }
    if ((this.#unsentBytes += calls.length) >= FULL_MESSAGE_BYTES) {
      this.#flush();
    }
  }

  /** It takes no more calls, and ends with the last that it has. */
  retire(): void {
    if (!this.#isRetired) {
      this.#isRetired = true;
      this.#endIfUnused();
    }
  }

  /** Nobody waits for this answer any longer. Says whether it was still due. */
  forget(tag: bigint): boolean {
    this.#hasForgotten ||= this.#open.has(tag);
    return this.#remove(tag) !== undefined;
  }

  #flush(): void {
    if (this.#unsent.length > 0 && this.#open.size > 0) {
      this.#stream.write(Buffer.concat(this.#unsent));
    }
    this.#unsent = [];
    this.#unsentBytes = 0;
  }

  #remove(tag: bigint): Receiver | undefined {
    const receiver = this.#open.get(tag);
    if (this.#open.delete(tag)) {
      this.#endIfUnused();
    }
    return receiver;
  }

  #endIfUnused(): void {
    if (this.#open.size > 0) {
      return;
    }
    clearTimeout(this.#timer);
    if (!this.#isRetired) {
      this.#timer = setTimeout(() => this.#open.size === 0 && this.retire(), IDLE_MS);
    } else if (this.#hasForgotten) {
      this.#stream.cancel();
    } else {
      this.#stream.end();
      this.#timer = setTimeout(() => this.#stream.cancel(), ENDING_MS);
    }
  }

  #end(why: Ended): void {
    this.#isRetired = true;
    clearTimeout(this.#timer);
    const receivers = [...this.#open.values()];
    this.#open.clear();
    receivers.forEach((receiver) => receiver.ended(why));
  }
}
