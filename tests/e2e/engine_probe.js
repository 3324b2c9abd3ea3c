// Reports to web_engines.py what a page does in an engine that has no WebDriver. It runs before the page's script.
const REPORT_INTERVAL_MS = 500;
const PICTURE_WIDTH = 120;
const PICTURE_HEIGHT = 68;
const errors = [];
const segments = [];

addEventListener("error", (event) => errors.push(`${event.message} at ${event.filename}:${event.lineno}`));
addEventListener("unhandledrejection", (event) => errors.push(String(event.reason)));
const parameters = new URLSearchParams(location.search);
for (const name of parameters.getAll("omit")) delete window[name];

// For a measurement of the CPU time.
const recordsMedia = !parameters.has("paused") && !parameters.has("playing");
if (parameters.has("paused")) HTMLMediaElement.prototype.play = async () => {};
if (!recordsMedia) addEventListener("load", () => (document.querySelector("video").controls = false));
const { appendBuffer } = SourceBuffer.prototype;
SourceBuffer.prototype.appendBuffer = function (bytes) {
  if (recordsMedia) segments.push(bytes.slice());
  appendBuffer.call(this, bytes);
};

// The green channel of the current picture.
function readPicture(video) {
  const canvas = Object.assign(document.createElement("canvas"), { width: PICTURE_WIDTH, height: PICTURE_HEIGHT });
  const context = canvas.getContext("2d");
  context.imageSmoothingQuality = "high";
  context.drawImage(video, 0, 0, PICTURE_WIDTH, PICTURE_HEIGHT);
  return [...context.getImageData(0, 0, PICTURE_WIDTH, PICTURE_HEIGHT).data].filter((_, index) => index % 4 === 1);
}

async function sendReport() {
  const video = document.querySelector("video");
  const player = window.fogrelayPlayer;
  const report = {
    userAgent: navigator.userAgent,
    errors,
    currentTime: video.currentTime,
    bufferedEnd: video.buffered.length > 0 ? video.buffered.end(video.buffered.length - 1) : 0,
    picture: recordsMedia && video.readyState >= video.HAVE_CURRENT_DATA ? readPicture(video) : null,
    state: player ? player.getState() : {},
    statistics: player ? player.getStatistics() : {},
  };
  if (segments.length > 0) await fetch("/segments", { method: "POST", body: new Blob(segments.splice(0)) });
  await fetch("/report", { method: "POST", body: JSON.stringify(report) });
  setTimeout(sendReport, recordsMedia ? REPORT_INTERVAL_MS : 4 * REPORT_INTERVAL_MS);
}

addEventListener("load", sendReport);
