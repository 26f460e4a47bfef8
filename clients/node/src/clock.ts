const REFRESH_MS = 2000;
const TRUSTED_MS = 60_000;
/** 200 parts in a million, which is twice what a poor crystal drifts. */
const DRIFT = 0.0002;

/** Unless a ping has borne the time out, nodes date the transaction themselves. */
export interface Since {
  readonly sinceMicros: bigint;
  readonly datedByPing: boolean;
}

/**
 * Dates transactions by the time that the nodes agree on. The oldest gets a key first, so a process that went by a
 * clock that is behind would starve the others, and one whose clock is ahead would starve itself.
 */
export class ClusterClock {
  readonly #ping: (deadline: number) => Promise<unknown>;
  /** The least and the most that the cluster's clock can have shown when `performance.now()` was 0. */
  #least = -Infinity;
  #most = Infinity;
  #heard = -Infinity;
  #refreshed = performance.now();

  /** @param ping has `hear` called, if a node answers */
  constructor(ping: (deadline: number) => Promise<unknown>) {
    this.#ping = (deadline) => ping(deadline).catch(() => {});
  }

  /** The present time, which may first have to be asked for. It never fails. */
  async now(deadline: number): Promise<Since> {
    const then = performance.now();
    if (then - this.#heard >= TRUSTED_MS) {
      await this.#ping(deadline);
    } else if (then - this.#refreshed >= REFRESH_MS) {
      this.#refreshed = then;
      void this.#ping(then + REFRESH_MS);
    }
    const now = performance.now();
    const corrected = Math.max(this.#least + now * (1 - DRIFT), Math.min(this.#most + now * (1 + DRIFT), Date.now()));
    const sinceMicros = BigInt(Math.max(1, Math.round((corrected - (now - then)) * 1000)));
    return { sinceMicros, datedByPing: this.#heard > -Infinity };
  }

  /**
   * A reading was taken between the question and its answer, so it bounds the clock from both sides. It is 0 if the
   * node has yet to compare its own clock with others.
   */
  hear(wallMicros: bigint, asked: number): void {
    if (wallMicros > 0n) {
      const now = (this.#heard = performance.now());
      const least = Number(wallMicros) / 1000 - now * (1 - DRIFT);
      const most = Number(wallMicros) / 1000 - asked * (1 + DRIFT);
      const both = [Math.max(least, this.#least), Math.min(most, this.#most)] as const;
      const wasSet = both[0] + now * (1 - DRIFT) > both[1] + now * (1 + DRIFT);
      [this.#least, this.#most] = wasSet ? [least, most] : both;
    }
  }
}
