// Loads the two files beside this module: the worker and the WebAssembly module.
import { fetchResource } from "./resource_loading.js";

const RELAY_START_TIMEOUT_MS = 3000;

// Vite's development server copies this module, without those files, to node_modules/.vite/deps.
const moduleUrl = import.meta.url;
const packageUrl = moduleUrl.includes("/.vite/deps/") && new URL("../../fogrelay-player/", moduleUrl);

export async function fetchModule() {
  const url = packageUrl ? new URL("player.wasm", packageUrl) : new URL("./player.wasm", import.meta.url);
  return (await fetchResource(url, "default")).arrayBuffer();
}

/**
 * See websocket_relay.js. Until the relay answers, `worker` opens its own sockets.
 * @param {Worker} worker
 * @param {() => void} handleCompletion Called at the relay's answer, at its failure and at the timeout.
 */
function startWebSocketRelay(worker, handleCompletion) {
  try {
    const relay = packageUrl
      ? new SharedWorker(new URL("worker.js", packageUrl))
      : new SharedWorker(new URL("./worker.js", import.meta.url));
    relay.port.onmessage = () => {
      worker.postMessage(relay.port, [relay.port]);
      handleCompletion();
    };
    relay.onerror = handleCompletion;
    setTimeout(handleCompletion, RELAY_START_TIMEOUT_MS);
  } catch (error) {
    console.warn(`fogrelay: cannot start the WebSocket relay: ${error}`);
    handleCompletion();
  }
}

/**
 * Resolves once the worker's script runs and, in Firefox, the relay has answered or failed.
 * @returns {Promise<Worker>}
 */
export function startWorker() {
  // Bundlers recognize only the literal form of the second expression.
  const worker = packageUrl
    ? new Worker(new URL("worker.js", packageUrl))
    : new Worker(new URL("./worker.js", import.meta.url));
  return new Promise((resolve, reject) => {
    worker.onmessage = () => {
      const isFirefox = "mozPaintedFrames" in HTMLVideoElement.prototype;
      if (isFirefox) startWebSocketRelay(worker, () => resolve(worker));
      else resolve(worker);
    };
    worker.onerror = (event) => {
      worker.terminate();
      reject(new Error(event.message ?? "worker.js did not load"));
    };
  });
}
