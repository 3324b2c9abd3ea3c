// The CDN and its backup, with the rules of src/media/cmaf_gateway/cdn_proxy.cpp.

const FAILURE_HOLD_MS = 30000;

export class CdnHosts {
  /** @type {Map<string, number>} The time of each origin's last failure. */
  #failureTimes;

  /** @param {string[]} origins The preferred one first. */
  constructor(origins) {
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

  /** @param {string} origin */
  recordFailure(origin) {
    this.#failureTimes.set(origin, performance.now());
  }
}
