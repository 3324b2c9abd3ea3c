// One MediaSource of the video element, which it keeps at the live position or in a replay.
import { LivePositionController, MIN_TARGET_SECONDS, REPLAY_SECONDS } from "../../player/live_position.js";
import { OpenGopHistory } from "./open_gop_history.js";

/** @import {Segment} from "./messages.js" */

const BACK_BUFFER_SECONDS = REPLAY_SECONDS + 10; // A removal extends to the next keyframe.
const MIN_REPLAY_DELAY_SECONDS = 2; // A seek to a later time returns to the live position.
const SEEK_TOLERANCE_SECONDS = 0.1;
const MAX_SEEK_ERROR_DELAY_SECONDS = 1; // A later decoding error has another cause.
const EVICTION_INTERVAL_SECONDS = 5;
// A browser may not open the MediaSource of a tab that has never been visible.
const MAX_QUEUED_COUNT = 512;
const RAW_AUDIO_TYPE = "audio/mpeg";
const MAX_RAW_AUDIO_ERROR_SECONDS = 0.001;

export const MediaSourceClass = globalThis.MediaSource ?? globalThis.window?.ManagedMediaSource;

export function describeAudioSupport() {
  const usesRawMpegAudio = MediaSourceClass.isTypeSupported(RAW_AUDIO_TYPE);
  const audioCodecs = ["mp3", "ac-3", "ec-3"].filter(
    (codec) =>
      (codec === "mp3" && usesRawMpegAudio) ||
      MediaSourceClass.isTypeSupported(`audio/mp4; codecs="${codec}"`),
  );
  return { audioCodecs, usesRawMpegAudio };
}

/** A MediaSource cannot add or remove a track. */
const getTrackLayout = (/** @type {Segment} */ { mimeType, hasRawAudio }) =>
  `${mimeType.split("/")[0]} ${mimeType.split(",").length} ${hasRawAudio}`;

export class MediaBuffer {
  isLive = true;
  #video;
  #firstSegment;
  #mimeType;
  #handleFailure;
  #positionController;
  #mediaSource = new MediaSourceClass();
  /** @type {SourceBuffer[]} That for MP4 is first, and that for raw audio is last. */
  #sourceBuffers = [];
  /** @type {Segment[]} */
  #queue = [];
  /** @type {{timeSeconds: number, originTimeMs: number}[]} For the back buffer. */
  #timeMappings = [];
  /** @type {number | undefined} */
  #firstPictureSeconds;
  #seekSeconds = NaN; // The target of the seek in progress, if it has been handled.
  #viewerSeekSeconds = NaN; // The target of the last seek that this object has not made.
  #lastSeekSeconds = NaN; // The target of the last seek of any kind.
  #history = new OpenGopHistory();
  #replaySeconds = NaN; // The position that this object takes over from its predecessor.
  #firstGopSeconds = NaN; // Of a buffer that was filled from the history.
  #replaySegmentCount = 0; // Of the queued segments that come from the history.

