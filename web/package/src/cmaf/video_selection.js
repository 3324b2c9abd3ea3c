// Makes an HLS or DASH player load the video that fogrelay delivers.

/** @import {Source} from "../messages.js" */

/**
 * @typedef {object} Video One of the player's renditions.
 * @property {string[]} names Its ids in the MPD's periods, or the URLs of its media playlist.
 * @property {() => void} selectVideo Turns the player's own adaptation off. It is called repeatedly.
 */

/**
 * @typedef {object} PlayerAdapter
 * @property {() => HTMLMediaElement | null} getMedia
 * @property {() => Video[]} listVideos Those that the player can play.
 * @property {() => void} releaseVideo Turns the player's own adaptation on again.
 * @property {(bitrateKbps: number) => () => void} limitBitrate The result removes the limit.
 */

/**
 * A query may be the viewer's own, so only the paths count.
 * @param {Source["videos"][number]} video
 * @param {string} name
 */
function hasName({ representationId, pattern }, name) {
  if (representationId) return name === representationId;
  return new URL(name, location.href).pathname === pattern.split("?")[0];
}

export class VideoSelection {
  #adapter;
  #hasSelected = false;
  #limitKbps = 0;
  /** @type {(() => void) | undefined} */
  #removeLimit;

  /** @param {PlayerAdapter} adapter */
  constructor(adapter) {
    this.#adapter = adapter;
  }

  /**
   * Returns the tracks whose video the player cannot play, as for lack of a decoder or a key.
   * @param {Source} source
   * @param {number} limitKbps For the player's own adaptation. 0 means none.
   */
  updatePlayer(source, limitKbps) {
    const videos = this.#adapter.listVideos();
    const tracks = source.videos.map((track) => ({
      trackId: track.trackId,
      video: videos.find(({ names }) => names.some((name) => hasName(track, name))),
    }));
    const video = tracks.find(({ trackId }) => trackId === source.trackId)?.video;
    // A limit for hls.js is an index of its videos.
    this.#setLimit(video || videos.length === 0 ? 0 : limitKbps);
    if (video) video.selectVideo();
    else if (this.#hasSelected) this.#adapter.releaseVideo();
    this.#hasSelected = video !== undefined;
    // Without any match, the player has no manifest yet, or is in an advertisement.
    const unplayableTracks = tracks.filter((track) => !track.video);
    return unplayableTracks.length < tracks.length ? unplayableTracks.map(({ trackId }) => trackId) : undefined;
  }

  /** @param {number} limitKbps */
  #setLimit(limitKbps) {
    if (limitKbps === this.#limitKbps) return;
    this.#limitKbps = limitKbps;
    this.#removeLimit?.();
    this.#removeLimit = limitKbps ? this.#adapter.limitBitrate(limitKbps) : undefined;
  }
}
