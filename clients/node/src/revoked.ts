import { existsSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { checkServerIdentity, type PeerCertificate } from "node:tls";

const LINE = /^(\S+)\s+(\d{4}-\d\d-\d\dT[\d:.]+Z)$/;

/**
 * The cluster's `revoked.txt`. Each line has a host and a time, and covers the certificates whose first name is that
 * host, and which began by then. It only grows, so a file that is read in the middle of a copy lets nobody back in.
 */
export class RevokedList {
  readonly #latestStarts = new Map<string, number>();
  readonly #file: string | undefined;

  /** Throws if the list is damaged. The one beside `caFile` need not exist, and is read again for each handshake. */
  constructor(given: string | Buffer | undefined, caFile: string | undefined) {
    this.#file = caFile && join(dirname(caFile), "revoked.txt");
    this.#add(given?.toString() ?? "");
    this.#read();
  }

  /** Its own error does not say "certificate", so a call takes it for a lost connection, and tries another node. */
  readonly checkServerIdentity = (host: string, certificate: PeerCertificate): Error | undefined => {
    try {
      this.#read();
    } catch {
      // The file is being replaced.
    }
    const first = /^[^:]*:([^,]*)/.exec(certificate.subjectaltname ?? "")?.[1] ?? "";
    return Date.parse(certificate.valid_from) <= (this.#latestStarts.get(first.toLowerCase()) ?? -Infinity)
      ? new Error(`The key of ${first} is revoked in revoked.txt.`)
      : checkServerIdentity(host, certificate);
  };

  #read(): void {
    if (this.#file && existsSync(this.#file)) {
      this.#add(readFileSync(this.#file, "utf8"));
    }
  }

  #add(text: string): void {
    for (const line of text.split("\n").filter((each) => each.trim())) {
      const [, name = "", time = ""] = LINE.exec(line.trim()) ?? [];
      const [host, latest] = [name.toLowerCase(), Date.parse(time)];
      if (Number.isNaN(latest)) {
        throw new TypeError("The list of revoked nodes (revoked, or revoked.txt) is damaged. Copy it again.");
      }
      this.#latestStarts.set(host, Math.max(latest, this.#latestStarts.get(host) ?? latest));
    }
  }
}
