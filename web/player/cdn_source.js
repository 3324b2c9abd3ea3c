// How both pages load the operator's overflow URL with hls.js.

const SIGNATURE_PATTERN = /\/signed\/\d+-[0-9a-f]{32}\//;
const FAILURE_HOLD_MS = 3000;

/** @param {string} url */
export const isSignedUrl = (url) => SIGNATURE_PATTERN.test(url);

/**
 * True if the URLs differ at most in their signatures. CdnCredentials applies the later one
 * without a restart.
 * @param {string} url
 * @param {string} otherUrl
 */
export function isSameStreamUrl(url, otherUrl) {
  return url.replace(SIGNATURE_PATTERN, "/") === otherUrl.replace(SIGNATURE_PATTERN, "/");
}

/**
 * A browser rejects the response of a CDN that allows every origin if the request had cookies, so
 * they are sent only once the CDN has refused a request.
 */
export class CdnCredentials {
  #isRequired = false;
  #getOverflowUrl;

  /** @param {() => string} getOverflowUrl Returns the latest URL. A signature expires in minutes. */
  constructor(getOverflowUrl) {
    this.#getOverflowUrl = getOverflowUrl;
  }

  /**
   * For the option `xhrSetup`.
   * @param {XMLHttpRequest} request
   * @param {string} url
   */
  prepareRequest = (request, url) => {
    const signature = SIGNATURE_PATTERN.exec(this.#getOverflowUrl())?.[0];
    if (signature) request.open("GET", url.replace(SIGNATURE_PATTERN, signature), true);
    request.withCredentials = this.#isRequired;
  };

  /**
   * Returns true if `player` loads its source again because of `error`.
   * @param {{url: string, loadSource(url: string): void}} player
   * @param {{response?: {code: number}}} error
   */
  retryAfterRefusal(player, { response }) {
    if (this.#isRequired || (response?.code !== 401 && response?.code !== 403)) return false;
    this.#isRequired = true;
    queueMicrotask(() => player.loadSource(player.url));
    return true;
  }
}

/** Changes to the next CDN after a failure. */
export class CdnSelector {
  #index = 0;
  #urlCount = 0;
  /** @type {number[]} By index. */
  #failureTimes = [];

  /**
   * Returns an empty text if there is no URL.
   * @param {string[]} urls The preferred one first.
   */
  selectUrl(urls) {
    this.#urlCount = urls.length;
    if (this.#index >= urls.length) this.#index = 0;
    return urls[this.#index] ?? "";
  }

  handleFailure() {
    const now = performance.now();
    this.#failureTimes[this.#index] = now;
    const nextIndex = (this.#index + 1) % Math.max(1, this.#urlCount);
    // A change starts a playback at once, so two failing CDNs would get requests without a pause.
    if (now - (this.#failureTimes[nextIndex] ?? -Infinity) > FAILURE_HOLD_MS) this.#index = nextIndex;
  }
}

/**
 * Returns the lower of two limits, of which 0 means none.
 * @param {number} limit
 * @param {number} otherLimit
 */
export const combineLimits = (limit, otherLimit) => Math.min(limit || otherLimit, otherLimit || limit);
