export interface SessionOptions {
  /** The URL of the cluster.json that `fogrelay web` serves or writes. */
  clusterUrl: string | URL;
  /** Returns a viewer token. Called again before the token expires, and while it is refused. */
  getToken: () => string | Promise<string>;
  /** The name of the match. The default is the cluster's first stream. */
  stream?: string;
  /** The ceiling on the rendition's mean rate. The default, 0, means none. */
  maxBitrateKbps?: number;
  /** If true, no fog node learns the viewer's address. */
  edgeOnly?: boolean;
}

export interface PlayerOptions extends SessionOptions {
  /** The player sets its source and starts it. Most browsers allow that only if it is muted. */
  video: HTMLVideoElement;
}

export type StateName =
  | "connecting"
  /** For admission. */
  | "waiting"
  /** Waits for admission, reaches no edge or cannot run, and meanwhile plays from the operator's CDN. */
  | "overflow"
  | "playing"
  /** By the viewer, or by the browser: its autoplay policy, or a hidden tab without sound. */
  | "paused"
  /** Playback resumes by itself. */
  | "interrupted"
  /** The match is over. The next one on this stream plays by itself, unless the video is paused. */
  | "ended"
  /** There is no viewer token, or edges refuse it. */
  | "denied"
  /** This browser cannot play the stream's format. */
  | "unsupported"
  /** The player has ended with an error. */
  | "failed"
  | "destroyed";

export interface PlayerState {
  name: StateName;
  /** What the viewer can do, as plain text in English. Empty if there is nothing to explain. */
  message: string;
  /** The technical cause, for a log or a statistics panel. It can be empty. */
  detail: string;
}

export interface Rendition {
  trackId: number;
  /** The declared mean rate. */
  bitrateKbps: number;
}

export interface Stream {
  name: string;
  /** Those that have input, highest rate first. */
  renditions: Rendition[];
}

/** `timeSeconds` is on the timeline of the video's `currentTime`, and is usually still ahead. */
export type Cue = { timeSeconds: number; bytes: Uint8Array } & (
  | {
      /** `bytes` is a splice_info_section. */
      format: "scte35";
      /**
       * "out" starts a break or an advertisement, and "in" ends it. A section can have several. A scheduled
       * cue is emitted again if lost video changes its time.
       */
      kind: "out" | "in" | "other";
      eventId: number;
      durationSeconds?: number;
    }
  /** `bytes` has one or more ID3 tags. */
  | { format: "id3" }
);

/** The counts and the times cover the player's whole lifetime, over all matches. */
export interface PlayerStatistics {
  /** From the player's creation to the first picture. Null until then. */
  startupMs: number | null;
  /** How often and how long playback has waited for media since, except in seeks and after a match. */
  stallCount: number;
  stallMs: number;
  /** Chunks that were verified and released. */
  playedCount: number;
  /** Chunks that missed their deadline. */
  skippedCount: number;
  /** Played bytes, by their source. */
  fogBytes: number;
  edgeBytes: number;
  /** Verifications that failed. The chunk is then repaired or skipped. */
  corruptCount: number;
  /** Stripes that fog nodes supply at present. */
  fogStripeCount: number;
  /** Open WebRTC and WebSocket connections, and all that were started. */
  connectionCount: number;
  connectionAttemptCount: number;
  /** From the origin to the picture on screen. Null unless the state is "playing". */
  delayMs: number | null;
  /** The declared mean rate of the rendition. Null until one plays. */
  bitrateKbps: number | null;
  /** The size of the WebAssembly memory, which never shrinks. */
  memoryBytes: number;
}

/** A sequence number is decimal text, because it has 64 bits. */
export interface PlayerEventDetails {
  statechange: PlayerState;
  /** A chunk was verified and released. `delayMs` is since it reached the origin. */
  play: { sequence: string; size: number; delayMs: number; fogBytes: number; edgeBytes: number };
  skip: { sequence: string; reason: string };
  /** From this chunk on, the player cannot tell how many it has missed. */
  gap: { sequence: string };
  /** The following chunks belong to another track. */
  rendition: { trackId: number; bitrateKbps: number; reason: string };
  /** Such as "waiting", "admitted" or "tcp_fallback". */
  notice: { name: string; detail: string; message: string };
  /** An ISO 639-2 code, or an empty text, for each audio track, and the tracks with audio description. */
  audiotracks: { languages: string[]; descriptionIndices: number[] };
  /** The result of getStreams() has changed. */
  streams: { streams: Stream[] };
  cue: Cue;
  /** A CMAF stream needs FogrelayGateway, and an MPEG-TS stream FogrelayPlayer. This one now leaves the stream. */
  wrongformat: { isCmaf: boolean };
}

export type PlayerEventListener<Name extends keyof PlayerEventDetails> = (
  event: CustomEvent<PlayerEventDetails[Name]>,
) => void;

/** Joins the stream as one viewer. CEA-608 captions become text tracks of the video element. */
export class FogrelayPlayer extends EventTarget {
  /** Throws a TypeError if an option is invalid. Later problems change the state. */
  constructor(options: PlayerOptions);
  getState(): PlayerState;
  /** The counters are at most 250 ms old. */
  getStatistics(): PlayerStatistics;
  /** The cluster's streams, of which the first is the default. Empty until an edge has answered. */
  getStreams(): Stream[];
  /** Changes to another match. The viewer keeps its connections and its admission. */
  selectStream(stream: string): void;
  /** The selected stream. Empty while the default one is not known. */
  getStreamName(): string;
  /** The renditions of this player's stream, without those that the browser has failed to decode. */
  getRenditions(): Rendition[];
  /** Takes effect at one of the next keyframes. 0 removes the ceiling. */
  setMaxBitrate(maxBitrateKbps: number): void;
  /** Takes effect at the next keyframe. `index` refers to the event "audiotracks". */
  selectAudioTrack(index: number): void;
  /** False after a seek into the last 60 s, which replays them from the browser's buffer. */
  isLive(): boolean;
  /** Ends a replay or a pause. */
  seekToLive(): void;
  /** Calls `getToken` now, as after a new sign-in. */
  refreshToken(): void;
  /** Leaves the stream, which frees the viewer's bandwidth, and detaches from the video element. */
  destroy(): void;

  addEventListener<Name extends keyof PlayerEventDetails>(
    name: Name,
    listener: PlayerEventListener<Name>,
    options?: boolean | AddEventListenerOptions,
  ): void;
  addEventListener(...parameters: Parameters<EventTarget["addEventListener"]>): void;
  removeEventListener<Name extends keyof PlayerEventDetails>(
    name: Name,
    listener: PlayerEventListener<Name>,
    options?: boolean | EventListenerOptions,
  ): void;
  removeEventListener(...parameters: Parameters<EventTarget["removeEventListener"]>): void;
}
