// Decides what the viewer is told.

/** @import {PlayerState, StateName} from "../index.js" */
/** @import {MediaElement} from "./media_element.js" */
/** @import {Status} from "./messages.js" */
/** @typedef {{message: string, detail: string}} CdnProblem Why a CDN supplies no video. */
/** @typedef {Pick<Status, "interruption" | "interruptionCause" | "streams">} Interruption */

const MAX_DECODING_ERROR_COUNT = 2;
const WAITING_ADVICE = "Keep this page open, and the video starts by itself.";
const PAUSED_ADVICE = "The video is paused. Press play, and it starts as soon as it can.";
const PROVIDER_ADVICE = "Please tell the stream's provider.";
const BROWSER_ADVICE = "Try another browser or device.";

/** @type {CdnProblem} */
export const STOPPED_SOURCE = {
  message: `The broadcast is interrupted at its source. ${WAITING_ADVICE}`,
  detail: "The CDN has no new video",
};

/** @type {CdnProblem} */
export const LOADING_FROM_CDN = { message: `Waiting for video. ${WAITING_ADVICE}`, detail: "The video loads from the CDN" };

/**
 * @param {number | undefined} status Zero or undefined if the CDN did not answer.
 * @returns {CdnProblem}
 */
export function describeCdnFailure(status) {
  const detail = status ? `The CDN answers with HTTP status ${status}` : "The CDN does not answer";
  if (status === 404) return { message: `The broadcast has not started, or is interrupted at its source. ${WAITING_ADVICE}`, detail };
  if (status) return { message: `The video's server (CDN) reports an error. ${WAITING_ADVICE}`, detail };
  return { message: `The video's server (CDN) does not answer. Check your internet connection. ${WAITING_ADVICE}`, detail };
}

/** @type {Record<string, [StateName, string]>} By the module's cause of an interruption. */
const INTERRUPTIONS = {
  waiting: [
    "waiting",
    `Waiting for admission: the service is full or admits no viewers now, or the match has not started. ${WAITING_ADVICE}`,
  ],
  ended: ["ended", "The match has ended. Keep this page open for the next one."],
  unreachable: [
    "interrupted",
    `The stream's servers do not answer. Check your internet connection. ${WAITING_ADVICE}`,
  ],
  starved: ["interrupted", `The service is overloaded. ${WAITING_ADVICE}`],
  slow: [
    "interrupted",
    "Your connection is too slow for this match. Stop other downloads, or try another network.",
  ],
  silence: ["interrupted", STOPPED_SOURCE.message],
};

/** @type {Record<string, string>} By the module's cause of an interruption. */
const OVERFLOW_CAUSES = {
  waiting: "you wait for admission",
  unreachable: "the stream's servers do not answer",
  silence: "the stream's servers have no video",
};

/** @type {(name: StateName, message?: string, detail?: string) => PlayerState} */
export const createState = (name, message = "", detail = "") => ({ name, message, detail });

export const CONNECTING_STATE = createState("connecting", "Connecting.");
export const STALLED_STATE = createState("interrupted", LOADING_FROM_CDN.message);

/** @type {(detail: string) => PlayerState} */
export const createLoadingState = (detail) =>
  createState(
    "connecting",
    `The player cannot load. Check your internet connection. ${WAITING_ADVICE}`,
    detail,
  );

/** @type {(detail: string) => PlayerState} */
export const createSignInState = (detail) =>
  createState(
    "denied",
    "Your access could not be checked. Sign in again, or check your internet connection.",
    detail,
  );

/** @type {(detail: string) => PlayerState} */
export const createFailureState = (detail) =>
  createState(
    "failed",
    "The player has stopped. Check the link and reload the page, or try another browser.",
    detail,
  );

/** @type {(detail: string) => PlayerState} */
export const createUnsupportedEngineState = (detail) =>
  createState("failed", `This browser or device is too old for the player. ${BROWSER_ADVICE}`, detail);

/** @type {(detail: string) => PlayerState} */
export const createStandbyState = (detail) =>
  createState("overflow", "This video is a few seconds behind, because the live player does not run here.", detail);

/**
 * Returns a state if the site's Content Security Policy has blocked the player.
 * @param {SecurityPolicyViolationEvent} event
 */
export function explainPolicyViolation({ blockedURI, disposition, effectiveDirective }) {
  if (disposition !== "enforce" || effectiveDirective !== "media-src" || !blockedURI.startsWith("blob")) return undefined;
  const message = `This site's security policy blocks the video. ${PROVIDER_ADVICE}`;
  return createState("failed", message, "The Content Security Policy lacks media-src blob:");
}

