// The choice of the captions.

/**
 * Keeps `menu` in step with the video's text tracks, which the native controls can also select.
 * @param {HTMLVideoElement} video
 * @param {HTMLSelectElement} menu Its only option turns captions off.
 * @returns {() => void} Call it when the match changes. A track then returns to the menu with its next caption.
 */
export function connectCaptionMenu(video, menu) {
  const { textTracks } = video;
  const findOption = (/** @type {TextTrack} */ track) => [...menu.options].slice(1).find(({ value }) => value === track.label);
  const updateMenu = () => {
    menu.value = [...textTracks].find((track) => track.mode === "showing" && findOption(track))?.label ?? "";
    menu.hidden = menu.options.length < 2;
  };
  const addOption = (/** @type {TextTrack} */ track) => {
    if (findOption(track)) return;
    menu.add(new Option(`Captions: ${track.label}`, track.label));
    updateMenu();
  };
  menu.addEventListener("change", () => {
    for (const track of textTracks) track.mode = track.label === menu.value ? "showing" : "hidden";
  });
  textTracks.addEventListener("change", updateMenu);
  textTracks.addEventListener("addtrack", ({ track }) => {
    if (track?.kind !== "captions") return;
    addOption(track);
    track.addEventListener("cuechange", () => track.activeCues?.length && addOption(track));
  });
  return () => {
    for (const option of [...menu.options].slice(1)) option.remove();
    // A disabled track has no event "cuechange".
    for (const track of textTracks) if (track.mode === "disabled") track.mode = "hidden";
    updateMenu();
  };
}
