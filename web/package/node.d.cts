import type { PlayerEventDetails, PlayerStatistics } from "./index.js" with { "resolution-mode": "import" };

export interface ServiceOptions {
  /** The text of the cluster.json that `fogrelay web` serves or writes. */
  clusterJson: string;
  /** A viewer token. Pass its successor to setToken before it expires. */
  token: string;
  /** These three are as in PlayerOptions. */
  stream?: string;
  maxBitrateKbps?: number;
  edgeOnly?: boolean;
}

export type ServiceEvents = Pick<PlayerEventDetails, "play" | "skip" | "gap" | "rendition" | "notice"> & {
  warning: string;
  /** The service has ended, for example because an option is invalid. Without a listener, Node.js throws it. */
  error: Error;
};

/** Joins an MPEG-TS stream as one viewer, over UDP, and serves it on loopback. It is an EventEmitter. */
export class FogrelayService {
  constructor(options: ServiceOptions);
  /**
   * A response has MPEG-TS from the next keyframe on, and ends the previous one. While the viewer waits for
   * admission, it redirects to the CDN's playlist, if there is one.
   */
  getUrl(): Promise<string>;
  getStatistics(): Pick<PlayerStatistics, "playedCount" | "skippedCount" | "fogBytes" | "edgeBytes">;
  setToken(token: string): void;
  /** Takes the sites and addresses of a newer cluster.json. */
  updateAddresses(clusterJson: string): void;
  /** Leaves the stream, which frees the viewer's bandwidth, and closes all sockets. */
  destroy(): void;
  on<Name extends keyof ServiceEvents>(name: Name, listener: (detail: ServiceEvents[Name]) => void): this;
}
