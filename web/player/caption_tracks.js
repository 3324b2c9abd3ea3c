// Decodes CEA-608 captions into text tracks of the video element.
import { CaptionFilter } from "./caption_filter.js";
import { REPLAY_SECONDS } from "./live_position.js";

/** @import {CaptionData} from "../package/src/messages.js" */

const MAX_QUEUED_COUNT = 64;
const MAX_CUE_GAP_SECONDS = 0.1;
const ERASURE_TIMEOUT_SECONDS = 16; // Without caption data in a field.
const VALID_FLAG = 0x04;

/**
 * A track cannot be removed, so an earlier player may have left one.
 * @param {HTMLVideoElement} video
 * @param {string} name
 */
export function getCaptionTrack(video, name) {
  return [...video.textTracks].find(({ label }) => label === name) ?? video.addTextTrack("captions", name);
}

/** Receives the parser's cues for one channel, and creates its track with the first text. */
class CaptionChannel {
  #video;
  #name;
  /** @type {TextTrack | undefined} */
  #track;
  /** @type {VTTCue[]} A disabled track does not list its own. */
  #cues = [];

  /**
   * @param {HTMLVideoElement} video
   * @param {string} name
   */
  constructor(video, name) {
    this.#video = video;
    this.#name = name;
  }

  /** @type {(startSeconds: number | null, endSeconds: number, screen: {getDisplayText(): string}) => void} */
  newCue(startSeconds, endSeconds, screen) {
    const text = screen.getDisplayText().replaceAll("&", "&amp;").replaceAll("<", "&lt;");
    if (!text || startSeconds === null) return;
    const lastCue = this.#cues.at(-1);
    if (lastCue?.text === text && startSeconds - lastCue.endTime < MAX_CUE_GAP_SECONDS) {
      lastCue.endTime = endSeconds;
      return;
    }
    this.#track ??= getCaptionTrack(this.#video, this.#name);
    const cue = new VTTCue(startSeconds, endSeconds, text);
    this.#cues.push(cue);
    this.#track.addCue(cue);
    this.removeCues(startSeconds - REPLAY_SECONDS);
  }

  /** @param {number} endSeconds Later cues stay. */
  removeCues(endSeconds) {
    const expiredCount = this.#cues.findLastIndex((cue) => cue.endTime < endSeconds) + 1;
    for (const cue of this.#cues.splice(0, expiredCount)) cue.track?.removeCue(cue);
  }
}

export class CaptionTracks {
  #channels;
  #parserClass;
  /** @type {any[]} */
  #fieldParsers = [];
  /** @type {CaptionFilter[]} */
  #fieldFilters = [];
  #fieldErasureSeconds = [Infinity, Infinity];
  /** @type {CaptionData[]} In presentation order, which is that of the captions. */
  #queue = [];

  /**
   * @param {HTMLVideoElement} video
   * @param {any} parserClass Cta608Parser, which each page imports from another path.
   */
  constructor(video, parserClass) {
    this.#parserClass = parserClass;
    this.#channels = ["CC1", "CC2", "CC3", "CC4"].map((name) => new CaptionChannel(video, name));
    this.clearCaptions();
  }

  /** @param {CaptionData} data A caption lasts only until the last frame, which needs no bytes. */
  addFrame(data) {
    if (data.isDiscontinuity) this.#resetDecoders();
    const queue = this.#queue;
    queue.push(data);
    queue.sort((first, second) => first.timeSeconds - second.timeSeconds);
    const dueCount = queue.findLastIndex((frame) => frame.timeSeconds <= data.nextDecodingSeconds) + 1;
    for (const frame of queue.splice(0, Math.max(dueCount, queue.length - MAX_QUEUED_COUNT))) {
      this.#decodeFrame(frame);
    }
  }

  /** Call it when the video's timeline ends. The tracks and the viewer's choice stay. */
  clearCaptions() {
    for (const channel of this.#channels) channel.removeCues(Infinity);
    this.#resetDecoders();
  }

  #resetDecoders() {
    this.#fieldFilters = [new CaptionFilter(), new CaptionFilter()];
    this.#queue = [];
    this.#fieldParsers = [1, 3].map(
      (number) => new this.#parserClass(number, ...this.#channels.slice(number - 1)),
    );
  }

  /** @param {CaptionData} frame */
  #decodeFrame({ bytes, timeSeconds }) {
    for (let offset = 0; offset + 3 <= bytes.length; offset += 3) {
      const [flags = 0, first = 0, second = 0] = bytes.subarray(offset, offset + 3);
      const fieldIndex = flags & 0x03;
      if (flags & VALID_FLAG && this.#fieldFilters[fieldIndex]?.acceptPair(first & 0x7f, second & 0x7f)) {
        this.#fieldParsers[fieldIndex].addData(timeSeconds, [first, second]);
        if ((first | second) & 0x7f) this.#fieldErasureSeconds[fieldIndex] = timeSeconds + ERASURE_TIMEOUT_SECONDS;
      }
    }
    // Otherwise the parser reports a caption only when it disappears.
    for (const parser of this.#fieldParsers) parser.cueSplitAtTime(timeSeconds);
    this.#eraseExpiredCaptions(timeSeconds);
  }

  /** @param {number} timeSeconds */
  #eraseExpiredCaptions(timeSeconds) {
    for (const [fieldIndex, erasureSeconds] of this.#fieldErasureSeconds.entries()) {
      if (timeSeconds < erasureSeconds) continue;
      this.#fieldErasureSeconds[fieldIndex] = Infinity;
      const parser = this.#fieldParsers[fieldIndex];
      parser.addData(timeSeconds, []); // Sets the time of the erasure.
      for (const channel of parser.channels) channel?.ccEDM();
    }
  }
}
