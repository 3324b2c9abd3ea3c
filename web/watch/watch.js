// The page of `fogrelay web`. docs/browser.md lists its parameters.
import { FogrelayPlayer } from "../package/src/index.js";
import { createImporter } from "../package/src/module_import.js";
import { createFailureState, createLoadingState } from "../package/src/player_state.js";
import { describeError, fetchResource, retryOperation } from "../package/src/resource_loading.js";
import { isToken } from "../package/src/token_renewal.js";
import { getElement, setText, updateMessageLayer } from "../player/status_view.js";
import { fetchSettings, isOwnManifest } from "./cmaf_settings.js";
import {
  connectMatchMenu,
  connectQualityMenu,
  connectReplayButtons,
  connectSelectionNote,
  connectTrackMenus,
} from "./controls.js";
import { connectRemoteControl } from "./remote_control.js";
import { connectStatisticsPanel } from "./statistics_panel.js";

/** @import * as api from "../package/index.js" */

const VIEWER_ID_KEY = "fogrelay-viewer";

const parameters = new URLSearchParams(location.search);
const video = /** @type {HTMLVideoElement} */ (getElement("video"));
const viewerId = takeViewerId();

/**
 * A player takes over the admission of the previous one of its account, so the id outlives a reload.
 * It is stored only between two pages, because a duplicated tab copies the storage.
 */
function takeViewerId() {
  let id = String(new BigUint64Array(crypto.getRandomValues(new Uint8Array(8)).buffer)[0]);
  try {
    id = sessionStorage.getItem(VIEWER_ID_KEY) ?? id;
    sessionStorage.removeItem(VIEWER_ID_KEY);
    addEventListener("pagehide", () => sessionStorage.setItem(VIEWER_ID_KEY, id));
    addEventListener("pageshow", () => sessionStorage.removeItem(VIEWER_ID_KEY));
  } catch (error) {
    console.warn(`fogrelay: a reload will join as a new viewer: ${describeError(error)}`);
  }
  return id;
}

const getLinkToken = () => new URLSearchParams(location.hash.slice(1)).get("token");

async function getToken() {
  return getLinkToken() ?? (await fetchResource(`token?viewer=${viewerId}`)).text();
}

/** @param {api.FogrelayPlayer} player */
function connectMessage(player) {
  let hasAudioTrack = false;
  const showState = () => {
    const { name, message } = player.getState();
    document.body.classList.toggle("is-moving", name === "playing" || name === "overflow");
    document.body.classList.toggle("has-audio", hasAudioTrack || name === "overflow");
    document.body.classList.toggle("has-ended", name === "ended");
    setText("message", message);
  };
  player.addEventListener("statechange", showState);
  player.addEventListener("audiotracks", ({ detail }) => {
    hasAudioTrack = detail.languages.length > 0;
    showState();
  });
  showState();
}

/**
 * The URL then names the format, which the page could not learn while no edge answers.
 * @param {boolean} isCmaf
 */
function reloadForFormat(isCmaf) {
  const url = new URL(location.href);
  if (isCmaf) url.searchParams.set("cmaf", "1");
  else url.searchParams.delete("cmaf");
  location.replace(url);
}

/**
 * Without an edge and without an MPEG-TS playlist on the CDN, only cmaf.json can tell the format.
 * @param {api.FogrelayPlayer} player
 */
function detectFormatInOutage(player) {
  player.addEventListener("notice", async ({ detail }) => {
    if (detail.name !== "servers_unreachable" || player.getStreams().length > 0) return;
    const streamName = player.getStreamName();
    const settings = await fetchSettings(streamName).catch(console.warn);
    const hasVideo = player.getState().name === "overflow";
    if (settings?.manifestUrl && isOwnManifest(settings, streamName, []) && !hasVideo) reloadForFormat(true);
  });
}

/** @param {api.PlayerState} state */
function showCause({ message, detail }) {
  setText("message", message);
  setText("cause", detail);
}

/** @param {api.PlayerOptions} options */
async function createCmafPlayer(options) {
  /** @type {<Result>(load: () => Promise<Result>) => Promise<Result>} */
  const loadResource = (load) =>
    retryOperation(load, (cause) => showCause(createLoadingState(cause)), new AbortController().signal, window);
  const [{ createPlayer }, settings] = await Promise.all([
    loadResource(createImporter(() => import("./cmaf_page.js"))),
    loadResource(() => fetchSettings(options.stream ?? "")),
  ]);
  return /** @type {EventTarget} */ (await createPlayer(options, settings));
}

/** @param {unknown} error */
const showFailure = (error) => showCause(createFailureState(describeError(error)));

async function startPlayer() {
  const token = getLinkToken();
  if (token !== null && !isToken(token)) throw new Error("The link's token is cut off or damaged");
  const stream = parameters.get("stream") ?? "";
  const maxBitrateKbps = Number(parameters.get("max_bitrate_kbps"));
  const edgeOnly = parameters.has("edge_only");
  const options = { video, clusterUrl: "cluster.json", getToken, stream, maxBitrateKbps, edgeOnly };
  const instance = parameters.has("cmaf") ? await createCmafPlayer(options).catch(showFailure) : new FogrelayPlayer(options);
  if (!instance) return;
  const player = /** @type {api.FogrelayPlayer} */ (instance);
  player.addEventListener("wrongformat", ({ detail }) => reloadForFormat(detail.isCmaf));
  if (!parameters.has("cmaf")) detectFormatInOutage(player);
  Object.assign(window, { fogrelayPlayer: player });
  connectMessage(player);
  connectMatchMenu(player);
  connectQualityMenu(player, maxBitrateKbps);
  connectTrackMenus(player, video);
  connectReplayButtons(player, video);
  connectSelectionNote(player, video);
  connectStatisticsPanel(player);
  addEventListener("hashchange", () => player.refreshToken());
}

document.body.classList.toggle("embedded", parameters.has("embed"));
document.addEventListener("fullscreenchange", updateMessageLayer);
connectRemoteControl(video);
startPlayer().catch((error) => {
  setText("message", "This link is invalid. Ask the stream's provider for a new one.");
  setText("cause", describeError(error));
  addEventListener("hashchange", () => location.reload());
});
