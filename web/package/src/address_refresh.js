// A page cannot resolve host names, so it reloads the cluster description to learn new addresses.
import { describeError, fetchResource, getRetryDelay } from "./resource_loading.js";

/** @import {Status} from "./messages.js" */

const BACKOFF_RESET_MS = 30000;

export class AddressRefresh {
  #clusterUrl;
  #retryTime = 0;
  #attemptCount = 0;

  /** @param {string | URL} clusterUrl */
  constructor(clusterUrl) {
    this.#clusterUrl = clusterUrl;
  }

  async fetchDescription() {
    return (await fetchResource(this.#clusterUrl)).text();
  }

  /**
   * Returns the cluster description if a request was due.
   * @param {Status} status
   */
  async refreshDescription(status) {
    const mayBeOutdated = status.hasUnknownHost || status.areServersUnreachable;
    if (!mayBeOutdated || performance.now() < this.#retryTime) return undefined;
    if (performance.now() - this.#retryTime > BACKOFF_RESET_MS) this.#attemptCount = 0;
    this.#retryTime = performance.now() + getRetryDelay(this.#attemptCount++);
    return this.fetchDescription().catch((error) => {
      console.warn(`fogrelay: the previous addresses stay in use: ${describeError(error)}`);
    });
  }
}
