// Keeps the player below the viewer's ceiling, and below each rendition that it cannot decode.

/** @import {Rendition} from "../index.js" */

export class RenditionCeiling {
  /** The viewer's limit. 0 means none. */
  maxBitrateKbps = 0;
  #undecodableKbps = Infinity;

  /** The limit for the module. 0 means none. */
  getLimitKbps() {
    const limitKbps = Math.min(this.maxBitrateKbps || Infinity, this.#undecodableKbps - 1);
    return Number.isFinite(limitKbps) ? limitKbps : 0;
  }

  /** @param {Rendition[]} renditions */
  selectDecodable(renditions) {
    return renditions.filter(({ bitrateKbps }) => bitrateKbps < this.#undecodableKbps);
  }

  /**
   * Returns false, with no effect, if `renditions` has none below `undecodableKbps`.
   * @param {number} undecodableKbps
   * @param {Rendition[]} renditions
   */
  excludeRendition(undecodableKbps, renditions) {
    if (!renditions.some(({ bitrateKbps }) => bitrateKbps < undecodableKbps)) return false;
    this.#undecodableKbps = Math.min(this.#undecodableKbps, undecodableKbps);
    return true;
  }

  clearExclusions() {
    this.#undecodableKbps = Infinity;
  }
}
