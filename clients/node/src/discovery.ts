import { connect } from "node:net";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { type ChannelCredentials, type Metadata } from "@grpc/grpc-js";
import { AnswersSchema, CallsSchema, type ClusterNodes, type Route } from "./gen/landfall/v1/landfall_pb.js";
import { Connection } from "./connection.js";
import { SESSION } from "./session.js";

const BETWEEN_LOOKS_MS = 5000;
/** A look may never end, if the application's token function does not. */
const LONGEST_LOOK_MS = 60_000;
const PING_MS = 2000;
/** Two of them may fail, and one may be the node that the application gave. */
const KEPT = 4;
/** The first also pays for connecting. */
const PINGS = 3;

export interface Host {
  channel: () => ChannelCredentials;
  headers(founding: string | undefined): Promise<Metadata>;
  /** These have answered, nearest first. They replace all that were found before. */
  found(addresses: string[], founding: string): void;
}

/** Finds a few more of the cluster's nodes, in all its zones. An address is used only once it has answered. */
export class Discovery {
  #digest = 0;
  #nextLook = -Infinity;
  #hasLooked = false;
  #isClosed = false;
  readonly #pings = new Set<{ cancel(): void }>();

  /** @param given how many addresses the application gave. With one for each node, there is nothing to find */
  constructor(
    private readonly host: Host,
    private readonly given: number,
  ) {}

  /** Call when a node has answered, so that an idle client sends nothing. */
  lookIfDue(connection: Connection, founding: string | undefined): void {
    if (performance.now() >= this.#nextLook) {
      this.#nextLook = performance.now() + LONGEST_LOOK_MS;
      const rest = () => (this.#nextLook = performance.now() + BETWEEN_LOOKS_MS);
      this.#look(connection, founding).then(rest, rest);
    }
  }

  close(): void {
    this.#isClosed = true;
    this.#pings.forEach((ping) => ping.cancel());
  }

  async #look(connection: Connection, founding: string | undefined): Promise<void> {
    const news = (await this.#ping(connection, founding, this.#digest))?.nodes;
    // Given addresses that have led to all nodes may no longer do so once those change.
    if (news && !this.#hasLooked && news.nodes.length <= this.given) {
      this.#digest = news.digest;
      this.#hasLooked = true;
    } else if (news) {
      this.#hasLooked = true;
      const timed = await Promise.all(draw(news).map(async (api) => ({ api, ms: await this.#time(api, news) })));
      const reached = timed.filter(({ ms }) => ms < Infinity).sort((a, b) => a.ms - b.ms);
      // If most were out of reach, the next look draws again.
      this.#digest = 2 * reached.length > timed.length ? news.digest : 0;
      if (reached.length > 0 && !this.#isClosed) {
        this.host.found(
          reached.map(({ api }) => api),
          news.founding,
        );
      }
    }
  }

  async #time(address: string, { founding, digest }: ClusterNodes): Promise<number> {
    if (!(await accepts(address))) {
      return Infinity;
    }
    const connection = new Connection(address, this.host.channel);
    try {
      let shortest = Infinity;
      for (let i = 0; i < PINGS; i++) {
        const sent = performance.now();
        if (!(await this.#ping(connection, founding, digest))) {
          return Infinity;
        }
        shortest = Math.min(shortest, performance.now() - sent);
      }
      return shortest;
    } finally {
      connection.client.close();
    }
  }

  async #ping({ client }: Connection, founding: string | undefined, knownNodes: number): Promise<Route | undefined> {
    const headers = await this.host.headers(founding);
    if (this.#isClosed) {
      return undefined;
    }
    return new Promise((resolve) => {
      const ping = client.makeUnaryRequest(
        SESSION,
        (bytes: Uint8Array) => Buffer.from(bytes),
        (bytes) => fromBinary(AnswersSchema, bytes),
        toBinary(CallsSchema, create(CallsSchema, { calls: [{ knownNodes }] })),
        headers,
        { deadline: Date.now() + PING_MS },
        (_, answers) => (this.#pings.delete(ping), resolve(answers?.answers[0]?.route)),
      );
      this.#pings.add(ping);
    });
  }
}

/** gRPC cannot abandon a socket that is connecting, and one that a firewall ignores would keep the process alive. */
function accepts(address: string): Promise<boolean> {
  const colon = address.lastIndexOf(":");
  const host = address.slice(0, colon).replace(/^\[|\]$/g, "");
  return new Promise((resolve) => {
    const socket = connect({ host, port: Number(address.slice(colon + 1)), timeout: PING_MS });
    const end = (accepted: boolean) => () => (socket.destroy(), resolve(accepted));
    socket.on("connect", end(true)).on("error", end(false)).on("timeout", end(false));
  });
}

/** At random, so that clients spread over the nodes, and from each zone in turn. */
function draw({ nodes }: ClusterNodes): string[] {
  const drawn = new Map<string, number>();
  return nodes
    .map(({ api, zone }) => ({ api, zone, lot: Math.random() }))
    .sort((a, b) => a.lot - b.lot)
    .map(({ api, zone }) => ({ api, turn: drawn.set(zone, (drawn.get(zone) ?? 0) + 1).get(zone)! }))
    .sort((a, b) => a.turn - b.turn)
    .slice(0, Math.max(KEPT, drawn.size))
    .map(({ api }) => api);
}
