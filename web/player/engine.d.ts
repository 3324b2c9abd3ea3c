// An engine feeds the video element with one format, from the live position on.

export interface EngineFailure {
  // "interrupted": the same engine can be restarted. The other kinds concern the media.
  kind: "interrupted" | "unsupported" | "undecodable";
  detail: string;
}

export interface EngineOptions {
  audioIndex: number;
  maxBitrateKbps: number; // For the overflow. 0 means no limit.
  handleFailure(failure: EngineFailure): void;
}

export interface Engine {
  // Called periodically during playback. With `hasOpenGop`, a decoder can start only in the first GOP
  // that the engine has loaded, so it must not seek to a later one: see journal/open-gop.md.
  followLivePosition(hasOpenGop: boolean): void;
  // When the current picture reached the origin, in Unix milliseconds of fogrelay play's clock.
  getOriginTime(): number | undefined;
  getAudioTracks?(): import("./audio_tracks.js").AudioTracks | undefined;
  stopLoading(): void;
  destroy(): void;
}
