import { timestampDate } from "@bufbuild/protobuf/wkt";
import { requireOnly, requireText } from "./exact.js";
import type { Answer, CollectionCut, Entry } from "./gen/landfall/v1/landfall_pb.js";
import { expect, type Request } from "./nodes.js";
import type { Range } from "./scan.js";

export interface SnapshotRange extends Range {
  collection: string;
}

export interface Snapshot {
  /** The keys of each range that was asked for, in order. */
  scans: Entry[][];
  /** When the cut was taken. */
  time: Date;
  /** With `follow`: the cursor from which `followCluster` gives exactly what the snapshot lacks. */
  cursor: string;
}

type Ask = (request: Request) => Promise<Answer>;

const PAGE = 10_000;

/** Scans first, so that the cut holds all that the pages show, and then applies the cut's later changes. */
export async function takeSnapshot(ranges: SnapshotRange[], follow: boolean, ask: Ask): Promise<Snapshot> {
  if (!Array.isArray(ranges)) {
    throw new TypeError("The ranges must be an array.");
  }
  const scans = ranges.map((range) => {
    requireOnly("A range", range as unknown, ["collection", "prefix", "start", "end"]);
    requireText("The collection", range.collection);
    return { range: { ...range }, entries: [] as Entry[] };
  });
  // The first page tells it, and every later call names it, so that no other cluster answers.
  let cluster = "";
  const earliest = new Map<string, bigint>();
  for (const { range, entries } of scans) {
    let pageToken = "";
    do {
      const page = expect("scan", await ask({ case: "scan", value: { ...range, pageToken, limit: PAGE, cluster } }));
      cluster = page.cluster;
      earliest.set(range.collection, earliest.get(range.collection) ?? page.revision);
      entries.push(...page.entries);
      pageToken = page.nextPageToken;
    } while (pageToken);
  }
  const cut = expect("cut", await ask({ case: "cut", value: { collections: [...earliest.keys()], follow, cluster } }));
  for (const included of cut.collections) {
    const written = await writtenSince(earliest.get(included.collection)!, included, cluster, ask);
    for (const scan of scans.filter(({ range }) => range.collection === included.collection)) {
      scan.entries = merge(
        scan.entries,
        written.filter(({ key }) => covers(scan.range, key)),
      );
    }
  }
  return { scans: scans.map(({ entries }) => entries), time: timestampDate(cut.time!), cursor: cut.cursor };
}

/** In the order of their keys. A deleted one has revision 0. */
async function writtenSince(after: bigint, cut: CollectionCut, cluster: string, ask: Ask): Promise<Entry[]> {
  const written = new Map<string, Entry>();
  for (let page = { after, done: false, entries: [] as Entry[] }; !page.done; ) {
    page = expect("catchUp", await ask({ case: "catchUp", value: { cut, after: page.after, cluster } }));
    page.entries.forEach((entry) => written.set(entry.key, entry));
  }
  return [...written.values()].sort((one, other) => compare(one.key, other.key));
}

function merge(scanned: Entry[], written: Entry[]): Entry[] {
  const merged: Entry[] = [];
  let next = 0;
  for (const entry of scanned) {
    while (next < written.length && compare(written[next]!.key, entry.key) <= 0) {
      merged.push(written[next++]!);
    }
    if (merged.at(-1)?.key !== entry.key) {
      merged.push(entry);
    }
  }
  return merged.concat(written.slice(next)).filter(({ revision }) => revision !== 0n);
}

function covers({ prefix = "", start = "", end = "" }: Range, key: string): boolean {
  return key.startsWith(prefix) && compare(key, start) >= 0 && (end === "" || compare(key, end) < 0);
}

/** Keys are in the order of their UTF-8 bytes, which is not that of JavaScript's strings. */
function compare(one: string, other: string): number {
  return Buffer.compare(Buffer.from(one), Buffer.from(other));
}
