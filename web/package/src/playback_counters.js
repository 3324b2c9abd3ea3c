// The statistics that outlive a match. The module's own metrics restart with each one.

/** @import {ModuleEvent, Status} from "./messages.js" */

export class PlaybackCounters {
  #counts = { playedCount: 0, skippedCount: 0, fogBytes: 0, edgeBytes: 0, corruptCount: 0 };
  #matchCorruptCount = 0;
  #creationTime = performance.now();
  /** @type {number | null} */
  #startupMs = null;
  #expectsMedia = false;
  #stallCount = 0; // These two count the stalls that have ended.
  #stallMs = 0;
  /** @type {number | undefined} */
  #stallStartTime;

  /**
   * @param {HTMLVideoElement} video
   * @param {AbortSignal} signal Ends the measurement.
   */
  constructor(video, signal) {
    /** @type {(types: string[], listener: () => void) => void} */
    const addListener = (types, listener) =>
      types.forEach((type) => video.addEventListener(type, listener, { signal }));
    addListener(["loadeddata"], () => (this.#startupMs ??= performance.now() - this.#creationTime));
    addListener(["playing"], () => (this.#expectsMedia = true));
    addListener(["playing", "pause"], () => this.#endStall());
    addListener(["pause"], () => (this.#expectsMedia = video.error !== null));
    addListener(["waiting", "emptied"], () => {
      if (this.#expectsMedia && !video.seeking) this.#stallStartTime ??= performance.now();
    });
    signal.addEventListener("abort", () => this.#endStall());
  }

  getValues() {
    const startTime = this.#stallStartTime;
    return {
      ...this.#counts,
      startupMs: this.#startupMs,
      stallCount: this.#stallCount + (startTime === undefined ? 0 : 1),
      stallMs: this.#stallMs + (startTime === undefined ? 0 : performance.now() - startTime),
    };
  }

  /** @param {ModuleEvent} event */
  handleEvent({ name, detail }) {
    if (name === "skip") this.#counts.skippedCount++;
    if (name !== "play") return;
    this.#counts.playedCount++;
    this.#counts.fogBytes += detail.fogBytes;
    this.#counts.edgeBytes += detail.edgeBytes;
  }

  /** @param {Status} status */
  handleStatus(status) {
    const corruptCount = status.metrics.player_corrupt_chunks_total ?? 0;
    this.#counts.corruptCount += Math.max(0, corruptCount - this.#matchCorruptCount);
    this.#matchCorruptCount = corruptCount;
    if (status.interruptionCause !== "ended") return;
    this.#expectsMedia = false;
    this.#stallStartTime = undefined;
  }

  #endStall() {
    ({ stallCount: this.#stallCount, stallMs: this.#stallMs } = this.getValues());
    this.#stallStartTime = undefined;
  }
}
