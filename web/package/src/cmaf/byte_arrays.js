/** @import {Bytes} from "../messages.js" */

/** @param {Bytes[]} arrays */
export function joinBytes(arrays) {
  const result = new Uint8Array(arrays.reduce((size, array) => size + array.length, 0));
  arrays.reduce((offset, array) => (result.set(array, offset), offset + array.length), 0);
  return result;
}

/**
 * The size of the whole CMAF chunks at the start of `bytes`. A chunk ends with an mdat box.
 * @param {Bytes} bytes
 */
export function findChunksEnd(bytes) {
  const MDAT = 0x6d646174;
  const HEADER_SIZE = 8;
  const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  let end = 0;
  for (let offset = 0; offset + HEADER_SIZE <= bytes.length;) {
    const size = view.getUint32(offset);
    // A box without a 32-bit size is passed on at the end of the response.
    if (size < HEADER_SIZE || offset + size > bytes.length) break;
    if (view.getUint32(offset + 4) === MDAT) end = offset + size;
    offset += size;
  }
  return end;
}
