// Plays a CMAF stream in Shaka Player, with the interface of FogrelayPlayer. The page downloads this file only for
// such a stream.
import shaka from "shaka-player";
import { FogrelayGateway } from "../package/src/cmaf/cmaf.js";
import { PlaybackCounters } from "../package/src/playback_counters.js";
import * as states from "../package/src/player_state.js";
import { describeError, fetchResource } from "../package/src/resource_loading.js";

/** @import * as api from "../package/index.js" */
/** @typedef {{manifestUrl?: string, backupCdnUrl?: string, shaka?: object}} SiteSettings */

const UPDATE_INTERVAL_MS = 250;
const DELAY_SECONDS = 2.5;
// Without a CDN, the segments from before the join are missing.
const JOIN_DELAY_MS = 1000 * DELAY_SECONDS;
const PROGRESS_TIMEOUT_MS = 1000;
const RELOAD_TIMEOUT_MS = 6000;
const REPLAY_THRESHOLD_SECONDS = 3;
const SHAKA_SETTINGS = {
  manifest: { defaultPresentationDelay: DELAY_SECONDS, dash: { ignoreMinBufferTime: true } },
  streaming: { lowLatencyMode: true, bufferBehind: 60 },
};

/**
 * The operator's cmaf.json is optional.
 * @param {string} streamName
 * @returns {Promise<SiteSettings>}
 */
async function fetchSettings(streamName) {
  const response = await fetchResource(`cmaf.json?stream=${encodeURIComponent(streamName)}`).catch((error) => {
    if (describeError(error) !== "HTTP status 404") throw new Error(`Cannot load cmaf.json (${describeError(error)})`);
  });
  const settings = await response?.json().catch((error) => {
    throw new Error(`cmaf.json is invalid (${describeError(error)})`);
  });
  return { ...settings, ...settings?.streams?.[streamName] };
}

/**
 * Keeps the two values of `abr` that the gateway sets. Throws if Shaka Player rejects one of `settings.shaka`.
 * @param {any} engine
 * @param {SiteSettings} settings
 */
function configureEngine(engine, settings) {
  const { enabled, restrictions } = engine.getConfiguration().abr;
  engine.resetConfiguration();
  engine.configure({ ...SHAKA_SETTINGS, abr: { enabled, restrictions: { maxBandwidth: restrictions.maxBandwidth } } });
  if (!engine.configure(settings.shaka ?? {})) throw new Error("cmaf.json has an invalid setting in shaka");
}

