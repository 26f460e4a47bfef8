import type { MessageInitShape } from "@bufbuild/protobuf";
import { requireOnly } from "./exact.js";
import type { ScanRequestSchema, ScanResponse } from "./gen/landfall/v1/landfall_pb.js";

/** The keys that meet all the conditions that are given. `start` is inclusive, and `end` exclusive. */
export interface Range {
  prefix?: string;
  start?: string;
  end?: string;
}

export interface ScanOptions extends Range {
  reverse?: boolean;
  limit?: number;
}

export type ScanRequest = MessageInitShape<typeof ScanRequestSchema>;

const PAGE = 1000;

export async function* scanPages(
  collection: string,
  options: ScanOptions,
  fetch: (request: ScanRequest) => Promise<ScanResponse>,
): AsyncGenerator<ScanResponse> {
  requireOnly("The range", options as unknown, ["prefix", "start", "end", "reverse", "limit"]);
  const { limit = Infinity, ...range } = options;
  if (limit !== Infinity && !(Number.isInteger(limit) && limit >= 0)) {
    throw new TypeError("The limit must be a whole number, and not negative.");
  }
  let pageToken = "";
  for (let left = limit; left > 0;) {
    const page = await fetch({ collection, ...range, pageToken, limit: Math.min(left, PAGE) });
    yield page;
    pageToken = page.nextPageToken;
    left = pageToken ? left - page.entries.length : 0;
  }
}
