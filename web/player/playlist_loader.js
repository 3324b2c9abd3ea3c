// If a playlist ends a segment while hls.js 1.7.5 appends its last part but one, hls.js takes the
// segment for complete, and stalls without its last part: see journal/page-recovery.md.

/** @import {OverflowMonitor} from "./overflow_monitor.js" */

const BUSY_STATES = ["FRAG_LOADING", "PARSING", "PARSED"];
const POLL_INTERVAL_MS = 5;
const MAX_DEFERRAL_MS = 1000;
const REFUSAL_ERROR = { code: 503, text: "the playlist is outdated" }; // hls.js retries after 503.

/**
 * Returns a `pLoader` for hls.js that delivers each playlist between two of its own parts. The
 * video playlist must not wait for an audio part, which hls.js appends only after the video.
 * @param {any} BaseLoader Hls.DefaultConfig.loader.
 * @param {() => {inFlightFragments: Record<string, {state: string}>}} getPlayer
 * @param {(playlist: string) => string} transformPlaylist
 * @param {OverflowMonitor} [monitor] A playlist that it refuses is a failed request.
 */
export function createPlaylistLoader(BaseLoader, getPlayer, transformPlaylist = (text) => text, monitor) {
  const isBusy = (/** @type {string} */ playlistType) => {
    const { audio, main } = getPlayer().inFlightFragments;
    return BUSY_STATES.includes((playlistType === "audioTrack" ? audio : main)?.state ?? "");
  };
  return class extends BaseLoader {
    #timer = 0;

    /**
     * @param {{type: string, url: string}} context
     * @param {unknown} config
     * @param {{onSuccess: (response: {data: string}, ...rest: unknown[]) => void, onError: Function}} callbacks
     */
    load(context, config, callbacks) {
      /** @type {number | undefined} */
      let deadline;
      /** @type {typeof callbacks.onSuccess} */
      const onSuccess = (response, ...rest) => {
        deadline ??= performance.now() + MAX_DEFERRAL_MS;
        if (isBusy(context.type) && performance.now() < deadline) {
          this.#timer = setTimeout(() => onSuccess(response, ...rest), POLL_INTERVAL_MS);
        } else if (monitor && !monitor.acceptPosition(response.data, context.url)) {
          callbacks.onError(REFUSAL_ERROR, context, null, this.stats);
        } else {
          callbacks.onSuccess({ ...response, data: transformPlaylist(response.data) }, ...rest);
        }
      };
      super.load(context, config, { ...callbacks, onSuccess });
    }

    abort() {
      clearTimeout(this.#timer);
      super.abort();
    }

    destroy() {
      clearTimeout(this.#timer);
      super.destroy();
    }
  };
}
