// Keeps the player below the viewer's ceiling, and off each rendition that it cannot decode.

/** @import {Rendition} from "../index.js" */

export class RenditionCeiling {
  /** The viewer's limit. 0 means none. */
  maxBitrateKbps = 0;
  /** @type {Map<number, number>} The track id of each undecodable bitrate. */
  #trackIdsByKbps = new Map();

  /** The limits for the module. */
  getLimits() {
    return { maxBitrateKbps: this.maxBitrateKbps, excludedTrackIds: [...this.#trackIdsByKbps.values()] };
  }

  /** @param {Rendition[]} renditions */
  selectDecodable(renditions) {
    return renditions.filter(({ bitrateKbps }) => !this.#trackIdsByKbps.has(bitrateKbps));
  }

  /**
   * Returns false, with no effect, if `renditions` has no decodable one below `undecodableKbps`.
   * @param {number} undecodableKbps
   * @param {Rendition[]} renditions Includes the excluded ones.
   */
  excludeRendition(undecodableKbps, renditions) {
    const rendition = renditions.find(({ bitrateKbps }) => bitrateKbps === undecodableKbps);
    const hasLowerRendition = this.selectDecodable(renditions).some(({ bitrateKbps }) => bitrateKbps < undecodableKbps);
    if (!rendition || !hasLowerRendition) return false;
    this.#trackIdsByKbps.set(undecodableKbps, rendition.trackId);
    return true;
  }

  clearExclusions() {
    this.#trackIdsByKbps.clear();
  }
}
