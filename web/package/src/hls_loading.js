// Downloads hls.js, which only a waiting viewer needs.
import { describeError } from "./resource_loading.js";

/** @type {URL | undefined} */
let retryUrl;

/**
 * Firefox never repeats a failed import, so each further attempt needs another URL. A bundler chooses
 * the first one, and only the error message reveals it.
 * @returns {Promise<any>} The class Hls.
 */
export async function importHls() {
  try {
    const module = retryUrl
      ? await import(/* @vite-ignore */ /* webpackIgnore: true */ retryUrl.href)
      : await import("hls.js");
    return module.default;
  } catch (error) {
    const failedUrl = /dynamically imported module: (https?:\S+)/.exec(describeError(error))?.[1];
    if (failedUrl) {
      retryUrl = new URL(failedUrl);
      retryUrl.searchParams.set("attempt", String(Number(retryUrl.searchParams.get("attempt")) + 1));
    }
    throw error;
  }
}
