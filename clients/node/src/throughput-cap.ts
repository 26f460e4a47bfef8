const SECOND_MS = 1000;
const SLOW_MS = SECOND_MS;
const JUDGED_SECONDS = 2;
const SERVED_SECONDS = 3;
/** An older call does not count as running, so that those that wait for a dead collection shut no others out. */
const COUNTED_SECONDS = 5;
/** With no timed answer, the cluster counts as slow for this long. Meanwhile it works off its queue. */
const MEMORY_MS = 30_000;
const LEAST_SHARE_OF_ALLOWANCE = 32;
/** A client that has awaited no answer for this long is no burden, whatever its calls wait for. */
const IDLE_MS = 2000;

/**
 * Each kind has the whole cap to itself, since a function may be waiting for a plain call that it has made. The cap
 * ignores the pages of a stream, which wait for news, and which a refusal would end.
 */
export type CallKind = "function" | "plain" | "page";

/** What happened in one second. */
class Second {
  /** Of the calls that started in it. */
  readonly running = { function: 0, plain: 0, page: 0 };
  served = 0;
  slowAnswers = 0;
  fastAnswers = 0;
}

const sum = (seconds: Second[], count: (second: Second, age: number) => number) =>
  seconds.reduce((total, second, age) => total + count(second, age), 0);

/**
 * While most timed answers spend over a second at the cluster, lets only as many calls run as the cluster has served in the last three.
 * The Java client's `ThroughputCap` has the same rules, and their reasons.
 */
export class ThroughputCap {
  /** Newest first. */
  readonly #seconds = [new Second()];
  #secondBegan: number;
  #cap = Infinity;
  #isSlow = false;
  #heard = 0;
  #awaited: number;

  constructor(now: number) {
    this.#secondBegan = now;
    this.#awaited = now;
  }

  hasRoom(kind: CallKind): boolean {
    return kind === "page" || sum(this.#seconds, ({ running }) => running[kind]) + 1 <= this.#cap;
  }

  /** Returns what to pass to `ended`. */
  started(kind: CallKind): Second {
    this.#seconds[0]!.running[kind]++;
    return this.#seconds[0]!;
  }

  ended(kind: CallKind, startedIn: Second, inTime: boolean): void {
    startedIn.running[kind]--;
    this.#seconds[0]!.served += inTime && kind !== "page" ? 1 : 0;
  }

  /** Each fast answer makes room for one more call, so the cap doubles in a round trip, as in TCP's slow start. */
  observe(tookMs: number): void {
    if (tookMs >= SLOW_MS) {
      this.#seconds[0]!.slowAnswers++;
    } else {
      this.#seconds[0]!.fastAnswers++;
      this.#cap++;
    }
  }

  /** Call it about every 100 ms while any call is open. */
  review(now: number, allowance: number, awaitsAnswers: boolean): void {
    const slow = sum(this.#seconds.slice(0, JUDGED_SECONDS), ({ slowAnswers }) => slowAnswers);
    const fast = sum(this.#seconds.slice(0, JUDGED_SECONDS), ({ fastAnswers }) => fastAnswers);
    if (slow + fast > 0) {
      this.#isSlow = slow > fast;
      this.#heard = now;
    }
    if (this.#isSlow && now - this.#heard < MEMORY_MS) {
      this.#cap = Math.max(1, Math.floor(allowance / LEAST_SHARE_OF_ALLOWANCE), this.#served(now));
    } else {
      this.#cap += this.#cap / 16;
    }
    this.#awaited = awaitsAnswers ? now : this.#awaited;
    if (now - this.#awaited >= IDLE_MS) {
      this.#isSlow = false;
      this.#cap = Infinity;
    }
    if (now - this.#secondBegan >= SECOND_MS) {
      this.#secondBegan = now;
      this.#seconds.unshift(new Second());
      this.#seconds.splice(COUNTED_SECONDS);
    }
  }

  /** The newest second has only begun, so the oldest makes up the rest of it. */
  #served(now: number): number {
    const span = SERVED_SECONDS + Math.max(0, 1 - (now - this.#secondBegan) / SECOND_MS);
    return sum(this.#seconds, ({ served }, age) => served * Math.max(0, Math.min(1, span - age)));
  }
}
