// Delays a join while the player catches up from the CDN. On a line below twice the stream's rate, the stream would
// starve those downloads. cmaf_gateway::SubscriptionPolicy decides when a viewer leaves the stream.

const MIN_IDLE_MS = 150; // Longer than the pause between two consecutive downloads.
const MIN_SLOW_DOWNLOAD_MS = 100;
const START_TIMEOUT_MS = 1500; // For the first segment's request, after that for a manifest.
const MAX_DELAY_MS = 30000;

export class JoinGate {
  /** The totals for the policy. They omit a download that a join overlaps, which the player needs only once. */
  traffic = { cdnBytes: 0, announcedCdnBytes: 0 };
  #isJoining = false;
  #downloadCount = 0;
  /** @type {number | undefined} The start of the first download, or the end of the last slow one. */
  #activityTime;
  /** @type {number | undefined} Set while the gate is closed. */
  #closingTime = performance.now();

  /** @param {number} announcedSize 0 for a response without a length, which arrives at the packager's pace. */
  startDownload(announcedSize) {
    const traffic = this.#isJoining ? { ...this.traffic } : this.traffic;
    const startTime = performance.now();
    const count = announcedSize > 0 ? 1 : 0;
    traffic.announcedCdnBytes += announcedSize;
    this.#downloadCount += count;
    this.#activityTime ??= startTime;
    return {
      addBytes: (/** @type {number} */ size) => (traffic.cdnBytes += size),
      endDownload: () => {
        this.#downloadCount -= count;
        if (count > 0 && performance.now() - startTime > MIN_SLOW_DOWNLOAD_MS) this.#activityTime = performance.now();
      },
    };
  }

  /**
   * Call it several times a second.
   * @param {boolean} isSuspended By the module's policy.
   * @param {boolean} isDelivering
   * @param {boolean} isPlaying
   */
  delaysJoin(isSuspended, isDelivering, isPlaying) {
    const now = performance.now();
    if (isSuspended) this.#closingTime = now;
    const idleMs = this.#downloadCount > 0 ? 0 : now - (this.#activityTime ?? -Infinity);
    const isIdle = idleMs > (isPlaying ? MIN_IDLE_MS : START_TIMEOUT_MS);
    if (!isSuspended && (isIdle || now - (this.#closingTime ?? now) > MAX_DELAY_MS)) this.#closingTime = undefined;
    this.#isJoining = this.#closingTime === undefined && !isDelivering;
    return this.#closingTime !== undefined;
  }
}
