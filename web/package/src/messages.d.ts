// The messages between the page and the WebAssembly module in src/apps/wasm_player.
import type { Cue, PlayerEventDetails, Stream } from "../index.js";

export type Bytes = Uint8Array<ArrayBuffer>;

export interface OutputOptions {
  // The host has plain sockets, and gets MPEG-TS instead of segments.
  isService?: boolean;
  // If it is set, the module answers requests for the objects of a CMAF stream instead.
  cdnTimeoutMs?: number;
  // The page plays from a CDN of its own while the module has no stream.
  hasCdn?: boolean;
  stream: string;
  maxBitrateKbps: number;
  excludedTrackIds: number[];
  // The audio codecs besides AAC that the browser decodes.
  audioCodecs: string[];
  usesRawMpegAudio: boolean;
}

export type PageMessage =
  | ({ type: "start"; cluster: string; token: string; isEdgeOnly: boolean } & OutputOptions)
  // `target` is the path with the query, and `range` is the header or an empty text.
  | { type: "request"; id: number; target: string; query: Record<string, string>; range: string }
  // The media that the player has ahead. Null if it does not play.
  | { type: "bufferLevel"; seconds: number | null }
  // The totals of a loader, for cmaf_gateway::SubscriptionPolicy.
  | ({ type: "traffic" } & Record<"playedBytes" | "skippedCount" | "storeBytes" | "cdnBytes" | "announcedCdnBytes", number>)
  // A suspended player has left its stream. A change of the stream ends that.
  | { type: "setSuspended"; isSuspended: boolean }
  | { type: "iceSucceeded" | "opened" | "failed"; id: number }
  | { type: "natBehavior"; hasDependentMapping: boolean; filtersByPort: boolean }
  | { type: "sitePort"; port: number }
  | { type: "setToken"; token: string }
  | { type: "updateAddresses"; cluster: string }
  | { type: "setMaxBitrate"; maxBitrateKbps: number; excludedTrackIds: number[] }
  | ({ type: "setStream" } & OutputOptions)
  | { type: "selectAudio"; index: number }
  // The next segment is an initialization segment.
  | { type: "restartMedia" }
  | { type: "stop" };

export interface Segment {
  type: "segment";
  bytes: Bytes;
  // Not empty only for an initialization segment.
  mimeType: string;
  // For an initialization segment: a second SourceBuffer takes the audio as bare MPEG frames.
  hasRawAudio: boolean;
  // Unless it is null, `bytes` has such frames, from this time on.
  rawAudioSeconds: number | null;
  // The decoding time of the last frame, and when it reached the origin by the module's clock.
  timeSeconds: number;
  originTimeMs: number;
  isReordered: boolean;
  // Unless it is null, the fragment starts an open GOP, whose keyframe is presented at this time.
  openGopSeconds: number | null;
  // Any bytes from here on replace the earlier ones for a decoder that starts at the latest open GOP.
  startBytesOffset: number;
}

// The cc_data of one frame (ATSC A/53). Frames arrive in decoding order.
export interface CaptionData {
  type: "captionData";
  /** Frames are missing before this one, or the encoder has restarted. */
  isDiscontinuity?: boolean;
  bytes: Bytes;
  timeSeconds: number;
  // No later frame is presented before this time.
  nextDecodingSeconds: number;
}

export interface Status {
  type: "status";
  interruption: string;
  interruptionCause: string;
  // Null unless the player waits for admission or is in an outage, and empty if there is no HTTP URL.
  overflowUrls: string[] | null;
  // The public playlists of the stream, and this player's part of cdn_spread_ms.
  cdnPlaylistUrls: string[];
  cdnDelayMs: number;
  cdnMaxBitrateKbps: number;
  // The name of a format that needs transcoding, or an empty text.
  unplayableVideo: string;
  unplayableAudio: string;
  isIntraRefresh: boolean;
  // The program has video, or audio that the browser decodes.
  hasPlayableStream: boolean;
  audioLanguages: string[];
  descriptionIndices: number[];
  streams: (Stream & { isCmaf: boolean })[];
  // A site has a host name for which the cluster description has no address.
  hasUnknownHost: boolean;
  // Also between two matches, when it is not the cause of the interruption.
  areServersUnreachable: boolean;
  isSuspendedByPolicy: boolean;
  connectionCount: number;
  connectionAttemptCount: number;
  metrics: Record<string, number>;
  // The worker adds these two. The offset converts the module's clock to that of Date.now().
  memoryBytes: number;
  clockOffsetMs: number;
}

// "responseMissing" leaves the rest of the response to the CDN.
export type ResponseMessage =
  | { type: "responseHead"; id: number; status: number; headers: Record<string, string> }
  | { type: "responseData"; id: number; bytes: Bytes }
  | { type: "responseEnd"; id: number }
  | { type: "responseMissing"; id: number };

// The SourceDescription of a CMAF stream.
export interface Source {
  type: "source";
  // Empty until the manifest has arrived.
  manifestPath: string;
  absoluteUrlPrefix: string;
  videos: { trackId: number; pattern: string; representationId: string }[];
  // Null while no chunks arrive.
  trackId: number | null;
}

export interface PeerRequest {
  type: "openPeer";
  id: number;
  // "IP:PORT" of the peer, and with an introduction token, of the scheduler.
  addresses: string[];
  introduction: string;
}

export interface NatProbeRequest {
  type: "probeNat";
  // Both are "IP:PORT".
  edge: string;
  scheduler: string;
  timeoutMs: number;
}

export interface SiteQueryRequest {
  type: "querySite";
  // "IP:PORT".
  scheduler: string;
  timeoutMs: number;
}

export type ModuleEvent = {
  [Name in keyof PlayerEventDetails]: { type: "event"; name: Name; detail: PlayerEventDetails[Name] };
}[keyof PlayerEventDetails];

export type ModuleMessage =
  | Segment
  // A further chunk waits in or behind a held keyframe.
  | { type: "heldChunk" }
  | CaptionData
  | { type: "cue"; detail: Cue; bytes: Bytes }
  // The following messages are of that stream.
  | { type: "streamChanged"; stream: string }
  | Status
  | ResponseMessage
  | Source
  | PeerRequest
  | NatProbeRequest
  | SiteQueryRequest
  | ModuleEvent
  | { type: "openWebSocket"; id: number; host: string }
  | { type: "send"; id: number; bytes: Bytes }
  | { type: "sendDatagram"; address: string; isTcp: boolean; bytes: Bytes }
  | { type: "streamData"; bytes: Bytes }
  | { type: "close"; id: number }
  | { type: "warning" | "error"; message: string };
