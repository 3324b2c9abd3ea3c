// hls.js aligns an audio playlist to the video by the dates of two different segments. Without a
// discontinuity tag, a step in the dates between them would misplace the audio by that step.

const DATE_TAG = "#EXT-X-PROGRAM-DATE-TIME:";

/** Rewrites the dates of `fogrelay play`, one for each segment, so that they follow the media time. */
export class ContinuousDates {
  /** @type {{sequence: number, originalMs: number, continuousMs: number}[]} Of the latest playlist. */
  #segments = [];

  /** @param {string} playlist All media playlists must have the same segments. */
  rewritePlaylist(playlist) {
    const [header = "", ...entries] = playlist.split(DATE_TAG);
    const firstSequence = Number(/^#EXT-X-MEDIA-SEQUENCE:(\d+)/m.exec(header)?.[1]);
    let endMs = 0;
    const segments = entries.map((entry, index) => {
      const startMs = endMs;
      endMs += 1000 * Number(/^#EXTINF:([\d.]+)/m.exec(entry)?.[1]);
      const dateLength = entry.indexOf("\n");
      const originalMs = Date.parse(entry.slice(0, dateLength));
      return { sequence: firstSequence + index, originalMs, continuousMs: startMs, lines: entry.slice(dateLength) };
    });
    if (!segments[0]) return playlist;
    let offsetMs = segments[0].originalMs;
    for (const { sequence, continuousMs } of this.#segments) {
      const segment = segments[sequence - firstSequence];
      if (segment) offsetMs = continuousMs - segment.continuousMs;
    }
    for (const segment of segments) segment.continuousMs += offsetMs;
    this.#segments = segments;
    const newEntries = segments.map(({ continuousMs, lines }) => new Date(continuousMs).toISOString() + lines);
    return [header, ...newEntries].join(DATE_TAG);
  }

  /** @param {number} continuousMs A date of a rewritten playlist. */
  getOriginalDate(continuousMs) {
    const segment = this.#segments.filter((item) => item.continuousMs <= continuousMs).at(-1) ?? this.#segments[0];
    return segment && segment.originalMs + continuousMs - segment.continuousMs;
  }
}
