import type { PlayerEventDetails, SessionOptions, Stream } from "./index.js";

export type { Stream };

export interface GatewayOptions extends SessionOptions {
  /**
   * Any URL on the CDN's host, such as the manifest's. The gateway answers the player's requests to that host.
   * With null there is no fallback, and the stream's paths are on the page's host.
   */
  cdnUrl: string | URL | null;
  /** A host with the same paths, for when the first one fails. */
  backupCdnUrl?: string | URL;
  /**
   * The CDN takes over after this time without a chunk, plus a part of `cdn_spread_ms`, or earlier if the player's
   * buffer is about to run out. From 500 to 20000, and 1000 by default.
   */
  cdnTimeoutMs?: number;
}

/** In every state but "delivering", the CDN answers all requests, except as stated for "denied". */
export interface GatewayState {
  name:
    | "connecting"
    | "delivering"
    /** For admission, for the match, because the account is outside the rollout, or while the player needs the line for the CDN. */
    | "waiting"
    /** Also while the player plays another manifest than that of `stream`. */
    | "interrupted"
    | "ended"
    /**
     * There is no viewer token, or servers refuse it. If the account is revoked or has too many streams, requests get
     * status 403.
     */
    | "denied"
    /** These two are permanent. A player of an unsupported version also causes the first. */
    | "failed"
    | "destroyed";
  /** The cause, for a log. It can be empty. */
  detail: string;
}

export interface GatewayStatistics {
  /** Chunks that were verified and released, and chunks that missed their deadline. */
  playedCount: number;
  skippedCount: number;
  /** The bytes of the released chunks, by their source. They include all languages. */
  fogBytes: number;
  edgeBytes: number;
  /** The bytes of responses from those chunks, and the bytes that were downloaded from the CDN. */
  storeBytes: number;
  cdnBytes: number;
  /** Responses in progress that were passed to the CDN, and those that it could not complete. */
  continuedCount: number;
  abortedCount: number;
  /** The declared mean rate of the rendition. Null while no chunks arrive. */
  bitrateKbps: number | null;
}

export type GatewayEventDetails = { statechange: GatewayState } & Pick<
  PlayerEventDetails,
  "play" | "skip" | "gap" | "rendition" | "notice" | "streams" | "wrongformat"
>;

export type GatewayEventListener<Name extends keyof GatewayEventDetails> = (
  event: CustomEvent<GatewayEventDetails[Name]>,
) => void;

/**
 * Joins a CMAF stream as one viewer, and supplies one HLS or DASH player with the CDN's objects. While it
 * delivers, it turns the player's own adaptation off, and selects the rendition that the edge grants.
 */
export class FogrelayGateway extends EventTarget {
  /** Throws a TypeError if an option is invalid. Later problems change the state, and the CDN takes over. */
  constructor(options: GatewayOptions);
  /** Call it before `hls.loadSource`. Requests to the CDN use the option `fetchSetup`, not `xhrSetup`. */
  attachHls(hls: { config: object; levels: object[] }): void;
  /** Call it before `player.load`. It registers a scheme plugin for HTTP and HTTPS with `shaka`, the namespace. */
  attachShaka(player: { getVariantTracks(): object[] }, shaka: { net: object; util: object }): void;
  /** Call it before `player.initialize`. */
  attachDash(player: { isReady(): boolean; getActiveStream(): unknown }): void;
  /** For another player. It works like the global `fetch`, and a response's body grows as its bytes arrive. */
  fetch(input: RequestInfo | URL, options?: RequestInit): Promise<Response>;
  /** True if `fetch` tries fogrelay for a GET request to this URL. */
  coversUrl(url: string | URL): boolean;
  getState(): GatewayState;
  getStatistics(): GatewayStatistics;
  /** The URL of the stream's manifest. Null until the state has been "delivering". */
  getManifestUrl(): string | null;
  /** The cluster's streams, of which the first is the default. Empty until an edge has answered. */
  getStreams(): Stream[];
  /**
   * Changes to another match, and keeps the admission. Then load its manifest in the player. `cdnUrls` replaces both
   * options of the constructor.
   */
  selectStream(stream: string, cdnUrls?: Pick<GatewayOptions, "cdnUrl" | "backupCdnUrl">): void;
  /** For a quality menu, instead of the player's own selection. 0 removes the ceiling. */
  setMaxBitrate(maxBitrateKbps: number): void;
  /** Calls `getToken` now, as after a new sign-in. */
  refreshToken(): void;
  /** Leaves the stream, which frees the viewer's bandwidth. The player continues from the CDN. */
  destroy(): void;

  addEventListener<Name extends keyof GatewayEventDetails>(
    name: Name,
    listener: GatewayEventListener<Name>,
    options?: boolean | AddEventListenerOptions,
  ): void;
  addEventListener(...parameters: Parameters<EventTarget["addEventListener"]>): void;
  removeEventListener<Name extends keyof GatewayEventDetails>(
    name: Name,
    listener: GatewayEventListener<Name>,
    options?: boolean | EventListenerOptions,
  ): void;
  removeEventListener(...parameters: Parameters<EventTarget["removeEventListener"]>): void;
}
