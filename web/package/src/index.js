// The package's entry point. ../index.d.ts documents it.
import "./polyfills.js";
import { Cta608Parser } from "@svta/cml-608";
import { CaptionTracks } from "../../player/caption_tracks.js";
import { combineLimits } from "../../player/cdn_source.js";
import { CdnStandby } from "./cdn_standby.js";
import { CdnTakeover } from "./cdn_takeover.js";
import { describeAudioSupport, MediaSourceClass } from "./media_buffer.js";
import { MediaElement } from "./media_element.js";
import { ModuleSession } from "./module_session.js";
import { PlaybackCounters } from "./playback_counters.js";
import { checkArgument, checkMaxBitrate, checkSessionOptions } from "./player_options.js";
import * as states from "./player_state.js";
import { RenditionCeiling } from "./rendition_ceiling.js";

/** @import * as api from "../index.js" */
/** @import {ModuleEvent, ModuleMessage, Status} from "./messages.js" */
/** @import {AudioTracks} from "../../player/audio_tracks.js" */

/** @type {AudioTracks} */
const NO_AUDIO_TRACKS = { languages: [], descriptionIndices: [] };

/** @implements {Omit<api.FogrelayPlayer, keyof EventTarget>} */
export class FogrelayPlayer extends EventTarget {
  #state = states.CONNECTING_STATE;
  #lifetime = new AbortController();
  #session; // After its failure, playback can continue from the CDN.
  #media;
  #captions;
  #standby;
  #takeover = new CdnTakeover();
  #counters;
  #streamName;
  #moduleStreamName = ""; // It lags behind #streamName until the module has confirmed a change.
  #ceiling = new RenditionCeiling();
  /** @type {api.Stream[]} */
  #streams = [];
  #audioIndex = 0;
  #audioTracksText = JSON.stringify(NO_AUDIO_TRACKS);
  /** @type {Status | undefined} */
  #status;
  /** @type {number | null} */
  #bitrateKbps = null;

