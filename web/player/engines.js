// The libraries that feed the video element. Each start function returns a stop function.
/* global Hls, mpegts */

/**
 * Called when the engine must be restarted.
 * @typedef {(error?: string, isMediaError?: boolean) => void} EndHandler
 * @typedef {{fatal: boolean, type: string, details: string, mimeType?: string}} HlsError
 */

/**
 * @param {HTMLVideoElement} video
 * @param {EndHandler} handleEnd
 * @returns {() => void}
 */
export function startMpegTs(video, handleEnd) {
  if (!mpegts.isSupported()) {
    return startHls(video, handleEnd);
  }
  mpegts.LoggingControl.enableAll = false;
  const player = mpegts.createPlayer(
    { type: "mpegts", isLive: true, url: new URL("stream.ts?end_at_gap", location.href).href },
    {
      enableStashBuffer: false,
      lazyLoad: false,
      autoCleanupSourceBuffer: true,
      autoCleanupMaxBackwardDuration: 40,
      autoCleanupMinBackwardDuration: 30,
      // A small excess of buffered video is played faster, and a large one is skipped.
      liveSync: true,
      liveSyncMaxLatency: 0.65,
      liveSyncTargetLatency: 0.5,
      liveSyncPlaybackRate: 1.1,
      liveBufferLatencyChasing: true,
      liveBufferLatencyMaxLatency: 0.9,
      liveBufferLatencyMinRemain: 0.45,
    },
  );
  /** @type {(type: string, detail: string) => void} */
  const handleError = (type, detail) => handleEnd(detail, type === mpegts.ErrorTypes.MEDIA_ERROR);
  player.on(mpegts.Events.ERROR, handleError);
  player.on(mpegts.Events.LOADING_COMPLETE, () => handleEnd());
  player.attachMediaElement(video);
  player.load();
  return () => player.destroy();
}

/** Requests the first segment in the version that Chromium can decode if the GOP is open. */
function createSegmentLoader() {
  let firstSegmentNumber = Infinity;
  return class extends Hls.DefaultConfig.loader {
    /**
     * @param {{url: string, frag: {sn: number | "initSegment"}}} context
     * @param {unknown[]} otherArguments
     */
    load(context, ...otherArguments) {
      if (context.frag.sn !== "initSegment" && context.frag.sn <= firstSegmentNumber) {
        firstSegmentNumber = context.frag.sn;
        context.url += "?start";
      }
      super.load(context, ...otherArguments);
    }
  };
}

/**
 * @param {HTMLVideoElement} video
 * @param {EndHandler} handleEnd
 * @returns {() => void}
 */
export function startHls(video, handleEnd) {
  if (!Hls.isSupported()) {
    video.src = "stream.m3u8"; // Safari on iPhone plays HLS itself.
    return () => video.removeAttribute("src");
  }
  const player = new Hls({
    fLoader: createSegmentLoader(),
    lowLatencyMode: true,
    maxLiveSyncPlaybackRate: 1.2,
    liveSyncOnStallIncrease: 0,
    backBufferLength: 30,
  });
  /** @type {(event: string, data: HlsError) => void} */
  const handleError = (_event, data) => {
    const isCodecError = data.details === Hls.ErrorDetails.BUFFER_ADD_CODEC_ERROR;
    if (data.fatal) {
      const error = isCodecError ? `it has no decoder for ${data.mimeType}` : data.details;
      handleEnd(error, data.type === Hls.ErrorTypes.MEDIA_ERROR);
    }
  };
  player.on(Hls.Events.ERROR, handleError);
  player.loadSource("stream.m3u8");
  player.attachMedia(video);
  return () => player.destroy();
}
