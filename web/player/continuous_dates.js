// hls.js aligns an audio playlist to the video by the dates of two different segments. Without a
// discontinuity tag, a step in the dates between them would misplace the audio by that step.

const DATE_TAG = "#EXT-X-PROGRAM-DATE-TIME:";
const PART_PATTERN = /^#EXT-X-PART:DURATION=([\d.]+)/gm;

/** Rewrites the dates of `fogrelay play`, one for each segment, so that they follow the media time. */
export class ContinuousDates {
  /** @type {{sequence: number, dateMs: number}[]} These two are of the latest playlist. */
  #segments = [];
  /** @type {{dateMs: number, originTimeMs: number}[]} */
  #parts = [];

  /** @param {string} playlist All media playlists must have the same segments. */
  rewritePlaylist(playlist) {
    const [header = "", ...entries] = playlist.split(DATE_TAG);
    if (!entries[0]) return playlist;
    const firstSequence = Number(/^#EXT-X-MEDIA-SEQUENCE:(\d+)/m.exec(header)?.[1]);
    let endMs = Date.parse(entries[0].slice(0, entries[0].indexOf("\n")));
    const segments = entries.map((entry, index) => {
      const dateMs = endMs;
      endMs += 1000 * Number(/^#EXTINF:([\d.]+)/m.exec(entry)?.[1]);
      return { sequence: firstSequence + index, dateMs, lines: entry.slice(entry.indexOf("\n")) };
    });
    let offsetMs = 0;
    for (const { sequence, dateMs } of this.#segments) {
      const segment = segments[sequence - firstSequence];
      if (segment) offsetMs = dateMs - segment.dateMs;
    }
    this.#segments = segments;
    this.#parts = [];
    const originTimes = /^#ORIGIN-TIMES-MS: (.*)/m.exec(header)?.[1]?.split(" ") ?? [];
    for (const segment of segments) {
      let dateMs = (segment.dateMs += offsetMs);
      for (const [, seconds] of segment.lines.matchAll(PART_PATTERN)) {
        this.#parts.push({ dateMs, originTimeMs: Number(originTimes.shift()) });
        dateMs += 1000 * Number(seconds);
      }
    }
    const newEntries = segments.map(({ dateMs, lines }) => new Date(dateMs).toISOString() + lines);
    return [header, ...newEntries].join(DATE_TAG);
  }

  /** @param {number} dateMs A date of a rewritten playlist. */
  getOriginTime(dateMs) {
    const part = this.#parts.filter((item) => item.dateMs <= dateMs).at(-1) ?? this.#parts[0];
    return part && part.originTimeMs + dateMs - part.dateMs;
  }
}
