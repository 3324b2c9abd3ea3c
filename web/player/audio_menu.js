// The choice of the audio track.

// Before Chromium 81, the menu shows the codes.
const languageNames = Intl.DisplayNames && new Intl.DisplayNames(["en"], { type: "language" });

const DESCRIPTION_SUFFIX = "-description";

/**
 * @param {string} key The language's ISO 639 code or an empty text, and DESCRIPTION_SUFFIX if it applies.
 * @param {number} index
 * @param {string[]} keys
 */
function formatTrackName(key, index, keys) {
  const language = key.replace(DESCRIPTION_SUFFIX, "");
  const label = language === key ? "" : ", audio description";
  if (!/^[a-z]{2,3}$/i.test(language) || language === "und") return `track ${index + 1}${label}`;
  const isUnique = keys.indexOf(key) === keys.lastIndexOf(key);
  return (languageNames?.of(language) ?? language) + label + (isUnique ? "" : ` (track ${index + 1})`);
}

export class AudioMenu {
  #menu;
  #selectTrack;
  /** @type {string[]} */
  #languages = [];
  /** @type {{index: number, language?: string}} */
  #preference;
  #selectedIndex = 0;

  /**
   * @param {HTMLSelectElement} menu
   * @param {(index: number) => void} selectTrack
   * @param {string} [language] The viewer's earlier choice.
   */
  constructor(menu, selectTrack, language) {
    this.#preference = { index: 0, language };
    this.#menu = menu;
    this.#selectTrack = selectTrack;
    menu.addEventListener("change", () => {
      const index = menu.selectedIndex;
      this.#preference = { index, language: this.#languages[index] };
      selectTrack((this.#selectedIndex = index));
    });
  }

  get preferredLanguage() {
    return this.#preference.language;
  }

  /**
   * The viewer's language stays selected when its track moves, or disappears and returns.
   * @param {import("./audio_tracks.js").AudioTracks} tracks
   */
  setTracks({ languages: codes, descriptionIndices }) {
    // Audio description counts as a language of its own.
    const languages = codes.map((code, index) => code + (descriptionIndices.includes(index) ? DESCRIPTION_SUFFIX : ""));
    if (JSON.stringify(languages) === JSON.stringify(this.#languages)) return;
    this.#languages = languages;
    const menu = this.#menu;
    const names = languages.map(formatTrackName);
    menu.replaceChildren(...names.map((name) => new Option(`Audio: ${name}`)));
    menu.hidden = languages.length < 2;
    const { index, language } = this.#preference;
    const matchIndex = languages.findIndex((candidate) => candidate === language);
    // A track that was chosen without a language, as in some playlists of a CDN, has only its index.
    const keepsIndex = languages[index] === language || (language === "" && index < languages.length);
    menu.selectedIndex = keepsIndex ? index : Math.max(0, matchIndex);
    // Until the next match lists its tracks, they are presumed to have the previous order.
    if (languages.length > 0) this.#selectedIndex = menu.selectedIndex;
    this.#selectTrack(this.#selectedIndex);
  }
}
