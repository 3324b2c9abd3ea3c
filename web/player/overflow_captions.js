// Passes the caption data of the overflow from hls.js to the text tracks, once for each frame.

/** @import {CaptionTracks} from "./caption_tracks.js" */

const MAX_REORDERING_SECONDS = 0.25;
const MAX_REPETITION_SECONDS = 10; // A longer step back is a seek or a new timeline.
const MAX_SKEW_SECONDS = 0.016; // Between the times of one frame in two renditions.
const CAPTION_HEADER_SIZE = 2;

export class OverflowCaptions {
  #video;
  #tracks;
  #captionSeconds = -Infinity;
  /** @type {number[]} Of the frames from #captionSeconds on that earlier parts have supplied. */
  #recentCaptionTimes = [];

  /**
   * @param {HTMLVideoElement} video
   * @param {CaptionTracks} tracks
   */
  constructor(video, tracks) {
    this.#video = video;
    this.#tracks = tracks;
  }

  /**
   * @param {{on(event: string, listener: (event: string, data: any) => void): void}} player
   * @param {any} events Hls.Events.
   */
  addListeners(player, events) {
    player.on(events.MANIFEST_LOADING, () => this.#restartCaptions());
    player.on(events.FRAG_PARSING_USERDATA, (_event, { samples }) => this.#decodeCaptions(samples));
    player.on(events.BUFFER_APPENDED, () => this.#advanceCaptions());
  }

  #restartCaptions() {
    this.#captionSeconds = -Infinity;
    this.#recentCaptionTimes = [];
    this.#tracks.clearCaptions();
  }

  /** @param {{pts: number, bytes?: Uint8Array<ArrayBuffer>}[]} samples The SEI messages of one part. */
  #decodeCaptions(samples) {
    const partTimes = [];
    for (const { pts, bytes } of samples) {
      if (pts < this.#captionSeconds - MAX_REPETITION_SECONDS) this.#restartCaptions();
      // hls.js can load a part twice, or in two renditions.
      const isRepetition = this.#recentCaptionTimes.some((time) => Math.abs(time - pts) < MAX_SKEW_SECONDS);
      if (!bytes || pts < this.#captionSeconds || isRepetition) continue;
      partTimes.push(pts);
      this.#addCaptionFrame(bytes, pts, pts - MAX_REORDERING_SECONDS);
    }
    const minTime = this.#captionSeconds - MAX_SKEW_SECONDS;
    this.#recentCaptionTimes = [...this.#recentCaptionTimes, ...partTimes].filter((time) => time > minTime);
  }

  /** hls.js reports no frame without caption data, so the buffer shows how far those have arrived. */
  #advanceCaptions() {
    const { buffered, currentTime } = this.#video;
    for (let index = 0; index < buffered.length && buffered.start(index) <= currentTime; index++) {
      const seconds = buffered.end(index) - MAX_REORDERING_SECONDS;
      if (seconds > this.#captionSeconds) this.#addCaptionFrame(new Uint8Array(), seconds, seconds);
    }
  }

  /**
   * @param {Uint8Array<ArrayBuffer>} bytes Of the SEI message.
   * @param {number} timeSeconds
   * @param {number} completeSeconds All earlier frames have arrived.
   */
  #addCaptionFrame(bytes, timeSeconds, completeSeconds) {
    this.#captionSeconds = Math.max(this.#captionSeconds, completeSeconds);
    this.#tracks.addFrame({
      type: "captionData",
      bytes: bytes.subarray(CAPTION_HEADER_SIZE),
      timeSeconds,
      nextDecodingSeconds: this.#captionSeconds,
    });
  }
}
