// Runs instead of watch.js in an engine without modules, such as a television's from before 2019. Those play HLS
// without a library.
import { listPlaylistUrls } from "../package/src/cdn_playlists.js";

const RETRY_DELAY_MS = 3000;

const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const message = /** @type {HTMLElement} */ (document.getElementById("message"));

/** @param {string[]} urls */
function playFirstUrl([url, ...otherUrls]) {
  if (!url) return;
  video.onerror = () => setTimeout(() => playFirstUrl([...otherUrls, url]), RETRY_DELAY_MS);
  video.autoplay = true;
  video.src = url;
}

message.textContent = "This browser or device is too old for the player. Try another browser or device.";
/** @type {HTMLElement} */ (document.getElementById("toolbar")).style.display = "none";
video.onplaying = () => {
  document.body.classList.add("is-moving");
  message.textContent = "This video is a few seconds behind, because the live player does not run here.";
};
fetch("cluster.json", { cache: "no-store", credentials: "same-origin" })
  .then((response) => response.text())
  .then((description) => listPlaylistUrls(description, new URLSearchParams(location.search).get("stream") ?? ""))
  .then(playFirstUrl, console.warn);
