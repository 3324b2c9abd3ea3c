// If a playlist ends a segment while hls.js 1.7.5 appends its last part but one, hls.js takes the
// segment for complete, and stalls without its last part: see journal/page-recovery.md.

const BUSY_STATES = ["FRAG_LOADING", "PARSING", "PARSED"];
const POLL_INTERVAL_MS = 5;
const MAX_DEFERRAL_MS = 1000;

/**
 * Returns a `pLoader` for hls.js that delivers each playlist between two of its own parts. The
 * video playlist must not wait for an audio part, which hls.js appends only after the video.
 * @param {any} BaseLoader Hls.DefaultConfig.loader.
 * @param {() => {inFlightFragments: Record<string, {state: string}>}} getPlayer
 * @param {(playlist: string) => string} transformPlaylist
 */
export function createPlaylistLoader(BaseLoader, getPlayer, transformPlaylist = (text) => text) {
  const isBusy = (/** @type {string} */ playlistType) => {
    const { audio, main } = getPlayer().inFlightFragments;
    return BUSY_STATES.includes((playlistType === "audioTrack" ? audio : main)?.state ?? "");
  };
  return class extends BaseLoader {
    #timer = 0;

    /**
     * @param {{type: string}} context
     * @param {unknown} config
     * @param {{onSuccess: (response: {data: string}, ...rest: unknown[]) => void}} callbacks
     */
    load(context, config, callbacks) {
      /** @type {number | undefined} */
      let deadline;
      /** @type {typeof callbacks.onSuccess} */
      const onSuccess = (response, ...rest) => {
        deadline ??= performance.now() + MAX_DEFERRAL_MS;
        if (isBusy(context.type) && performance.now() < deadline) {
          this.#timer = setTimeout(() => onSuccess(response, ...rest), POLL_INTERVAL_MS);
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
