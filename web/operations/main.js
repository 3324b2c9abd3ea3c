// The operations page: polls the dashboard, and shows the video and the demo's buttons.
import { fetchCluster, startDemoEvent } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { showServers } from "./servers.js";
import { showHeadline, showSummary } from "./summary.js";

const POLL_INTERVAL_MS = 1000;

/** @type {Map<string, {button: HTMLButtonElement, detail: HTMLElement}>} */
const demoButtons = new Map();

/** @param {unknown} error */
function showError(error) {
  document.body.classList.add("stale");
  showHeadline("critical", `No contact with the dashboard: ${String(error)}`);
}

/** @param {string} videoUrl */
function showVideo(videoUrl) {
  const container = getElement("video");
  if (videoUrl === "" || container.querySelector("iframe") !== null) return;
  const url = new URL(videoUrl);
  url.searchParams.set("embed", "");
  const frame = createElement("iframe", "");
  frame.title = "The live stream, as a viewer receives it";
  frame.allow = "autoplay; fullscreen";
  frame.src = url.href;
  container.replaceChildren(frame);
}

/** @param {import("./api.js").DemoEvent} event */
function showDemoEvent(event) {
  let elements = demoButtons.get(event.name);
  if (elements === undefined) {
    const detail = createElement("span", "");
    const button = createElement("button", "", createElement("strong", "", event.title), detail);
    button.id = `demo-${event.name}`;
    button.addEventListener("click", () => {
      startDemoEvent(event.name).then(refreshPage, showError);
    });
    elements = { button, detail };
    demoButtons.set(event.name, elements);
    getElement("demo").append(button);
    getElement("demo").hidden = false;
  }
  elements.button.disabled = event.remaining_s > 0;
  elements.detail.textContent =
    event.description + (event.remaining_s > 0 ? ` · ${event.remaining_s} s left` : "");
}

async function refreshPage() {
  try {
    const cluster = await fetchCluster();
    document.body.classList.remove("stale");
    showVideo(cluster.video_url);
    showSummary(cluster);
    showServers(cluster);
    cluster.demo_events.forEach(showDemoEvent);
  } catch (error) {
    showError(error);
  }
}

async function pollCluster() {
  await refreshPage();
  setTimeout(pollCluster, POLL_INTERVAL_MS);
}

void pollCluster();
