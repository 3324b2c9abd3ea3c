// How both pages create hls.js, and limit its bitrate.

// At an underrun, the clock of the audio output can stop this far past the end of the playlist.
const MAX_OVERRUN_SECONDS = 1;
// The media of a part can end this long after its time in the playlist, because of reordered frames.
const MAX_PART_LEAD_SECONDS = 0.5;

/** @typedef {{index: number, duration: number, loaded: boolean}} Part */

/**
 * hls.js 1.7.5 selects a part by the end of its buffer, and thus omits the short last part of a segment if
 * the next segment is listed. An open GOP then fails to decode: see journal/bugs/overflow-stalls-before-last-part.md.
 * @param {Part[]} parts
 * @param {number} selectedIndex
 * @returns {number} The index of the first omitted part, or else `selectedIndex`.
 */
function findOmittedPart(parts, selectedIndex) {
  if (parts[selectedIndex]?.index !== 0) return selectedIndex;
  let omittedSeconds = 0;
  for (let index = selectedIndex; index > 0 && omittedSeconds <= MAX_PART_LEAD_SECONDS; index--) {
    const previousPart = parts[index - 1];
    if (previousPart?.loaded) return index;
    omittedSeconds += previousPart?.duration ?? 0;
  }
  return selectedIndex;
}

/**
 * Returns a player that stays at the end of a playlist that has stopped growing. hls.js would seek
 * back to `liveSyncPosition` after each reload, and repeat the last seconds.
 * @param {any} Hls
 * @param {object} config
 * @returns {any}
 */
export function createHlsPlayer(Hls, config) {
  /** @type {any} */
  const Player = class extends Hls {
    get liveSyncPosition() {
      const overrunSeconds = this.media?.currentTime - this.latestLevelDetails?.edge;
      return overrunSeconds > 0 && overrunSeconds < MAX_OVERRUN_SECONDS ? null : super.liveSyncPosition;
    }
  };
  const player = new Player(config);
  for (const controller of [player.streamController, player.audioStreamController]) {
    const getNextPart = controller.getNextPart.bind(controller);
    controller.getNextPart = (/** @type {Part[]} */ parts, /** @type {unknown[]} */ ...rest) =>
      findOmittedPart(parts, getNextPart(parts, ...rest));
  }
  return player;
}

/**
 * @param {{levels: {averageBitrate: number}[], autoLevelCapping: number}} player Its levels ascend.
 * @param {number} maxBitrateKbps 0 means no limit.
 * @param {number[]} bitratesKbps The declared mean rates of the stream's renditions, if known.
 */
export function limitBitrate(player, maxBitrateKbps, bitratesKbps = []) {
  const { levels } = player;
  if (levels.length === 0) return;
  // The ceiling refers to declared rates, and a playlist has measured ones.
  const rates =
    bitratesKbps.length === levels.length ? bitratesKbps : levels.map((level) => level.averageBitrate / 1000);
  const allowedCount = rates.filter((rate) => rate <= maxBitrateKbps).length;
  player.autoLevelCapping = maxBitrateKbps ? Math.max(0, allowedCount - 1) : -1;
}
