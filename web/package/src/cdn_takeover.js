// Changes to the public CDN playlist as soon as the CDN answers and no edge does. The module reports an outage
// only after 3 s, because it cannot tell one from a fault of the viewer's own line.
import { importHls } from "./hls_loading.js";

/** @import {Status} from "./messages.js" */

const MIN_SILENCE_MS = 400; // A track has a chunk every 200 ms.
const JOIN_TIMEOUT_MS = 700; // For the first answer of an edge.
const PROBE_TIMEOUT_MS = 2000;

export class CdnTakeover {
  /** @type {number | undefined} Of the latest chunk, or else of the first status. */
  #chunkTime;
  #hasEdgeAnswered = false;
  #probeTime = -Infinity;
  #hasCdnAnswered = false;
  #isActive = false;

  /** Call it for each played or held chunk. */
  handleChunk() {
    this.#chunkTime = performance.now();
    this.#probeTime = -Infinity;
    this.#isActive = this.#hasCdnAnswered = false;
  }

  /**
   * Returns `status`, or during a takeover that of an outage.
   * @param {Status} status
   * @returns {Status}
   */
  reviseStatus(status) {
    const { interruption, interruptionCause: cause, cdnPlaylistUrls: urls, overflowUrls } = status;
    this.#hasEdgeAnswered ||= status.streams.length > 0;
    if (cause && cause !== "unreachable") {
      this.#hasEdgeAnswered = true;
      this.#isActive = this.#hasCdnAnswered = false;
      return status;
    }
    const silenceMs = performance.now() - (this.#chunkTime ??= performance.now());
    const areEdgesSilent = status.metrics.player_edges_silent || !this.#hasEdgeAnswered;
    if (!areEdgesSilent || silenceMs < MIN_SILENCE_MS) this.#hasCdnAnswered = false;
    else if (!this.#isActive && overflowUrls === null) this.#probeCdn(urls);
    this.#isActive ||= this.#hasCdnAnswered && silenceMs >= (this.#hasEdgeAnswered ? status.cdnDelayMs : JOIN_TIMEOUT_MS);
    if (!this.#isActive) return status;
    return {
      ...status,
      interruption: interruption || "No edge answers",
      interruptionCause: "unreachable",
      overflowUrls: [...new Set([...urls, ...(overflowUrls ?? [])])],
    };
  }

  /** @param {string[]} urls */
  #probeCdn(urls) {
    if (urls.length === 0 || performance.now() - this.#probeTime < PROBE_TIMEOUT_MS) return;
    const probeTime = (this.#probeTime = performance.now());
    importHls().catch(() => {}); // The playback repeats it.
    for (const url of urls) {
      fetch(url, { cache: "no-store", signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) }).then(
        ({ status }) => (this.#hasCdnAnswered ||= status < 500 && probeTime === this.#probeTime),
        () => {},
      );
    }
  }
}