/**
 * Returns the state "unsupported" if the current rendition's picture, or its only sound, is unplayable.
 * @param {Status} status
 * @param {MediaElement} media
 */
function explainUnsupportedMedia(status, media) {
  /** @type {(message: string, detail: string) => PlayerState} */
  const createUnsupported = (message, detail) => createState("unsupported", message, detail);
  if (media.hasOverflowSource || (media.isAdvancing && media.hasPicture)) return undefined;
  if (status.unplayableVideo) {
    const message = `Browsers cannot show this match's picture. ${PROVIDER_ADVICE}`;
    return createUnsupported(message, `The video needs transcoding (${status.unplayableVideo})`);
  }
  const message = `This browser cannot play this match. ${BROWSER_ADVICE}`;
  if (media.unsupportedCodecs) {
    return createUnsupported(message, `It has no decoder for the stream (${media.unsupportedCodecs})`);
  }
  if (status.isIntraRefresh) return createUnsupported(message, "The video is H.264 with intra refresh");
  if (status.unplayableAudio && !status.hasPlayableStream) {
    return createUnsupported(message, `It has no decoder for ${status.unplayableAudio}`);
  }
  return media.decodingErrorCount > MAX_DECODING_ERROR_COUNT
    ? createUnsupported(message, "Its decoder fails on the stream, which may be damaged at its source")
    : undefined;
}

/**
 * @param {Status} status
 * @param {MediaElement} media
 */
function explainPlayback(status, media) {
  if (media.hasOverflowSource) {
    const cause = OVERFLOW_CAUSES[status.interruptionCause];
    const message = cause && `This video is a few seconds behind while ${cause}. It then catches up by itself.`;
    return createState("overflow", message);
  }
  if (!media.hasPicture)
    return createState("playing", "Sound only. The picture appears when it is available.");
  if (!status.unplayableAudio || status.audioLanguages.length > 0) return createState("playing");
  const message = `No sound: this browser cannot play this match's audio. ${BROWSER_ADVICE}`;
  return createState("playing", message, `It has no decoder for ${status.unplayableAudio}`);
}

/**
 * @param {Interruption} status
 * @param {string} streamName
 * @param {CdnProblem | undefined} cdnProblem Set if the viewer has a CDN.
 */
export function explainInterruption({ interruption, interruptionCause: cause, streams }, streamName, cdnProblem) {
  if (
    cause === "waiting" &&
    streamName &&
    streams.length > 0 &&
    !streams.some(({ name }) => name === streamName)
  ) {
    const message =
      "This match does not exist, or has not started. Check the link, or choose another match.";
    return createState("waiting", message, interruption);
  }
  // With a working CDN, the wait for admission would not stop the picture.
  if (cause === "waiting" && cdnProblem) return createState("waiting", cdnProblem.message, cdnProblem.detail);
  const [name, message] = INTERRUPTIONS[cause] ?? [
    cause === "denied" ? cause : "interrupted",
    interruption,
  ];
  return createState(name, message, interruption);
}

/**
 * @param {Status} status
 * @param {MediaElement} media
 * @param {string} streamName As requested.
 * @param {PlayerState} previousState
 */
export function deriveState(status, media, streamName, previousState) {
  const unsupportedState = explainUnsupportedMedia(status, media);
  const hasFinished = status.interruptionCause === "ended" && media.isAtEnd;
  if (media.isAdvancing && !media.isPaused && !hasFinished) return unsupportedState ?? explainPlayback(status, media);
  if (status.interruption) {
    const cdnProblem = media.overflowProblem ?? (media.hasOverflowSource ? LOADING_FROM_CDN : undefined);
    const { name, message, detail } = explainInterruption(status, streamName, cdnProblem);
    return createState(name, media.isPaused ? message.replace(WAITING_ADVICE, PAUSED_ADVICE) : message, detail);
  }
  if (unsupportedState) return unsupportedState;
  // A pause of a playing video needs no message, which would cover the picture.
  if (media.isPaused && previousState.name !== "playing" && previousState.message) {
    return createState("paused", "The match is live, and the video is paused. Press play to watch.");
  }
  if (media.isPaused || (media.hasPlayed && media.isSuspended)) return createState("paused");
  return media.hasPlayed ? STALLED_STATE : CONNECTING_STATE;
}