  /** @param {api.PlayerOptions} options */
  constructor({ video, ...otherOptions }) {
    super();
    checkArgument(video?.localName === "video", "video must be a <video> element");
    const options = checkSessionOptions(otherOptions);
    this.#ceiling.maxBitrateKbps = options.maxBitrateKbps;
    this.#streamName = options.stream;
    this.#session = new ModuleSession(options, {
      getOutputOptions: () => this.#getOutputOptions(),
      handleStart: () => {
        this.#moduleStreamName = this.#streamName;
        this.#standby.stopUpdates();
        this.selectAudioTrack(this.#audioIndex);
      },
      handleMessage: (message) => this.#handleMessage(message),
      handleLoadFailure: (state) =>
        state.name === "denied" ? this.#setState(state) : void this.#standby.startPlayback(state),
      handleFailure: (state) => void this.#standby.startPlayback(state),
      handleRestart: () => {
        this.#media.clearMedia();
        this.#setState(states.CONNECTING_STATE);
      },
      handleUnload: () => this.destroy(),
    });
    this.#captions = new CaptionTracks(video, Cta608Parser);
    this.#media = new MediaElement(video, this.#captions, () => this.#session.postMessage({ type: "restartMedia" }));
    this.#standby = new CdnStandby(this.#media, options.stream, {
      fetchDescription: () => this.#session.fetchDescription(),
      getSelection: () => this.#getSelection(0),
      setState: (state) => (state.name === "failed" ? this.#stopPlayer(state) : this.#setState(state)),
    });
    this.#counters = new PlaybackCounters(video, this.#lifetime.signal);
    addEventListener("securitypolicyviolation", (event) => this.#handleViolation(event), this.#lifetime);
    this.#session.startSession({ "Media Source Extensions": MediaSourceClass });
  }

  getState() {
    return { ...this.#state };
  }

  getStatistics() {
    const status = this.#status;
    const originTime = this.#state.name === "playing" ? this.#media.getOriginTime() : undefined;
    return {
      ...this.#counters.getValues(),
      fogStripeCount: status?.metrics.player_fog_stripes ?? 0,
      connectionCount: status?.connectionCount ?? 0,
      connectionAttemptCount: status?.connectionAttemptCount ?? 0,
      delayMs: status && originTime ? Date.now() - status.clockOffsetMs - originTime : null,
      bitrateKbps: this.#bitrateKbps,
      memoryBytes: status?.memoryBytes ?? 0,
    };
  }

  getStreams() {
    return this.#streams.map(({ name, renditions }) => ({ name, renditions: renditions.map((item) => ({ ...item })) }));
  }

  getRenditions() {
    return this.#ceiling.selectDecodable(this.#getAllRenditions());
  }

  /** @param {string} stream */
  selectStream(stream) {
    checkArgument(typeof stream === "string", `stream must be a string, not ${stream}`);
    if (stream === this.#streamName || this.#lifetime.signal.aborted) return;
    this.#streamName = stream;
    this.#status = undefined;
    this.#bitrateKbps = null;
    this.#audioIndex = 0;
    this.#ceiling.clearExclusions();
    this.#media.leaveMatch();
    this.#setState(states.CONNECTING_STATE);
    this.#standby.selectStream(stream);
    this.#session.postMessage({ type: "setStream", ...this.#getOutputOptions() });
    this.#setAudioTracks(NO_AUDIO_TRACKS);
    this.#emitEvent("streams", { streams: this.getStreams() });
  }

  getStreamName() {
    return this.#streamName || (this.#streams[0]?.name ?? "");
  }

  /** @param {number} maxBitrateKbps */
  setMaxBitrate(maxBitrateKbps) {
    this.#ceiling.maxBitrateKbps = checkMaxBitrate(maxBitrateKbps);
    this.#postCeiling();
  }

  /** @param {number} index */
  selectAudioTrack(index) {
    checkArgument(index === index >>> 0, `index must be an integer from 0, not ${index}`);
    this.#audioIndex = index;
    this.#session.postMessage({ type: "selectAudio", index });
  }

  isLive() {
    return this.#media.isLive;
  }

  seekToLive() {
    this.#media.seekToLive();
  }

  refreshToken() {
    this.#session.refreshToken();
  }

  destroy() {
    this.#stopPlayer(states.createState("destroyed"));
  }

  #getOutputOptions() {
    return { stream: this.#streamName, ...this.#ceiling.getLimits(), ...describeAudioSupport() };
  }

  #getAllRenditions() {
    const stream = this.getStreams().find(({ name }) => !this.#streamName || name === this.#streamName);
    return stream?.renditions ?? [];
  }

  /** @param {ModuleMessage} message */
  #handleMessage(message) {
    if (message.type === "streamChanged") {
      this.#moduleStreamName = message.stream;
      this.#takeover = new CdnTakeover();
      return this.#media.clearMedia();
    }
    if (this.#moduleStreamName !== this.#streamName) return;
    switch (message.type) {
      case "segment":
        return this.#media.appendSegment(message);
      case "heldChunk":
        this.#takeover.handleChunk();
        return this.#media.handleHeldChunk();
      case "captionData":
        return this.#media.hasOverflowSource ? undefined : this.#captions.addFrame(message);
      case "cue":
        return this.#emitEvent("cue", { ...message.detail, bytes: message.bytes });
      case "event":
        return this.#handleEvent(message);
      case "status":
        return this.#handleStatus(this.#takeover.reviseStatus(message));
    }
  }

  /** @param {ModuleEvent} event */
  #handleEvent(event) {
    this.#counters.handleEvent(event);
    if (event.name === "play") this.#takeover.handleChunk();
    if (event.name === "rendition") {
      this.#bitrateKbps = event.detail.bitrateKbps;
      this.#media.clearDecodingErrors();
    }
    this.#emitEvent(event.name, event.detail);
  }

  /** @param {Status} status */
  #handleStatus(status) {
    this.#status = status;
    this.#counters.handleStatus(status);
    // After admission the overflow continues until the player's own first segment.
    if (status.interruptionCause === "denied") {
      this.#media.setOverflowUrls([]);
    } else if (status.interruption && status.overflowUrls !== null) {
      this.#media.setOverflowUrls(status.overflowUrls, status.interruptionCause === "ended");
    } else if (status.interruptionCause === "ended") {
      this.#media.finishOverflow();
    }
    this.#media.checkProgress(this.#getSelection(status.cdnMaxBitrateKbps));
    const { audioLanguages: languages, descriptionIndices } = status;
    this.#setAudioTracks(this.#media.overflowAudioTracks ?? { languages, descriptionIndices });
    // Between two matches the module has no catalog.
    if (status.streams.length > 0 && JSON.stringify(status.streams) !== JSON.stringify(this.#streams)) {
      this.#streams = status.streams;
      this.#emitEvent("streams", { streams: this.getStreams() });
    }
    this.#setState(
      this.#avoidUndecodableRendition(states.deriveState(status, this.#media, this.#streamName, this.#state)),
    );
  }

  /** @param {AudioTracks} audioTracks */
  #setAudioTracks(audioTracks) {
    if (JSON.stringify(audioTracks) === this.#audioTracksText) return;
    this.#audioTracksText = JSON.stringify(audioTracks);
    this.#emitEvent("audiotracks", JSON.parse(this.#audioTracksText));
  }

  /** @param {number} cdnMaxBitrateKbps */
  #getSelection(cdnMaxBitrateKbps) {
    return {
      audioIndex: this.#audioIndex,
      maxBitrateKbps: combineLimits(this.#ceiling.maxBitrateKbps, cdnMaxBitrateKbps),
      bitratesKbps: this.#getAllRenditions().map(({ bitrateKbps }) => bitrateKbps),
    };
  }

  /**
   * Returns the state to report.
   * @param {api.PlayerState} state
   */
  #avoidUndecodableRendition(state) {
    const exclusionCount = this.#ceiling.getLimits().excludedTrackIds.length;
    // Decoding errors can pass, so only the format excludes a rendition.
    const lacksDecoder =
      state.name === "unsupported" && (this.#status?.unplayableVideo || this.#media.unsupportedCodecs);
    const triesLowerRendition =
      lacksDecoder && this.#ceiling.excludeRendition(this.#bitrateKbps ?? 0, this.#getAllRenditions());
    if (state.name === "ended") this.#ceiling.clearExclusions();
    if (this.#ceiling.getLimits().excludedTrackIds.length !== exclusionCount) this.#postCeiling();
    return triesLowerRendition ? { ...states.CONNECTING_STATE, detail: state.detail } : state;
  }

  /** @param {SecurityPolicyViolationEvent} event */
  #handleViolation(event) {
    const state = states.explainPolicyViolation(event);
    if (state) this.#stopPlayer(state);
  }

  /**
   * @template {keyof api.PlayerEventDetails} Name
   * @param {Name} name
   * @param {api.PlayerEventDetails[Name]} detail
   */
  #emitEvent(name, detail) {
    this.dispatchEvent(new CustomEvent(name, { detail }));
  }

  #postCeiling() {
    this.#session.postMessage({ type: "setMaxBitrate", ...this.#ceiling.getLimits() });
  }

  /** @param {api.PlayerState} state */
  #setState(state) {
    const isFinal = this.#state.name === "failed" || this.#state.name === "destroyed";
    if (isFinal || JSON.stringify(state) === JSON.stringify(this.#state)) return;
    this.#state = state;
    this.#emitEvent("statechange", this.getState());
  }

  /** @param {api.PlayerState} state */
  #stopPlayer(state) {
    if (this.#lifetime.signal.aborted) return;
    this.#lifetime.abort();
    this.#session.stopSession();
    this.#standby.stopUpdates();
    this.#media.destroy();
    this.#setState(state);
  }
}
