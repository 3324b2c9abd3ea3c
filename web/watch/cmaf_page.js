// Plays a CMAF stream in Shaka Player, with the interface of FogrelayPlayer. The page downloads this file only for
// such a stream.
import shaka from "shaka-player";
import { FogrelayGateway } from "../package/src/cmaf/cmaf.js";
import { PlaybackCounters } from "../package/src/playback_counters.js";
import * as states from "../package/src/player_state.js";
import { describeError, retryOperation } from "../package/src/resource_loading.js";
import { insertDelay, isLowLatency, JOIN_SETTINGS, LOW_LATENCY_JOIN_SETTINGS } from "./cmaf_delay.js";
import { fetchSettings, isOwnManifest } from "./cmaf_settings.js";
import { SourceMonitor } from "./cmaf_source_monitor.js";

/** @import * as api from "../package/index.js" */
/** @import {SiteSettings} from "./cmaf_settings.js" */

const UPDATE_INTERVAL_MS = 100;
const STREAM_LIST_TIMEOUT_MS = 700;
const PROGRESS_TIMEOUT_MS = 1000;
const RELOAD_TIMEOUT_MS = 6000;
const JOIN_RETRY_INTERVAL_MS = 300;
const REPLAY_THRESHOLD_SECONDS = 3;
const BUFFER_SECONDS = 60;
const SHAKA_SETTINGS = { streaming: { lowLatencyMode: true, bufferBehind: BUFFER_SECONDS } };

/**
 * Keeps the two values of `abr` that the gateway sets. Throws if Shaka Player rejects one of `settings.shaka`.
 * @param {any} engine
 * @param {SiteSettings} settings
 */
function configureEngine(engine, settings) {
  const { enabled, restrictions } = engine.getConfiguration().abr;
  engine.resetConfiguration();
  engine.configure({ ...SHAKA_SETTINGS, abr: { enabled, restrictions: { maxBandwidth: restrictions.maxBandwidth } } });
  if (!settings.manifestUrl) engine.configure(JOIN_SETTINGS);
  if (!engine.configure(settings.shaka ?? {})) throw new Error("cmaf.json has an invalid setting in shaka");
}

/**
 * @param {api.PlayerOptions} options
 * @param {SiteSettings} settings
 */
export async function createPlayer(options, settings) {
  shaka.polyfill.installAll();
  const engine = new shaka.Player();
  configureEngine(engine, settings);
  await engine.attach(options.video);
  return new CmafPlayer(options, settings, engine);
}

class CmafPlayer extends EventTarget {
  #state = states.CONNECTING_STATE;
  #video;
  #engine;
  #gateway;
  #monitor;
  #counters;
  #streamName;
  #settings;
  #creationTime = performance.now();
  #streamSelection = new AbortController(); // A change of the stream ends the requests for its settings.
  #attemptTime = -Infinity; // These two are the start and the end of the last load.
  #loadTime = -Infinity;
  #isLoading = false;
  #unloadCount = 0; // It voids the result of an earlier load.
  #progressTime = -Infinity;
  #mediaTime = 0;
  #isPaused = false;
  #resumesLive = false;
  #endTime = Infinity; // When the picture reaches the end of the match.
  #hasSeenEnd = false; // From then on, a manifest that is not live is an earlier match.
  #audioTracksText = "";
  #audioIndex = 0;
  /** @type {api.PlayerState | undefined} */
  #errorState;
  /** @type {api.PlayerState | undefined} Set while the page lacks the settings of the selected stream. */
  #settingsState;

