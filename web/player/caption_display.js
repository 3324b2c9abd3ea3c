// Shows the captions that fogrelay play decodes, at the origin time of the current picture.
import { fetchCaptions } from "./api.js";
import { connectCaptionMenu } from "./caption_menu.js";
import { getCaptionTrack } from "./caption_tracks.js";

const POLL_INTERVAL_MS = 200;
const CUE_END_SECONDS = 1e9; // A cue is active until it is removed.

export class CaptionDisplay {
  #video;
  /** @type {Map<string, TextTrack>} */
  #tracks = new Map();
  /** @type {import("./api.js").Captions} */
  #captions = {};

  /**
   * @param {HTMLVideoElement} video
   * @param {HTMLSelectElement} menu
   */
  constructor(video, menu) {
    this.#video = video;
    connectCaptionMenu(video, menu);
    this.#pollCaptions();
  }

  /** @param {string[]} names */
  addChannels(names) {
    for (const name of names.filter((name) => !this.#tracks.has(name))) {
      this.#tracks.set(name, getCaptionTrack(this.#video, name));
    }
  }

  /** @param {number} originTime Of the current picture. */
  showCaption(originTime) {
    const track = this.#findShowingTrack();
    if (!track) return;
    const captions = this.#captions[track.label] ?? [];
    const text = captions.filter((caption) => caption.origin_time_ms <= originTime).at(-1)?.text;
    const markup = (text ?? "").replaceAll("&", "&amp;").replaceAll("<", "&lt;");
    const cue = /** @type {VTTCue | undefined} */ (track.cues?.[0]);
    if (markup === (cue?.text ?? "")) return;
    if (cue) track.removeCue(cue);
    if (markup) track.addCue(new VTTCue(0, CUE_END_SECONDS, markup));
  }

  /** The cues of the overflow stay. */
  hideCaption() {
    const track = this.#findShowingTrack();
    const cue = track?.cues?.[0];
    if (cue?.endTime === CUE_END_SECONDS) track?.removeCue(cue);
  }

  #findShowingTrack() {
    return [...this.#tracks.values()].find((track) => track.mode === "showing");
  }

  async #pollCaptions() {
    this.#captions = (this.#findShowingTrack() && (await fetchCaptions())) ?? {};
    setTimeout(() => this.#pollCaptions(), POLL_INTERVAL_MS);
  }
}
