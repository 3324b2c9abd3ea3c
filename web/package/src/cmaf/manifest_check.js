// Notices a player that plays another manifest than the stream's.

/** @import {Source} from "../messages.js" */

// A manifest of the viewer's own can list the stream's segments, which the player has requested by then.
const MIN_DURATION_MS = 8000;
const MIN_REQUEST_COUNT = 4;

/**
 * @param {string} path
 * @param {string} pattern It has "*" for each number.
 */
function matchesPattern(path, pattern) {
  const literals = pattern.replace(/\?.*/, "").split("*");
  return new RegExp(`^${literals.map((text) => text.replace(/\W/g, "\\$&")).join("\\d+")}$`).test(path);
}

export class ManifestCheck {
  /** @type {{path: string, time: number, requestCount: number} | undefined} The first since the last match. */
  #foreignManifest;
  /** Empty unless the player plays another manifest. */
  problem = "";

  /** Call it when the player has got bytes of the stream, and when the stream changes. */
  clearEvidence() {
    this.#foreignManifest = undefined;
    this.problem = "";
  }

  /**
   * @param {string} path
   * @param {Source} source
   * @param {string} streamName
   */
  addRequest(path, { manifestPath, videos, trackId }, streamName) {
    const patterns = [manifestPath, ...videos.map(({ pattern }) => pattern)];
    if (patterns.some((pattern) => matchesPattern(path, pattern))) return this.clearEvidence();
    const now = performance.now();
    if (/\.(m3u8|mpd)$/.test(path)) this.#foreignManifest ??= { path, time: now, requestCount: 0 };
    const manifest = this.#foreignManifest;
    if (!manifest || this.problem) return;
    // Only a stream that arrives could have answered.
    if (!manifestPath || trackId === null) return void Object.assign(manifest, { time: now, requestCount: 0 });
    if (++manifest.requestCount < MIN_REQUEST_COUNT || now - manifest.time < MIN_DURATION_MS) return;
    this.problem =
      `the player plays ${manifest.path}, but the manifest of the stream "${streamName}" is ${manifestPath}; ` +
      "set the option stream to the stream that has the player's manifest";
    console.warn(`fogrelay: the video plays from the CDN, because ${this.problem}`);
  }
}
