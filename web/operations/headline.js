// The headline, the list of problems, the controls in force and the time of the last update.
import { createElement, getElement } from "./dom.js";
import { formatTime } from "./format.js";
import { updateChildren } from "./patch.js";
import { groupServers } from "./servers.js";

/** @typedef {import("./api.js").Cluster} Cluster */
/** @typedef {Pick<import("./api.js").Problem, "severity" | "title" | "detail">} Problem */

/**
 * @param {string} severity
 * @param {string} text
 */
function showHeadline(severity, text) {
  getElement("headline").className = `badge ${severity}`;
  updateChildren("headline", [new Text(text)]);
}

/**
 * @param {Problem} problem
 * @returns {HTMLElement}
 */
function createProblem({ severity, title, detail }) {
  const item = createElement("li", severity, createElement("strong", "", `${title}.`), " ", detail);
  item.dataset.key = title;
  return item;
}

/** @param {Problem[]} problems The first becomes the headline. */
export function showProblems(problems) {
  updateChildren("problems", problems.map(createProblem));
  if (problems[0] !== undefined) showHeadline(problems[0].severity, problems[0].title);
}

/** @param {Cluster} cluster */
function showUpdateTime(cluster) {
  const times = Object.values(groupServers(cluster))
    .flat()
    .flatMap((server) => server.answer_time_s ?? []);
  const text = times.length > 0 ? formatTime(cluster, Math.max(...times)) : "never";
  updateChildren("updated", [new Text(`Last update: ${text}`)]);
}

/** @param {Cluster} cluster */
export function showClusterState(cluster) {
  showProblems(cluster.problems);
  if (cluster.problems.length === 0) {
    const sample = cluster.samples.at(-1);
    if (sample?.stalled) showHeadline("warning", "A few viewers are stalled");
    else if (!sample?.playing) showHeadline("neutral", sample?.on_cdn ? "All viewers on the CDN" : "Ready, no viewers");
    else if (sample.delay_p99_ms === null) showHeadline("neutral", "No reports from viewers yet");
    else showHeadline("good", "All viewers on time");
  }
  showUpdateTime(cluster);
  updateChildren(
    "controls",
    cluster.controls.map((note) => createElement("li", "badge warning", note)),
  );
}
