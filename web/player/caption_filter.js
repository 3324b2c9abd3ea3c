// Selects the two caption channels of a CEA-608 field. The parser would show the characters of the text
// services and of the extended data services (XDS) among theirs.

const CHANNEL_FLAG = 0x08;
const CAPTION_MODE_COMMANDS = [0x20, 0x25, 0x26, 0x27, 0x29, 0x2f];
const TEXT_MODE_COMMANDS = [0x2a, 0x2b];
const ERASE_COMMANDS = [0x2c, 0x2e]; // These apply to the captions in either mode.

export class CaptionFilter {
  /** @type {Set<number>} */
  #textChannels = new Set();
  #isSelected = false; // Characters belong to the service of the last control code.

  /**
   * Takes the field's byte pairs in order, without their parity bits.
   * @param {number} first
   * @param {number} second
   */
  acceptPair(first, second) {
    if (first === 0 || first >= 0x20) return this.#isSelected;
    if (first < 0x10) return (this.#isSelected = false); // XDS.
    const channel = first & CHANNEL_FLAG;
    const command = [0x14, 0x15].includes(first - channel) ? second : 0;
    if (TEXT_MODE_COMMANDS.includes(command)) this.#textChannels.add(channel);
    if (CAPTION_MODE_COMMANDS.includes(command)) this.#textChannels.delete(channel);
    this.#isSelected = !this.#textChannels.has(channel);
    return this.#isSelected || ERASE_COMMANDS.includes(command);
  }
}
