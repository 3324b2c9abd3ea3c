// Keeps the segments of open GOPs. Chromium can decode one only if it is the first of a MediaSource.

/** @import {Segment} from "./messages.js" */

export class OpenGopHistory {
  /** @type {{startSeconds: number, initialization: Segment, segments: Segment[]}[]} */
  #gops = [];
  /** @type {Segment | undefined} */
  #initialization;

  get startSeconds() {
    return this.#gops[0]?.startSeconds ?? Infinity;
  }

  /**
   * @param {Segment} segment
   * @param {number} maxAgeSeconds
   */
  addSegment(segment, maxAgeSeconds) {
    if (segment.mimeType) this.#initialization = segment;
    const initialization = this.#initialization;
    if (initialization && segment.openGopSeconds !== null) {
      this.#gops.push({ startSeconds: segment.openGopSeconds, initialization, segments: [] });
    }
    this.#gops.at(-1)?.segments.push(segment);
    while (this.startSeconds < segment.timeSeconds - maxAgeSeconds) this.#gops.shift();
  }

  /**
   * Returns what a new MediaSource needs to play from `seconds` on, or nothing before `startSeconds`.
   * @param {number} seconds
   */
  listSegments(seconds) {
    const index = this.#gops.findLastIndex((gop) => gop.startSeconds <= seconds);
    const firstGop = this.#gops[index];
    if (!firstGop) return [];
    return [
      firstGop.initialization,
      ...firstGop.segments.map(selectStartBytes),
      ...this.#gops.slice(index + 1).flatMap((gop) => gop.segments),
    ];
  }
}

/** @param {Segment} segment */
function selectStartBytes(segment) {
  const bytes = segment.bytes.subarray(segment.startBytesOffset);
  return bytes.length > 0 ? { ...segment, bytes, startBytesOffset: bytes.length } : segment;
}
