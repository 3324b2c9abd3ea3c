// Lets a television's remote control, which has only the arrows and Enter, reach every control.
import { getElement } from "../player/status_view.js";

const IDLE_TIMEOUT_MS = 5000;
/** @type {Record<string, number>} */
const STEPS = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1 };

/** The visible and enabled controls, in document order. */
function listControls() {
  const controls = /** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll("button, select, summary"));
  return [...controls].filter(
    (control) =>
      control.offsetParent !== null &&
      !control.hasAttribute("disabled") &&
      (document.fullscreenElement ?? document).contains(control),
  );
}

/** @param {number} step */
function moveFocus(step) {
  const controls = listControls();
  const index = controls.findIndex((control) => control === document.activeElement);
  const target = index < 0 ? getElement("pause") : controls[(index + step + controls.length) % controls.length];
  target?.focus();
}

/** @param {HTMLVideoElement} video */
function connectButtons(video) {
  const updateLabels = () => {
    getElement("pause").textContent = video.paused ? "Play" : "Pause";
    getElement("full-screen").textContent = document.fullscreenElement ? "Leave full screen" : "Full screen";
  };
  getElement("pause").onclick = () => (video.paused ? video.play().catch(console.warn) : video.pause());
  // The toolbar must stay reachable, so the video alone is not enough.
  getElement("full-screen").onclick = () =>
    document.fullscreenElement ? document.exitFullscreen() : video.parentElement?.requestFullscreen();
  getElement("full-screen").hidden = !document.fullscreenEnabled;
  for (const type of ["play", "pause", "emptied"]) video.addEventListener(type, updateLabels);
  document.addEventListener("fullscreenchange", updateLabels);
  updateLabels();
}

/** @param {HTMLVideoElement} video */
export function connectRemoteControl(video) {
  const { classList } = document.documentElement;
  let idleTimer = 0;
  connectButtons(video);
  document.addEventListener("keydown", (event) => {
    classList.remove("is-idle");
    clearTimeout(idleTimer);
    idleTimer = window.setTimeout(() => classList.add("is-idle"), IDLE_TIMEOUT_MS);
    const step = STEPS[event.key];
    // A keyboard user who has focused the video seeks with the arrows.
    if (!step || event.altKey || event.ctrlKey || event.metaKey || event.target === video) return;
    event.preventDefault(); // A closed menu would change its value.
    classList.add("has-remote");
    moveFocus(getComputedStyle(getElement("toolbar")).flexDirection === "row-reverse" ? -step : step);
  });
  // A control that becomes hidden or disabled loses the focus.
  new MutationObserver(() => {
    const { activeElement } = document;
    const hasFocus = activeElement === video || activeElement instanceof HTMLOptionElement || listControls().some((control) => control === activeElement);
    if (classList.contains("has-remote") && !hasFocus) getElement("pause").focus();
  }).observe(document.body, { subtree: true, attributeFilter: ["hidden", "disabled"] });
}
