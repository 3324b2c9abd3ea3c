// Decides when to ask the application for a viewer token.
import { describeError, getRetryDelay } from "./resource_loading.js";

const MAX_TOKEN_LENGTH = 4096;
const TOKEN_PATTERN = /^[\w=-]+\.[\w=-]+\.[\w=-]*$/;
const LIFETIME_FRACTION = 0.75;
const MIN_RENEWAL_INTERVAL_MS = 15000; // Also limits the rate if this device's clock is wrong.

/** @param {string} text */
export const isToken = (text) => text.trim().length <= MAX_TOKEN_LENGTH && TOKEN_PATTERN.test(text.trim());

/** Returns milliseconds since the Unix epoch, or Infinity. */
function readExpiryTime(/** @type {string} */ token) {
  try {
    const payload = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    return 1000 * JSON.parse(atob(payload)).exp || Infinity;
  } catch {
    return Infinity; // An edge names the cause.
  }
}

export class TokenRenewal {
  #getToken;
  #renewalTime = Infinity;
  #retryTime = 0;
  #attemptCount = 0;

  /** @param {() => string | Promise<string>} getToken */
  constructor(getToken) {
    this.#getToken = getToken;
  }

  async requestToken() {
    const token = await this.#getToken.call(undefined);
    if (typeof token !== "string" || !token.trim()) throw new Error("getToken returned no text");
    // An expired login session often answers with a sign-in form, which must not replace the token.
    if (!isToken(token)) {
      throw new Error(`getToken returned no JSON Web Token of at most ${MAX_TOKEN_LENGTH} characters`);
    }
    const lifetimeMs = readExpiryTime(token) - Date.now();
    this.#renewalTime = Date.now() + Math.max(LIFETIME_FRACTION * lifetimeMs, MIN_RENEWAL_INTERVAL_MS);
    return token.trim();
  }

  /** The next call of renewToken requests a token. */
  expireToken() {
    this.#renewalTime = this.#retryTime = 0;
  }

  /**
   * Call it several times a second. Returns a token if one was due.
   * @param {boolean} isDenied
   */
  async renewToken(isDenied) {
    if (!isDenied && Date.now() < this.#renewalTime) {
      this.#attemptCount = 0;
    } else if (performance.now() >= this.#retryTime) {
      this.#retryTime = performance.now() + getRetryDelay(this.#attemptCount++);
      try {
        return await this.requestToken();
      } catch (error) {
        console.warn(`fogrelay: the previous token stays in use: ${describeError(error)}`);
      }
    }
    return undefined;
  }
}
