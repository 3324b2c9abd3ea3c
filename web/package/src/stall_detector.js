// Detects a decoder that makes no progress while media arrives.

const STALL_TIMEOUT_SECONDS = 3;
// The rest of a longer interval is an outage, in which the decoder had no input.
const MAX_ARRIVAL_INTERVAL_SECONDS = 0.5;

export class StallDetector {
  /** @type {{startSeconds: number, arrivalSeconds: number, elapsedSeconds: number} | undefined} */
  #stall;

  /** Call it when playback advances. */
  resetDuration() {
    this.#stall = undefined;
  }

  /**
   * Returns true once STALL_TIMEOUT_SECONDS of media have arrived, and have taken that long. The burst
   * after an outage has given the decoder no time yet.
   * @param {number} mediaSeconds The segment's decoding time.
   * @param {number} arrivalSeconds
   */
  addSegment(mediaSeconds, arrivalSeconds) {
    const stall = (this.#stall ??= { startSeconds: mediaSeconds, arrivalSeconds, elapsedSeconds: 0 });
    stall.elapsedSeconds += Math.min(arrivalSeconds - stall.arrivalSeconds, MAX_ARRIVAL_INTERVAL_SECONDS);
    stall.arrivalSeconds = arrivalSeconds;
    return Math.min(mediaSeconds - stall.startSeconds, stall.elapsedSeconds) >= STALL_TIMEOUT_SECONDS;
  }
}
