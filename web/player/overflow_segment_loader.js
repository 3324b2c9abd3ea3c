// Chromium can start in an open GOP only with the packager's version for starting: see
// journal/open-gop.md.

/** @typedef {{levels: {details?: {m3u8: string}}[]}} Player */

/** @param {{m3u8: string} | undefined} details Of a media playlist. */
export function hasStartVersions(details) {
  return /^#HAS-START-VERSIONS$/m.test(details?.m3u8 ?? "");
}

/**
 * Returns an `fLoader` for hls.js that requests that version of each segment whose predecessor it
 * has not just loaded.
 * @param {any} BaseLoader Hls.DefaultConfig.loader.
 * @param {() => Player} getPlayer
 */
export function createOverflowSegmentLoader(BaseLoader, getPlayer) {
  let lastSegment = { level: NaN, segmentNumber: NaN };
  let startSegmentNumber = NaN;
  return class extends BaseLoader {
    /**
     * @param {{url: string, frag: {type: string, level: number, sn: number | "initSegment"}}} context
     * @param {unknown[]} otherArguments
     */
    load(context, ...otherArguments) {
      const { type, level, sn: segmentNumber } = context.frag;
      if (type === "main" && segmentNumber !== "initSegment") {
        const step = segmentNumber - lastSegment.segmentNumber;
        if (level !== lastSegment.level || (step !== 0 && step !== 1)) startSegmentNumber = segmentNumber;
        lastSegment = { level, segmentNumber };
        if (segmentNumber === startSegmentNumber && hasStartVersions(getPlayer().levels[level]?.details)) {
          context.url = context.url.replace(/(\d)\.m4s$/, "$1.start.m4s");
        }
      }
      super.load(context, ...otherArguments);
    }
  };
}
