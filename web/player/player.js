// Connects the page's elements to playback and to the status of fogrelay play.
import { fetchStatus } from "./api.js";
import { AudioMenu } from "./audio_menu.js";
import { CaptionDisplay } from "./caption_display.js";
import { PlaybackController } from "./playback_controller.js";
import { getElement, showFigures, showMessage, updateMessageLayer } from "./status_view.js";

const UPDATE_INTERVAL_MS = 50;
const STATUS_INTERVAL_MS = 400;

const parameters = new URLSearchParams(location.search);
const format = parameters.get("format") === "hls" ? "hls" : "ts";
const video = /** @type {HTMLVideoElement} */ (getElement("video"));
const getMenu = (/** @type {string} */ id) => /** @type {HTMLSelectElement} */ (getElement(id));
const playback = new PlaybackController(video, format);
const audioMenu = new AudioMenu(getMenu("audio"), (index) => playback.selectAudioTrack(index));
const captionDisplay = new CaptionDisplay(video, getMenu("captions"));

/** @type {import("./api.js").Status | undefined} */
let status;

async function pollStatus() {
  status = await fetchStatus();
  setTimeout(pollStatus, STATUS_INTERVAL_MS);
  if (status) {
    const ownTracks = { languages: status.audio_languages, descriptionIndices: status.audio_description_indices };
    audioMenu.setTracks(playback.overflowAudioTracks ?? ownTracks);
    const hasAudio = status.audio_languages.length > 0 || status.overflow_url !== "";
    document.body.classList.toggle("has-audio", hasAudio);
    captionDisplay.addChannels(status.caption_channels);
    playback.handleStatus(status);
  }
  showFigures(status, playback);
}

function updatePage() {
  playback.checkProgress();
  showMessage(status, playback);
  const originTime = playback.getOriginTime();
  if (playback.hasOverflowSource) captionDisplay.hideCaption();
  else if (originTime && !video.paused) captionDisplay.showCaption(originTime);
}

document.body.classList.toggle("embedded", parameters.has("embed"));
getElement(`format-${format}`).setAttribute("aria-current", "page");
getElement("unmute").addEventListener("click", () => (video.muted = false));
// A viewer who mutes the video later needs no hint.
video.addEventListener("volumechange", () => (getElement("unmute").hidden ||= !video.muted));
document.addEventListener("fullscreenchange", updateMessageLayer);
await pollStatus();
setInterval(updatePage, UPDATE_INTERVAL_MS);
