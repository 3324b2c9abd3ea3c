// What the player uses, and Chromium 69 lacks. The bundler translates only syntax. A newer engine keeps its own
// implementations.
import "core-js/modules/es.array.at.js";
import "core-js/modules/es.array.find-last.js";
import "core-js/modules/es.array.find-last-index.js";
import "core-js/modules/es.array.flat-map.js"; // For the sets with Chromium 68.
import "core-js/modules/es.global-this.js";
import "core-js/modules/es.object.from-entries.js";
import "core-js/modules/es.string.match-all.js";
import "core-js/modules/es.string.replace-all.js";
import "core-js/modules/web.queue-microtask.js";

// Server-side rendering imports the package in Node.js, so each of these tolerates a missing DOM.
AbortSignal.timeout ??= (delayMs) => {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), delayMs);
  return controller.signal;
};

AbortSignal.prototype.throwIfAborted ??= /** @this {AbortSignal} */ function () {
  if (this.aborted) throw new DOMException("The operation was aborted", "AbortError");
};

if (globalThis.Element) {
  Element.prototype.replaceChildren ??= /** @this {Element} */ function (...children) {
    this.textContent = "";
    this.append(...children);
  };
}

function supportsListenerSignal() {
  let isRead = false;
  const options = Object.defineProperty({}, "signal", { get: () => void (isRead = true) });
  new EventTarget().addEventListener("test", () => {}, options);
  return isRead;
}

if (!supportsListenerSignal()) {
  const { addEventListener } = EventTarget.prototype;
  /** @type {(type: string, listener: EventListener, options?: AddEventListenerOptions | boolean) => void} */
  EventTarget.prototype.addEventListener = function (type, listener, options) {
    const target = this ?? globalThis;
    const signal = typeof options === "object" ? options?.signal : undefined;
    if (signal?.aborted) return;
    if (signal) addEventListener.call(signal, "abort", () => target.removeEventListener(type, listener, options));
    addEventListener.call(target, type, listener, options);
  };
}