/** @param {api.PlayerOptions} options */
export async function createPlayer(options) {
  const settings = await fetchSettings(options.stream ?? "");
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
  #counters;
  #streamName;
  #cdnManifestUrl;
  #deliveryStartTime = Infinity;
  #loadTime = -Infinity;
  #isLoading = false;
  #changeCount = 0; // A change of the stream voids the results of earlier requests.
  #progressTime = -Infinity;
  #mediaTime = 0;
  #isPaused = false;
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
  constructor({ video, ...options }, { manifestUrl, backupCdnUrl }, engine) {
    super();
    this.#video = video;
    this.#engine = engine;
    this.#streamName = options.stream;
    this.#cdnManifestUrl = manifestUrl;
    this.#gateway = new FogrelayGateway({ ...options, cdnUrl: manifestUrl ?? null, backupCdnUrl });
    this.#gateway.attachShaka(engine, shaka);
    this.#counters = new PlaybackCounters(video, new AbortController().signal);
    for (const name of ["skip", "rendition", "notice", "streams", "wrongformat"]) {
      this.#gateway.addEventListener(name, (event) => this.#emitEvent(name, Reflect.get(event, "detail")));
    }
    engine.addEventListener("error", (/** @type {CustomEvent} */ { detail }) => this.#handleError(detail));
    video.addEventListener("pause", () => (this.#isPaused = !this.#isLoading && !this.#settingsState && !video.error && !document.hidden));
    video.addEventListener("play", () => (this.#isPaused = false));
    setInterval(() => this.#updatePlayback(), UPDATE_INTERVAL_MS);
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
    const changeCount = ++this.#changeCount;
    this.#streamName = stream;
    this.#settingsState = states.CONNECTING_STATE;
    this.#errorState = undefined;
    this.#loadTime = this.#progressTime = -Infinity;
    this.#isLoading = this.#isPaused = false;
    this.#audioIndex = 0;
    this.#gateway.selectStream(stream);
    this.#emitEvent("streams", { streams: this.#gateway.getStreams() });
    this.#updatePlayback();
    try {
      const [settings] = await Promise.all([fetchSettings(stream), this.#engine.unload()]);
      if (changeCount !== this.#changeCount) return;
      configureEngine(this.#engine, settings);
      this.#gateway.selectStream(stream, { cdnUrl: settings.manifestUrl ?? null, backupCdnUrl: settings.backupCdnUrl });
      this.#cdnManifestUrl = settings.manifestUrl;
      this.#settingsState = undefined;
    } catch (error) {
      if (changeCount !== this.#changeCount) return;
      this.#settingsState = states.createFailureState(describeError(error));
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
    if (track && !track.active) this.#engine.selectAudioTrack(track);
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

  #updatePlayback() {
    const now = performance.now();
    const video = this.#video;
    if (video.currentTime !== this.#mediaTime && !video.seeking && !video.paused && !this.#isLoading && !this.#settingsState) {
      this.#progressTime = now;
      this.#errorState = undefined;
    }
    this.#mediaTime = video.currentTime;
    const isDelivering = this.#gateway.getState().name === "delivering";
    this.#deliveryStartTime = isDelivering ? Math.min(this.#deliveryStartTime, now) : Infinity;
    const hasJoined = now - this.#deliveryStartTime > JOIN_DELAY_MS;
    const url = this.#cdnManifestUrl ?? (hasJoined ? this.#gateway.getManifestUrl() : null);
    const isStopped = now - Math.max(this.#loadTime, this.#progressTime) > RELOAD_TIMEOUT_MS;
    if (this.#isPaused || document.hidden) this.#loadTime = this.#loadTime === -Infinity ? -Infinity : now;
    else if (url && isStopped && !this.#isLoading && !this.#settingsState) this.#loadManifest(url);
    this.#updateAudioTracks();
    const state = this.#settingsState ?? this.#deriveState(now - this.#progressTime < PROGRESS_TIMEOUT_MS);
    if (JSON.stringify(state) === JSON.stringify(this.#state)) return;
    this.#state = state;
    this.#emitEvent("statechange", this.getState());
  }

  /** @param {string} url */
  async #loadManifest(url) {
    const changeCount = this.#changeCount;
    this.#isLoading = true;
    try {
      await this.#engine.load(url);
      if (changeCount !== this.#changeCount) return;
      this.selectAudioTrack(this.#audioIndex);
      this.#playVideo();
    } catch (error) {
      if (changeCount !== this.#changeCount) return;
      this.#handleError(error);
    }
    this.#isLoading = false;
    this.#loadTime = performance.now();
  }

  #playVideo() {
    this.#video.play().catch((error) => (this.#isPaused ||= error.name === "NotAllowedError"));
  }

  #updateAudioTracks() {
    /** @type {{language: string, roles: string[], accessibilityPurpose: string | null}[]} */
    const tracks = this.#engine.getAudioTracks();
    const descriptionIndices = tracks.flatMap(({ roles, accessibilityPurpose }, index) =>
      roles.includes("description") || accessibilityPurpose === "visually impaired" ? index : [],
    );
    const detail = { languages: tracks.map(({ language }) => language), descriptionIndices };
    if (tracks.length === 0 || JSON.stringify(detail) === this.#audioTracksText) return;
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
      : states.createState("interrupted", "Waiting for video.", detail);
  }

  /** @param {boolean} isAdvancing */
  #deriveState(isAdvancing) {
    const { name, detail } = this.#gateway.getState();
    if (this.#isPaused) return states.createState("paused");
    if (isAdvancing) return states.createState(name === "delivering" ? "playing" : "overflow", "", detail);
    if (name === "failed") return states.createFailureState(detail);
    if (name === "delivering" || name === "connecting") return this.#errorState ?? { ...states.CONNECTING_STATE, detail };
    return states.createState(name, detail || "Waiting for video.", detail);
  }

  /** @type {(name: string, detail: unknown) => void} */
  #emitEvent(name, detail) {
    this.dispatchEvent(new CustomEvent(name, { detail }));
  }
}
