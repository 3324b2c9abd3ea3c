// Loads the two files beside this module: the worker and the WebAssembly module.
import { fetchResource } from "./resource_loading.js";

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
 */
function startWebSocketRelay(worker) {
  try {
    const { port } = packageUrl
      ? new SharedWorker(new URL("worker.js", packageUrl), { type: "module" })
      : new SharedWorker(new URL("./worker.js", import.meta.url), { type: "module" });
    port.onmessage = () => worker.postMessage(port, [port]);
  } catch (error) {
    console.warn(`fogrelay: cannot start the WebSocket relay: ${error}`);
  }
}

/**
 * Resolves once the worker's script runs.
 * @returns {Promise<Worker>}
 */
export function startWorker() {
  // Bundlers recognize only the literal form of the second expression.
  const worker = packageUrl
    ? new Worker(new URL("worker.js", packageUrl), { type: "module" })
    : new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  return new Promise((resolve, reject) => {
    worker.onmessage = () => {
      resolve(worker);
      if ("mozPaintedFrames" in HTMLVideoElement.prototype) startWebSocketRelay(worker);
    };
    worker.onerror = (event) => {
      worker.terminate();
      reject(new Error(event.message ?? "worker.js did not load"));
    };
  });
}
