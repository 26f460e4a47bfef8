const SECOND_MS = 1000;
const SLOW_MS = SECOND_MS;
const JUDGED_SECONDS = 2;
const SERVED_SECONDS = 3;
/** An older call does not count as running, so that those that wait for a dead collection shut no others out. */
const COUNTED_SECONDS = 5;
/** With no timed answer, the cluster counts as slow for this long. That outlasts the calls that made it so. */
const MEMORY_MS = 60_000;
const LEAST_SHARE_OF_ALLOWANCE = 128;
const MANY_CALLS = 64;

/** What happened in one second. */
class Second {
  /** Of the calls that started in it. */
  running = 0;
  served = 0;
  outOfTime = 0;
  slowAnswers = 0;
  fastAnswers = 0;
}

const sum = (seconds: Second[], count: (second: Second, age: number) => number) =>
  seconds.reduce((total, second, age) => total + count(second, age), 0);

/**
 * While most timed answers take over a second, lets only as many calls run as the cluster has served in the last three.
 * So it does if there are none, and calls are stuck. The Java client's `ThroughputCap` gives the reasons.
 */
export class ThroughputCap {
  /** Newest first. */
  readonly #seconds = [new Second()];
  #secondBegan: number;
  #cap = Infinity;
  #isSlow = false;
  #heard = 0;

  constructor(now: number) {
    this.#secondBegan = now;
  }

  hasRoom(): boolean {
    return sum(this.#seconds, ({ running }) => running) + 1 <= this.#cap;
  }

  /** Returns what to pass to `ended`. */
  started(): Second {
    this.#seconds[0]!.running++;
    return this.#seconds[0]!;
  }

  ended(startedIn: Second, inTime: boolean): void {
    startedIn.running--;
    this.#seconds[0]!.served += inTime ? 1 : 0;
    this.#seconds[0]!.outOfTime += inTime ? 0 : 1;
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
  review(now: number, allowance: number, running: number): void {
    const slow = sum(this.#seconds.slice(0, JUDGED_SECONDS), ({ slowAnswers }) => slowAnswers);
    const fast = sum(this.#seconds.slice(0, JUDGED_SECONDS), ({ fastAnswers }) => fastAnswers);
    if (slow + fast > 0) {
      this.#isSlow = slow > fast;
      this.#heard = now;
    } else if (this.#isSwamped(allowance, running)) {
      this.#isSlow = true;
      this.#heard = now;
    }
    if (this.#isSlow && now - this.#heard < MEMORY_MS) {
      this.#cap = Math.max(1, Math.floor(allowance / LEAST_SHARE_OF_ALLOWANCE), this.#served(now));
    } else {
      this.#cap += this.#cap / 16;
    }
    if (now - this.#secondBegan >= SECOND_MS) {
      this.#secondBegan = now;
      this.#seconds.unshift(new Second());
      this.#seconds.splice(COUNTED_SECONDS);
    }
  }

  /** Many calls run, none is fast, and more get stuck than are served. A sudden flood leaves no answer timed. */
  #isSwamped(allowance: number, running: number): boolean {
    const old = running - sum(this.#seconds, (second) => second.running);
    return (
      (running >= MANY_CALLS || (allowance > 0 && running >= allowance / 2)) &&
      sum(this.#seconds, ({ fastAnswers }) => fastAnswers) === 0 &&
      old + sum(this.#seconds, ({ outOfTime, served }) => outOfTime - served) > 0
    );
  }

  /** The newest second has only begun, so the oldest makes up the rest of it. */
  #served(now: number): number {
    const span = SERVED_SECONDS + Math.max(0, 1 - (now - this.#secondBegan) / SECOND_MS);
    return sum(this.#seconds, ({ served }, age) => served * Math.max(0, Math.min(1, span - age)));
  }
}