  /**
   * @param {HTMLVideoElement} video
   * @param {Segment} firstSegment An initialization segment, which is still to be appended.
   * @param {() => void} handleFailure After it, this object is unusable.
   */
  constructor(video, firstSegment, handleFailure) {
    this.#video = video;
    this.#firstSegment = firstSegment;
    this.#mimeType = firstSegment.mimeType;
    this.#handleFailure = handleFailure;
    this.#positionController = new LivePositionController(video);
    const url = URL.createObjectURL(this.#mediaSource);
    const handleOpen = () => {
      URL.revokeObjectURL(url);
      this.#processQueue();
    };
    this.#mediaSource.addEventListener("sourceopen", handleOpen, { once: true });
    video.disableRemotePlayback = true; // ManagedMediaSource opens only then.
    video.src = url;
  }

  /** @param {Segment} segment An initialization segment. */
  canAppend(segment) {
    return getTrackLayout(segment) === getTrackLayout(this.#firstSegment);
  }

  /** @param {Segment} segment */
  appendSegment(segment) {
    this.#history.addSegment(segment, BACK_BUFFER_SECONDS);
    if (this.#queue.push(segment) > MAX_QUEUED_COUNT + this.#replaySegmentCount) return this.#handleFailure();
    this.#processQueue();
  }

  /** Returns a replacement that plays from the target of the last seek, if that is in an open GOP. */
  createReplayBuffer() {
    const isNewSeek = Math.abs(this.#video.currentTime - this.#lastSeekSeconds) < MAX_SEEK_ERROR_DELAY_SECONDS;
    const seconds = Math.max(this.#lastSeekSeconds, this.#endSeconds - REPLAY_SECONDS);
    const segments = isNewSeek ? this.#history.listSegments(seconds) : [];
    const gopSeconds = segments[1]?.openGopSeconds ?? NaN;
    if (!segments[0] || gopSeconds === this.#firstGopSeconds) return undefined;
    const buffer = new MediaBuffer(this.#video, segments[0], this.#handleFailure);
    buffer.isLive = this.isLive;
    buffer.#firstGopSeconds = gopSeconds;
    buffer.#history = this.#history;
    buffer.#timeMappings = this.#timeMappings;
    buffer.#firstPictureSeconds = this.#firstPictureSeconds;
    buffer.#queue = segments;
    buffer.#replaySegmentCount = segments.length;
    buffer.#replaySeconds = seconds;
    return buffer;
  }

  /** When the current picture reached the origin, by the module's clock. */
  getOriginTime() {
    const mappings = this.#timeMappings;
    const mapping = mappings.findLast((item) => item.timeSeconds <= this.#video.currentTime) ?? mappings[0];
    return mapping && mapping.originTimeMs + 1000 * (this.#video.currentTime - mapping.timeSeconds);
  }

  /** A seek that this object has not made starts or ends a replay. */
  handleSeek() {
    const { currentTime } = this.#video;
    this.#lastSeekSeconds = currentTime;
    if (Math.abs(currentTime - this.#seekSeconds) < SEEK_TOLERANCE_SECONDS) return;
    this.#seekSeconds = this.#viewerSeekSeconds = currentTime;
    this.isLive = this.#isNearEnd;
    this.#video.playbackRate = 1;
  }

  /** True if only the history has the target of a seek. */
  get isSeekBeforeBuffer() {
    const { buffered, currentTime } = this.#video;
    return !this.isLive && currentTime === this.#viewerSeekSeconds && currentTime >= this.#history.startSeconds && buffered.length > 0 && currentTime < buffered.start(0);
  }

  /** Seeks at once, because no further segment may arrive. */
  seekToLive() {
    if (this.isLive) return;
    this.isLive = true;
    const { buffered } = this.#video;
    if (buffered.length === 0) return;
    const index = buffered.length - 1;
    const endSeconds = Math.min(this.#endSeconds, buffered.end(index));
    this.#video.currentTime = Math.max(endSeconds - MIN_TARGET_SECONDS, buffered.start(index));
  }

  /** A replay that reaches the live position ends there. */
  checkReplay() {
    if (!this.#video.seeking) this.isLive ||= this.#isNearEnd;
  }

  get isAtEnd() {
    return this.#endSeconds - this.#video.currentTime < MIN_TARGET_SECONDS;
  }

  get #isNearEnd() {
    return this.#endSeconds - this.#video.currentTime < MIN_REPLAY_DELAY_SECONDS;
  }

  get #endSeconds() {
    return this.#timeMappings.at(-1)?.timeSeconds ?? 0;
  }

  #processQueue() {
    const isReady =
      this.#mediaSource.readyState === "open" && !this.#sourceBuffers.some((buffer) => buffer.updating);
    if (!isReady || this.#video.error) return;
    try {
      this.#updatePosition();
      if (this.#sourceBuffers.length === 0) this.#createSourceBuffers();
      if (!this.#removeExpiredMedia()) this.#appendNextSegment();
    } catch (error) {
      console.warn(`fogrelay: the media buffer failed: ${error}`);
      this.#handleFailure();
    }
  }

  #createSourceBuffers() {
    this.#mediaSource.duration = Infinity;
    for (const mimeType of new Set([
      this.#mimeType,
      ...(this.#firstSegment.hasRawAudio ? [RAW_AUDIO_TYPE] : []),
    ])) {
      const buffer = this.#mediaSource.addSourceBuffer(mimeType);
      buffer.addEventListener("updateend", () => this.#processQueue());
      this.#sourceBuffers.push(buffer);
    }
  }

  handleHeldChunk() {
    this.#positionController.handleHeldChunk();
  }

  /** Runs before and after each append, because a hidden tab has no accurate timer. */
  #updatePosition() {
    const mappings = this.#timeMappings;
    const startSeconds = this.#endSeconds - BACK_BUFFER_SECONDS;
    while ((mappings[1]?.timeSeconds ?? Infinity) <= startSeconds) mappings.shift();
    const video = this.#video;
    if (video.buffered.length === 0 || video.readyState === video.HAVE_NOTHING) return;
    this.#mediaSource.setLiveSeekableRange(Math.min(video.buffered.start(0), this.#history.startSeconds), video.buffered.end(0));
    if (!Number.isNaN(this.#replaySeconds)) {
      if (this.#replaySegmentCount > 0 && video.buffered.end(0) < this.#replaySeconds + MIN_TARGET_SECONDS) return;
      video.currentTime = this.#seekSeconds = this.#replaySeconds;
      this.#replaySeconds = NaN;
    }
    if (video.seeking) this.handleSeek();
    if (this.isSeekBeforeBuffer) return;
    if (this.isLive) this.#followLivePosition();
    else if (!video.paused) this.#continueReplay();
    this.#seekSeconds = video.seeking ? video.currentTime : NaN;
  }

  /** Moves on from media that has expired, and over each gap. */
  #continueReplay() {
    const { buffered, currentTime } = this.#video;
    const oldestSeconds = this.#endSeconds - REPLAY_SECONDS;
    let targetSeconds =
      currentTime < oldestSeconds - MIN_REPLAY_DELAY_SECONDS ? oldestSeconds : currentTime;
    for (let index = 0; index < buffered.length; index++) {
      if (buffered.end(index) - SEEK_TOLERANCE_SECONDS <= targetSeconds) continue;
      targetSeconds = Math.max(targetSeconds, buffered.start(index));
      break;
    }
    if (targetSeconds > currentTime + SEEK_TOLERANCE_SECONDS) this.#video.currentTime = targetSeconds;
  }

  #followLivePosition() {
    const video = this.#video;
    const endSeconds = this.#endSeconds;
    if (this.#firstPictureSeconds === undefined) {
      // The first picture appears at once, and holds until the buffer has filled.
      video.currentTime = this.#firstPictureSeconds = video.buffered.start(0);
      video.playbackRate = 0;
    }
    if (endSeconds - this.#firstPictureSeconds < MIN_TARGET_SECONDS) return;
    video.playbackRate ||= 1;
    if (!video.paused) this.#positionController.updatePosition(endSeconds);
  }

  /** Returns true if it has started a removal. */
  #removeExpiredMedia() {
    const end = this.#endSeconds - BACK_BUFFER_SECONDS;
    const buffer = this.#sourceBuffers.find(
      ({ buffered }) => buffered.length > 0 && end - buffered.start(0) > EVICTION_INTERVAL_SECONDS,
    );
    buffer?.remove(0, end);
    return buffer !== undefined;
  }

  #appendNextSegment() {
    const segment = this.#queue.shift();
    const buffer = this.#sourceBuffers.at(segment?.rawAudioSeconds === null ? 0 : -1);
    if (!segment || !buffer) return;
    const { mimeType, rawAudioSeconds, timeSeconds, originTimeMs } = segment;
    const isRepeated = this.#replaySegmentCount > 0;
    if (isRepeated) this.#replaySegmentCount--;
    if (!mimeType) {
      if (!isRepeated || timeSeconds > this.#endSeconds) this.#timeMappings.push({ timeSeconds, originTimeMs });
      this.#positionController.isReordered = segment.isReordered;
    } else if (mimeType !== this.#mimeType) {
      buffer.changeType((this.#mimeType = mimeType));
    }
    // Raw frames have no timestamps, and the browser advances the offset by their duration.
    if (
      rawAudioSeconds !== null &&
      Math.abs(buffer.timestampOffset - rawAudioSeconds) > MAX_RAW_AUDIO_ERROR_SECONDS
    ) {
      buffer.timestampOffset = rawAudioSeconds;
    }
    buffer.appendBuffer(segment.bytes.subarray(0, segment.startBytesOffset));
  }
}
