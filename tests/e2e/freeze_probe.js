// Runs before a page's own scripts, and records the times at which its picture stands still.
const MIN_FREEZE_MS = 250;
const record = { startupMs: null, frameTime: 0, freezes: [] };

addEventListener("DOMContentLoaded", () => {
  const video = document.querySelector("video");
  video?.requestVideoFrameCallback(function recordFrame(now) {
    if (record.startupMs === null) record.startupMs = now;
    else if (now - record.frameTime > MIN_FREEZE_MS) record.freezes.push([record.frameTime, now - record.frameTime]);
    record.frameTime = now;
    video.requestVideoFrameCallback(recordFrame);
  });
});

// Each freeze is its start and its duration in milliseconds. The last one can still last.
window.readFreezes = () => {
  const durationMs = performance.now() - record.frameTime;
  const hasVideo = record.startupMs !== null && durationMs <= MIN_FREEZE_MS;
  const freezes = hasVideo ? record.freezes : [...record.freezes, [record.frameTime, durationMs]];
  return { startupMs: record.startupMs, hasVideo, freezes };
};
