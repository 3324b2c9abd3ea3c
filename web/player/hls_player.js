// How both pages create hls.js, and limit its bitrate.

// At an underrun, the clock of the audio output can stop this far past the end of the playlist.
const MAX_OVERRUN_SECONDS = 1;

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
  return new Player(config);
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
