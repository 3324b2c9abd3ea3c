// Imports a module on demand, also after a failed attempt.
import { describeError } from "./resource_loading.js";

/**
 * A browser may never repeat a failed import, so each further attempt needs another URL. A bundler chooses
 * the first one, and only the error message reveals it.
 * @template Module
 * @param {() => Promise<Module>} importModule
 * @returns {() => Promise<Module>}
 */
export function createImporter(importModule) {
  /** @type {URL | undefined} */
  let retryUrl;
  return async () => {
    try {
      return await (retryUrl ? import(/* @vite-ignore */ /* webpackIgnore: true */ retryUrl.href) : importModule());
    } catch (error) {
      const failedUrl = /dynamically imported module: (https?:\S+)/.exec(describeError(error))?.[1];
      if (failedUrl) {
        retryUrl = new URL(failedUrl);
        retryUrl.searchParams.set("attempt", String(Number(retryUrl.searchParams.get("attempt")) + 1));
      }
      throw error;
    }
  };
}