  /**
   * @param {api.PlayerOptions} options
   * @param {SiteSettings} settings
   * @param {any} engine
   */
  constructor({ video, ...options }, settings, engine) {
    super();
    this.#video = video;
    this.#engine = engine;
    this.#streamName = options.stream ?? "";
    this.#settings = settings;
    const { manifestUrl, backupCdnUrl } = settings;
    this.#gateway = new FogrelayGateway({ ...options, cdnUrl: manifestUrl ?? null, backupCdnUrl });
    this.#gateway.attachShaka(engine, shaka);
    this.#monitor = new SourceMonitor(engine);
    this.#counters = new PlaybackCounters(video, new AbortController().signal);
    for (const name of ["skip", "rendition", "notice", "streams", "wrongformat"]) {
      this.#gateway.addEventListener(name, (event) => this.#emitEvent(name, Reflect.get(event, "detail")));
    }
    engine.getNetworkingEngine().registerResponseFilter(this.#handleResponse.bind(this));
    engine.addEventListener("error", (/** @type {CustomEvent} */ { detail }) => this.#handleError(detail));
    video.addEventListener("pause", () => this.#handlePause());
    video.addEventListener("play", () => this.#handlePlay());
    video.addEventListener("seeked", () => (this.#resumesLive &&= this.isLive()));
    video.addEventListener("ended", () => (this.#hasSeenEnd = true));
    setInterval(() => this.#updatePlayback(), UPDATE_INTERVAL_MS);
    this.#updatePlayback();
  }

  getState() {
    return { ...this.#state };
  }

  getStatistics() {
    const delaySeconds = this.#state.name === "playing" ? this.#engine.getStats().liveLatency : NaN;
    const delayMs = Number.isFinite(delaySeconds) ? 1000 * delaySeconds : null;
    return { ...this.#counters.getValues(), ...this.#gateway.getStatistics(), delayMs };
  }

  getStreamName() {
    return this.#streamName || (this.#gateway.getStreams()[0]?.name ?? "");
  }

  /** @param {string} stream */
  async selectStream(stream) {
    if (stream === this.#streamName) return;
    this.#streamSelection.abort();
    const { signal } = (this.#streamSelection = new AbortController());
    /** @param {api.PlayerState} state */
    const setSettingsState = (state) => signal.aborted || (this.#settingsState = state);
    setSettingsState(states.CONNECTING_STATE);
    this.#streamName = stream;
    this.#endTime = Infinity;
    this.#hasSeenEnd = this.#isPaused = false;
    this.#audioIndex = 0;
    this.#gateway.selectStream(stream);
    const unloading = this.#unloadManifest();
    this.#setAudioTracks([]);
    this.#emitEvent("streams", { streams: this.#gateway.getStreams() });
    this.#updatePlayback();
    try {
      const reportFailure = (/** @type {string} */ cause) => setSettingsState(states.createLoadingState(cause));
      const settings = await retryOperation(() => fetchSettings(stream), reportFailure, signal, this);
      await unloading;
      signal.throwIfAborted();
      this.#setSettings(settings);
      this.#settingsState = undefined;
    } catch (error) {
      setSettingsState(states.createFailureState(describeError(error)));
    }
    this.#updatePlayback();
  }

  getRenditions() {
    const streams = this.#gateway.getStreams();
    return streams.find(({ name }) => !this.#streamName || name === this.#streamName)?.renditions ?? [];
  }

  /** @param {number} maxBitrateKbps */
  setMaxBitrate(maxBitrateKbps) {
    this.#gateway.setMaxBitrate(maxBitrateKbps);
  }

  /** @param {number} index */
  selectAudioTrack(index) {
    const track = this.#engine.getAudioTracks()[(this.#audioIndex = index)];
    if (track && !track.active && !this.#settingsState) this.#engine.selectAudioTrack(track);
  }

  isLive() {
    return this.#engine.seekRange().end - this.#video.currentTime < REPLAY_THRESHOLD_SECONDS;
  }

  seekToLive() {
    this.#engine.goToLive();
    this.#playVideo();
  }

  refreshToken() {
    this.#gateway.refreshToken();
  }

  /** @param {SiteSettings} settings */
  #setSettings(settings) {
    configureEngine(this.#engine, settings);
    const { manifestUrl, backupCdnUrl } = settings;
    this.#gateway.selectStream(this.#streamName, { cdnUrl: manifestUrl ?? null, backupCdnUrl });
    this.#settings = settings;
  }

  /** @type {(type: number, response: {data: BufferSource}) => void} It runs before the manifest's parser. */
  #handleResponse(type, response) {
    const { manifestUrl, shaka: siteConfig } = this.#settings;
    const hasSiteDelay = this.#engine.getConfiguration().manifest.defaultPresentationDelay > 0;
    if (type !== shaka.net.NetworkingEngine.RequestType.MANIFEST || hasSiteDelay) return;
    const manifest = new TextDecoder().decode(response.data);
    if (this.#isLoading && !manifestUrl && isLowLatency(manifest)) {
      for (const config of [LOW_LATENCY_JOIN_SETTINGS, siteConfig ?? {}]) this.#engine.configure(config);
    }
    response.data = new TextEncoder().encode(insertDelay(manifest, Boolean(manifestUrl))).buffer;
  }

  #handlePause() {
    const video = this.#video;
    const hasMedia = video.readyState > video.HAVE_NOTHING && !video.error && !video.ended;
    this.#isPaused = hasMedia && !this.#isLoading && !this.#settingsState && !document.hidden;
    this.#resumesLive = hasMedia && this.isLive();
  }

  #handlePlay() {
    if (this.#resumesLive) this.#engine.goToLive();
    this.#isPaused = this.#resumesLive = false;
  }

  #updatePlayback() {
    const now = performance.now();
    const video = this.#video;
    const isPlaying = !video.seeking && !video.paused && video.readyState >= video.HAVE_FUTURE_DATA;
    if (video.currentTime !== this.#mediaTime && isPlaying && !this.#isLoading && !this.#settingsState) {
      this.#progressTime = now;
      this.#errorState = undefined;
    }
    this.#mediaTime = video.currentTime;
    if (!this.#settingsState) {
      this.#followMatchEnd(now);
      this.#updateSource(now);
      if (!this.#isLoading) this.#updateAudioTracks();
    }
    const state = this.#settingsState ?? this.#deriveState(now);
    if (JSON.stringify(state) === JSON.stringify(this.#state)) return;
    this.#state = state;
    this.#emitEvent("statechange", this.getState());
  }

  /**
   * The CDN's stream can run on after the match, so the picture stops once it has passed the present latency.
   * @param {number} now
   */
  #followMatchEnd(now) {
    const { interruptionCause, areServersUnreachable } = this.#gateway.getInterruption();
    this.#hasSeenEnd ||= interruptionCause === "ended";
    // Without an edge, only the CDN can show that the next match has started.
    if (interruptionCause !== "ended" || areServersUnreachable) return void (this.#endTime = Infinity);
    if (this.#endTime === Infinity) {
      const latencySeconds = this.#isPaused ? 0 : this.#engine.getStats().liveLatency || 0;
      this.#endTime = now + 1000 * Math.min(latencySeconds, BUFFER_SECONDS);
    }
    const hasManifest = this.#isLoading || this.#loadTime > -Infinity;
    if (now >= this.#endTime && hasManifest && this.#settings.manifestUrl) this.#unloadManifest();
  }

  /** @param {number} now */
  #updateSource(now) {
    const { streams } = this.#gateway.getInterruption();
    const hasOwnManifest = isOwnManifest(this.#settings, this.#streamName, streams);
    if (hasOwnManifest === false) {
      this.#setSettings({ shaka: this.#settings.shaka });
      this.#unloadManifest();
    }
    if (hasOwnManifest === undefined && now - this.#creationTime < STREAM_LIST_TIMEOUT_MS) return;
    const isDelivering = this.#gateway.getState().name === "delivering";
    const url = this.#settings.manifestUrl ?? (isDelivering ? this.#gateway.getManifestUrl() : null);
    // Without a CDN, a start fails until the segments at the player's delay are from after the join.
    const hasStartFailed = this.#progressTime < this.#attemptTime && this.#attemptTime < this.#monitor.failureTime;
    const canRestart = url && !this.#settings.manifestUrl && now - this.#attemptTime > JOIN_RETRY_INTERVAL_MS;
    if (hasStartFailed && canRestart && !this.#isPaused && !document.hidden) this.#unloadManifest();
    const isStopped = now - Math.max(this.#loadTime, this.#progressTime) > RELOAD_TIMEOUT_MS;
    const awaitsPlaylist = !this.#errorState && this.#monitor.hasPlaylistStoppedAt(this.#progressTime);
    if (this.#isPaused || document.hidden) this.#loadTime = this.#loadTime === -Infinity ? -Infinity : now;
    else if (url && isStopped && !awaitsPlaylist && !this.#isLoading && this.#endTime === Infinity) this.#loadManifest(url);
  }

  /** @param {string} url */
  async #loadManifest(url) {
    const unloadCount = this.#unloadCount;
    this.#isLoading = true;
    this.#attemptTime = performance.now();
    try {
      await this.#engine.load(url);
      if (unloadCount !== this.#unloadCount) return;
      if (this.#hasSeenEnd && !this.#engine.isDynamic()) {
        await this.#engine.unload();
      } else {
        this.#updateAudioTracks();
        this.selectAudioTrack(this.#audioIndex);
        this.#playVideo();
      }
    } catch (error) {
      if (unloadCount === this.#unloadCount) this.#handleError(error);
    }
    if (unloadCount !== this.#unloadCount) return;
    this.#isLoading = false;
    this.#loadTime = performance.now();
  }

  #unloadManifest() {
    this.#unloadCount++;
    this.#errorState = undefined;
    this.#loadTime = this.#progressTime = -Infinity;
    this.#isLoading = this.#isPaused = this.#resumesLive = false;
    this.#monitor.clearRecord();
    // A later load interrupts it.
    return this.#engine.unload().catch(() => {});
  }

  #playVideo() {
    this.#video.play().catch((error) => {
      if (error.name === "NotAllowedError") this.#isPaused = this.#resumesLive = true;
    });
  }

  #updateAudioTracks() {
    const tracks = this.#engine.getAudioTracks();
    if (tracks.length > 0) this.#setAudioTracks(tracks);
  }

  /** @param {{language: string, roles: string[], accessibilityPurpose: string | null}[]} tracks */
  #setAudioTracks(tracks) {
    const descriptionIndices = tracks.flatMap(({ roles, accessibilityPurpose }, index) =>
      roles.includes("description") || accessibilityPurpose === "visually impaired" ? index : [],
    );
    const detail = { languages: tracks.map(({ language }) => language), descriptionIndices };
    if (JSON.stringify(detail) === this.#audioTracksText) return;
    this.#audioTracksText = JSON.stringify(detail);
    this.#emitEvent("audiotracks", detail);
  }

  /** @param {any} error */
  #handleError(error) {
    const detail = `Shaka Player error ${error.code ?? describeError(error)}`;
    const { Category, Code } = shaka.util.Error;
    const lacksKey = error.category === Category.DRM || error.code === Code.RESTRICTIONS_CANNOT_BE_MET;
    this.#errorState = lacksKey
      ? states.createState("unsupported", "This browser has no licence for this match. Please tell the stream's provider.", detail)
      : { ...states.STALLED_STATE, detail };
  }

  /** @param {number} now */
  #deriveState(now) {
    const { name, detail } = this.#gateway.getState();
    const interruption = this.#gateway.getInterruption();
    const hasCdn = Boolean(this.#settings.manifestUrl);
    const isAdvancing = now - this.#progressTime < PROGRESS_TIMEOUT_MS && !this.#isPaused;
    if (isAdvancing) return states.createState(name === "delivering" || !hasCdn ? "playing" : "overflow", "", detail);
    if (this.#isPaused && name !== "ended" && name !== "denied") return states.createState("paused");
    if (this.#errorState?.name === "unsupported") return this.#errorState;
    if (interruption.interruptionCause) {
      return states.explainInterruption(interruption, this.#streamName, hasCdn ? this.#monitor.getProblem() : undefined);
    }
    if (name === "failed" && !hasCdn) return states.createFailureState(detail);
    if (name === "denied") return states.createSignInState(detail);
    const state = this.#progressTime > -Infinity ? states.STALLED_STATE : states.CONNECTING_STATE;
    return { ...state, detail: this.#errorState?.detail ?? detail };
  }

  /** @type {(name: string, detail: unknown) => void} */
  #emitEvent(name, detail) {
    this.dispatchEvent(new CustomEvent(name, { detail }));
  }
}
