// The CDN and its backup, with the rules of src/media/cmaf_gateway/cdn_proxy.cpp.

const FAILURE_HOLD_MS = 30000;
// A CDN may hold a request until its part exists.
const MIN_FAILOVER_TIMEOUT_MS = 1000;
const MAX_FAILOVER_TIMEOUT_MS = 4000;
const UNDERRUN_MARGIN_MS = 800; // For the backup's answer, and for the decoder.

export class CdnHosts {
  /** @type {Map<string, number>} The time of each origin's last failure. */
  #failureTimes;
  #getBufferSeconds;

  /**
   * @param {string[]} origins The preferred one first.
   * @param {() => number | null} getBufferSeconds Null unless the player consumes its buffer.
   */
  constructor(origins, getBufferSeconds) {
    this.#getBufferSeconds = getBufferSeconds;
    this.#failureTimes = new Map(origins.map((origin) => [origin, -Infinity]));
  }

  /** @param {string} origin */
  hasOrigin(origin) {
    return this.#failureTimes.has(origin);
  }

  /** The backup goes first while the other origin has the more recent failure. */
  listOrigins() {
    const minTime = performance.now() - FAILURE_HOLD_MS;
    return [...this.#failureTimes]
      .sort(([, left], [, right]) => Math.max(left, minTime) - Math.max(right, minTime))
      .map(([origin]) => origin);
  }

  /** For how long an origin may be silent, if another one can replace it. */
  getFailoverTimeoutMs() {
    const marginMs = 1000 * (this.#getBufferSeconds() ?? Infinity) - UNDERRUN_MARGIN_MS;
    return Math.min(Math.max(marginMs, MIN_FAILOVER_TIMEOUT_MS), MAX_FAILOVER_TIMEOUT_MS);
  }

  /** @param {string} origin */
  recordFailure(origin) {
    this.#failureTimes.set(origin, performance.now());
  }
}
