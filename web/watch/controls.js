// The menus and buttons around the video.
import { AudioMenu } from "../player/audio_menu.js";
import { connectCaptionMenu } from "../player/caption_menu.js";
import { getElement, setText } from "../player/status_view.js";
import { DEFAULT_STREAM_NAME } from "./cmaf_settings.js";
import { formatBitrate } from "./statistics_panel.js";

/** @import {FogrelayPlayer} from "../package/index.js" */

const REWIND_SECONDS = 10;
const LANGUAGE_KEY = "fogrelay-language";

const getMenu = (/** @type {string} */ id) => /** @type {HTMLSelectElement} */ (getElement(id));

/**
 * Leaves equal options untouched, so that an open menu stays open.
 * @param {HTMLSelectElement} menu
 * @param {[text: string, value: string][]} options
 * @param {string} value
 */
function setOptions(menu, options, value) {
  const currentOptions = [...menu.options].map((option) => [option.text, option.value]);
  if (JSON.stringify(options) === JSON.stringify(currentOptions)) return;
  menu.replaceChildren(...options.map((option) => new Option(...option)));
  menu.value = value;
}

// A browser that blocks site data throws on any access to the storage.
function readLanguage() {
  try {
    return localStorage.getItem(LANGUAGE_KEY) ?? undefined;
  } catch {
    return undefined;
  }
}

function storeLanguage(language = "") {
  try {
    localStorage.setItem(LANGUAGE_KEY, language);
  } catch (error) {
    console.warn(`fogrelay: a reload will forget the language: ${error}`);
  }
}

/** @param {string} streamName Such as "cup_final". */
function formatMatchName(streamName) {
  const words = streamName.replaceAll("_", " ");
  return words.charAt(0).toUpperCase() + words.slice(1);
}

/** @param {FogrelayPlayer} player */
export function connectMatchMenu(player) {
  const { title } = document;
  const heading = getElement("title").textContent ?? "";
  const menu = getMenu("match");
  menu.onchange = () => {
    const url = new URL(location.href);
    url.searchParams.set("stream", menu.value);
    history.replaceState(null, "", url);
    player.selectStream(menu.value);
  };
  // Full screen hides the header.
  const header = menu.parentElement;
  document.addEventListener("fullscreenchange", () =>
    (document.fullscreenElement ? getElement("toolbar") : header)?.append(menu),
  );
  player.addEventListener("streams", ({ detail: { streams } }) => {
    const names = streams.map(({ name }) => name);
    const name = player.getStreamName();
    /** @type {[string, string][]} */
    const options = names.map((item) => [formatMatchName(item), item]);
    setOptions(menu, names.includes(name) ? options : [["Choose a match", name], ...options], name);
    menu.hidden = names.every((item) => item === name);
    const hasOwnTitle = names.includes(name) && name !== DEFAULT_STREAM_NAME;
    document.title = hasOwnTitle ? formatMatchName(name) : title;
    setText("title", hasOwnTitle ? formatMatchName(name) : heading);
  });
}

/**
 * Each choice is a ceiling, because the service may have no room for a rendition.
 * @param {FogrelayPlayer} player
 * @param {number} maxBitrateKbps
 */
export function connectQualityMenu(player, maxBitrateKbps) {
  const menu = getMenu("quality");
  menu.onchange = () => {
    player.setMaxBitrate((maxBitrateKbps = Number(menu.value)));
    // The limit then also holds after a reload, and for another match.
    const url = new URL(location.href);
    if (maxBitrateKbps) url.searchParams.set("max_bitrate_kbps", menu.value);
    else url.searchParams.delete("max_bitrate_kbps");
    history.replaceState(history.state, "", url);
  };
  const updateMenu = () => {
    const rates = player.getRenditions().map(({ bitrateKbps }) => bitrateKbps);
    const selectedRate = maxBitrateKbps && (rates.find((rate) => rate <= maxBitrateKbps) ?? rates.at(-1));
    /** @type {[string, string][]} */
    const options = rates.map((rate) => [`Quality: up to ${formatBitrate(rate)}`, String(rate)]);
    setOptions(menu, [["Quality: automatic", "0"], ...options], String(selectedRate));
    menu.hidden = rates.length < 2;
  };
  player.addEventListener("streams", updateMenu);
  player.addEventListener("rendition", updateMenu);
}

/**
 * @param {FogrelayPlayer} player
 * @param {HTMLVideoElement} video
 */
export function connectTrackMenus(player, video) {
  const audioMenu = new AudioMenu(getMenu("audio"), (index) => player.selectAudioTrack(index), readLanguage());
  getMenu("audio").addEventListener("change", () => storeLanguage(audioMenu.preferredLanguage));
  player.addEventListener("audiotracks", ({ detail }) => audioMenu.setTracks(detail));
  const clearCaptionMenu = connectCaptionMenu(video, getMenu("captions"));
  let streamName = player.getStreamName();
  player.addEventListener("streams", () => {
    if (streamName && streamName !== player.getStreamName()) clearCaptionMenu();
    streamName = player.getStreamName();
  });
  getElement("unmute").onclick = () => (video.muted = false);
  video.onvolumechange = () => (getElement("unmute").hidden = !video.muted);
}

/**
 * @param {FogrelayPlayer} player
 * @param {HTMLVideoElement} video
 */
export function connectReplayButtons(player, video) {
  getElement("rewind").onclick = () => (video.currentTime -= REWIND_SECONDS);
  getElement("live").onclick = () => player.seekToLive();
  const updateButtons = () => {
    const { name } = player.getState();
    const canSeek = video.seekable.length > 0 && name !== "overflow";
    getElement("rewind").toggleAttribute("disabled", !canSeek);
    const button = getElement("live");
    const isLive = player.isLive() && name !== "paused";
    // A disabled button would lose the focus of the remote control.
    const hasRemoteFocus = button.matches(".has-remote :focus");
    button.toggleAttribute("disabled", isLive && !hasRemoteFocus);
    button.setAttribute("aria-disabled", String(isLive));
  };
  video.addEventListener("timeupdate", updateButtons);
  player.addEventListener("statechange", updateButtons);
}

/**
 * The replay has only the quality and the language that were selected at the time.
 * @param {FogrelayPlayer} player
 * @param {HTMLVideoElement} video
 */
export function connectSelectionNote(player, video) {
  let changeSeconds = -Infinity;
  const updateNote = () => {
    if (player.isLive() || video.currentTime >= changeSeconds) changeSeconds = -Infinity;
    const note = "The replay keeps the earlier choice, and yours follows later. Press Live to get it now.";
    setText("selection-note", changeSeconds > -Infinity ? note : "");
  };
  for (const id of ["quality", "audio"]) {
    getMenu(id).addEventListener("change", () => {
      const { seekable } = video;
      if (seekable.length > 0) changeSeconds = seekable.end(seekable.length - 1);
      updateNote();
    });
  }
  video.addEventListener("timeupdate", updateNote);
}
