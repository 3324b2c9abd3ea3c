// The choice of the captions.

/**
 * Keeps `menu` in step with the video's text tracks, which the native controls can also select.
 * @param {HTMLVideoElement} video
 * @param {HTMLSelectElement} menu Its only option turns captions off.
 */
export function connectCaptionMenu(video, menu) {
  const { textTracks } = video;
  menu.addEventListener("change", () => {
    for (const track of textTracks) track.mode = track.label === menu.value ? "showing" : "hidden";
  });
  textTracks.addEventListener("change", () => {
    menu.value = [...textTracks].find((track) => track.mode === "showing")?.label ?? "";
  });
  textTracks.addEventListener("addtrack", ({ track }) => {
    if (track?.kind !== "captions") return;
    menu.add(new Option(`Captions: ${track.label}`, track.label));
    menu.hidden = false;
  });
}
