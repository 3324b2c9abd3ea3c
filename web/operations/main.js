// The operations page: polls the dashboard, and shows its answer and the demo's buttons.
import { fetchCluster, fetchHistory, startDemoEvent } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { showFigures, showUnknownFigures } from "./figures.js";
import { showClusterState, showProblems } from "./headline.js";
import { showHistory } from "./history.js";
import { showIncidents } from "./incidents.js";
import { updateChildren } from "./patch.js";
import { showServers, showUnknownSites } from "./servers.js";
import { showTracks } from "./tracks.js";
import { showVideo } from "./video.js";

const POLL_INTERVAL_MS = 1000;

/** @type {import("./api.js").History} */
let history = { samples: [], incidents: [] };
let historyVersion = NaN;

/** @param {unknown} error */
function showError(error) {
  document.body.classList.add("stale");
  const detail = error instanceof Error ? error.message : String(error);
  showProblems([{ severity: "critical", title: "No contact with the dashboard", detail }]);
  showUnknownSites();
  showUnknownFigures("the dashboard does not answer");
}

/** @param {import("./api.js").DemoEvent} event */
function showDemoEvent(event) {
  const id = `demo-${event.name}`;
  if (document.getElementById(id) === null) {
    const detail = createElement("span", "");
    detail.id = `${id}-detail`;
    const button = createElement("button", "", createElement("strong", "", event.title), detail);
    button.id = id;
    button.addEventListener("click", () => {
      startDemoEvent(event.name).then(refreshPage, showError);
    });
    getElement("demo").append(button);
    getElement("demo").hidden = false;
  }
  // A button with the disabled attribute would lose the focus. The dashboard ignores a repeat.
  getElement(id).setAttribute("aria-disabled", String(event.remaining_s > 0));
  const countdown = event.remaining_s > 0 ? ` · ${event.remaining_s} s left` : "";
  updateChildren(`${id}-detail`, [new Text(event.description + countdown)]);
}

async function refreshPage() {
  try {
    const cluster = await fetchCluster();
    if (cluster.history_version !== historyVersion) {
      history = await fetchHistory();
      historyVersion = cluster.history_version;
    }
    showIncidents(cluster, history.incidents);
    document.body.classList.remove("stale");
    void showVideo(cluster.video_url);
    showClusterState(cluster);
    showFigures(cluster);
    showHistory(cluster, history);
    showTracks(cluster);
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

getElement("range").addEventListener("change", refreshPage);
showUnknownFigures("connecting");
void pollCluster();
