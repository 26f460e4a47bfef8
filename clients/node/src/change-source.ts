/** Sent as the source of a revision that could be from either of two clusters, so that each refuses it. */
const SEVERAL = "(several)";
const MAX_POSITIONS = 1024;

interface Position {
  revision: bigint;
  cluster: string;
  followed: boolean;
}

/**
 * Which cluster a revision of one collection is from, when a follower gives the number alone. Two clusters give out the
 * same numbers, so a second cluster is named only for the exact position of a follower that was refused and began anew.
 */
export class ChangeSource {
  /** The cluster that has refused a follower which has yet to begin anew. Empty if there is none. */
  replacement = "";
  #recovered: Position[] = [];
  #cluster: string;

  constructor(cluster: string) {
    this.#cluster = cluster;
  }

  clusterOf(revision: bigint): string {
    return this.#recovered.find((position) => position.revision === revision)?.cluster ?? this.#cluster;
  }

  onPage(after: bigint, last: bigint, cluster: string): void {
    if (cluster !== this.#cluster) {
      this.#cluster = SEVERAL;
    }
    const here = this.#recovered.filter((position) => position.revision === after && position.cluster === cluster);
    const moved = here.find((position) => !position.followed) ?? here[0];
    if (moved) {
      this.replacement = moved.followed ? this.replacement : "";
      this.#recovered.splice(this.#recovered.indexOf(moved), 1);
      this.#recovered.push({ revision: last, cluster, followed: true });
    }
  }

  onRefusal(by: string): void {
    this.replacement = by === this.#cluster ? "" : by;
    this.#recovered = this.#recovered.filter((position) => position.cluster === by);
  }

  /** @param cluster the `replacement` from before the revision was asked for, which cannot be a later cluster */
  onStartingPoint(revision: bigint, cluster: string): void {
    if (this.#recovered.push({ revision, cluster, followed: false }) > MAX_POSITIONS) {
      this.#recovered.shift();
    }
  }
}
