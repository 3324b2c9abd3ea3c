// Records each frame that the page's video element presents. `captureTime` is the match clock's bar
// code in milliseconds since the Unix epoch, or null if the frame has no valid one.
const CELL_COUNT = 40;
const FULL_PICTURE_WIDTH = 1280;
const video = document.querySelector("video");
const context = new OffscreenCanvas(CELL_COUNT, 1).getContext("2d", { willReadFrequently: true });
context.imageSmoothingEnabled = false;

function readCaptureTime(displayTime) {
  const scale = video.videoWidth / FULL_PICTURE_WIDTH; // Below 1 in a lower rendition.
  context.drawImage(video, 0, 4 * scale, video.videoWidth, 8 * scale, 0, 0, CELL_COUNT, 1);
  const pixels = context.getImageData(0, 0, CELL_COUNT, 1).data;
  const bytes = new Uint8Array(CELL_COUNT / 8);
  for (let cell = 0; cell < CELL_COUNT; cell++) {
    bytes[cell >> 3] |= (pixels[4 * cell + 1] > 128 ? 0x80 : 0) >> (cell & 7);
  }
  if (bytes.reduce((sum, byte) => sum ^ byte) !== 0xa5) {
    return null;
  }
  const lowBits = new DataView(bytes.buffer).getUint32(0);
  return lowBits + Math.round((displayTime - lowBits) / 2 ** 32) * 2 ** 32;
}

function recordFrame(now, metadata) {
  const displayTime = Date.now() + Math.max(0, metadata.expectedDisplayTime - now);
  window.presentedFrames.push({
    displayTime,
    captureTime: readCaptureTime(displayTime),
    isReadable: video.readyState >= video.HAVE_CURRENT_DATA, // Otherwise drawImage draws nothing.
    width: metadata.width,
  });
  video.requestVideoFrameCallback(recordFrame);
}

// Returns the strongest frequency of the audio in hertz. It needs an earlier click on the page.
let analyser;
window.measureTone = () => {
  if (!analyser) {
    const audioContext = new AudioContext();
    analyser = new AnalyserNode(audioContext, { smoothingTimeConstant: 0 });
    audioContext.createMediaElementSource(video).connect(analyser).connect(audioContext.destination);
  }
  const levels = new Float32Array(analyser.frequencyBinCount);
  analyser.getFloatFrequencyData(levels);
  return (levels.indexOf(Math.max(...levels)) * analyser.context.sampleRate) / analyser.fftSize;
};

window.presentedFrames = [];
window.restartCount = 0;
video.addEventListener("emptied", () => window.restartCount++);
video.requestVideoFrameCallback(recordFrame);
