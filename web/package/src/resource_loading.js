// Loads what the player needs from the site: its module, the cluster description and tokens.

const MIN_RETRY_INTERVAL_MS = 1000;
const MAX_RETRY_INTERVAL_MS = 30000;

/** @param {number} failureCount */
export function getRetryDelay(failureCount) {
  const intervalMs = Math.min(MIN_RETRY_INTERVAL_MS * 2 ** failureCount, MAX_RETRY_INTERVAL_MS);
  return intervalMs * (0.75 + Math.random() / 2);
}

/** @param {unknown} error */
export const describeError = (error) => (error instanceof Error ? error.message : String(error));

/**
 * Revalidation ("no-cache") is not enough for a file that changes: Last-Modified has a resolution
 * of 1 s, and a rollback moves it backwards.
 * @param {string | URL} url
 * @param {RequestCache} cache
 */
export async function fetchResource(url, cache = "no-store") {
  const response = await fetch(url, { cache, signal: AbortSignal.timeout(MAX_RETRY_INTERVAL_MS) });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response;
}

/**
 * Repeats `operation` until it succeeds. Rejects only if `signal` is aborted.
 * @template Result
 * @param {() => Promise<Result>} operation
 * @param {(cause: string) => void} reportFailure
 * @param {AbortSignal} signal
 * @param {EventTarget} retryTrigger Its event "retry" ends the delay before the next attempt.
 */
export async function retryOperation(operation, reportFailure, signal, retryTrigger) {
  for (let failureCount = 0; ; failureCount++) {
    signal.throwIfAborted();
    try {
      return await operation();
    } catch (error) {
      reportFailure(describeError(error));
    }
    await new Promise((resolve) => {
      setTimeout(resolve, getRetryDelay(failureCount));
      retryTrigger.addEventListener("retry", resolve, { once: true });
    });
  }
}
