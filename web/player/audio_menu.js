// The choice of the audio track.

// Before Chromium 81, the menu shows the codes.
const languageNames = Intl.DisplayNames && new Intl.DisplayNames(["en"], { type: "language" });

/**
 * @param {string} language An ISO 639 code, or empty.
 * @param {number} index
 * @param {string[]} languages
 */
function formatTrackName(language, index, languages) {
  if (!/^[a-z]{2,3}$/i.test(language) || language === "und") return `track ${index + 1}`;
  const isUnique = languages.indexOf(language) === languages.lastIndexOf(language);
  return (languageNames?.of(language) ?? language) + (isUnique ? "" : ` (track ${index + 1})`);
}

export class AudioMenu {
  #menu;
  #selectTrack;
  /** @type {string[]} */
  #languages = [];
  /** @type {{index: number, language?: string}} */
  #preference;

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
      selectTrack(index);
    });
  }

  get preferredLanguage() {
    return this.#preference.language;
  }

  /**
   * The viewer's language stays selected when its track moves, or disappears and returns.
   * @param {string[]} languages One for each track of the stream.
   */
  setLanguages(languages) {
    if (JSON.stringify(languages) === JSON.stringify(this.#languages)) return;
    this.#languages = languages;
    const menu = this.#menu;
    const names = languages.map(formatTrackName);
    menu.replaceChildren(...names.map((name) => new Option(`Audio: ${name}`)));
    menu.hidden = languages.length < 2;
    const { index, language } = this.#preference;
    const matchIndex = languages.findIndex((candidate) => candidate === language);
    menu.selectedIndex = languages[index] === language ? index : Math.max(0, matchIndex);
    this.#selectTrack(Math.max(0, menu.selectedIndex));
  }
}
