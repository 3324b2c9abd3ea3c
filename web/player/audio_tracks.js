/**
 * @typedef {object} AudioTracks
 * @property {string[]} languages An ISO 639 code, or an empty text, for each track.
 * @property {number[]} descriptionIndices The tracks with audio description.
 */

const DESCRIPTION_CHARACTERISTIC = "public.accessibility.describes-video";

/**
 * Returns undefined if the playlist lists no audio track.
 * @param {{lang?: string, characteristics?: string}[]} tracks From hls.js.
 * @returns {AudioTracks | undefined}
 */
export function describeHlsAudio(tracks) {
  if (tracks.length === 0) return undefined;
  return {
    languages: tracks.map(({ lang }) => lang ?? ""),
    descriptionIndices: tracks.flatMap(({ characteristics }, index) =>
      characteristics?.includes(DESCRIPTION_CHARACTERISTIC) ? index : [],
    ),
  };
}
