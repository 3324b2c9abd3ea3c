// Chromium can start in an open GOP only with the packager's version for starting: see
// journal/open-gop.md.

/** @typedef {{levels: {details?: {m3u8: string}}[]}} Player */
/** @typedef {{type: string, level: number, sn: number | "initSegment"}} Fragment */

/** @param {{m3u8: string} | undefined} details Of a media playlist. */
export function hasStartVersions(details) {
  return /^#HAS-START-VERSIONS$/m.test(details?.m3u8 ?? "");
}

/**
 * Returns an `fLoader` for hls.js that requests that version of each segment or part whose predecessor it
 * has not just loaded, and of its successors up to the next independent part.
 * @param {any} BaseLoader Hls.DefaultConfig.loader.
 * @param {() => Player} getPlayer
 */
export function createOverflowSegmentLoader(BaseLoader, getPlayer) {
  let lastRequest = { level: NaN, segmentNumber: NaN, partIndex: NaN };
  let needsStartVersion = true;
  return class extends BaseLoader {
    /**
     * @param {{url: string, frag: Fragment, part?: {index: number, independent: boolean} | null}} context
     * @param {unknown[]} otherArguments
     */
    load(context, ...otherArguments) {
      const { type, level, sn: segmentNumber } = context.frag;
      if (type === "main" && segmentNumber !== "initSegment") {
        const partIndex = context.part?.index ?? 0;
        const step = level === lastRequest.level ? segmentNumber - lastRequest.segmentNumber : NaN;
        const partStep = step === 0 ? partIndex - lastRequest.partIndex : NaN;
        if ((step === 1 && partIndex === 0) || (partStep === 1 && context.part?.independent)) {
          needsStartVersion = false;
        } else if (partStep !== 0 && partStep !== 1) {
          needsStartVersion = true;
        }
        lastRequest = { level, segmentNumber, partIndex };
        if (needsStartVersion && hasStartVersions(getPlayer().levels[level]?.details)) {
          context.url = context.url.replace(/(\d)\.m4s$/, "$1.start.m4s");
        }
      }
      super.load(context, ...otherArguments);
    }
  };
}
