// The bundler substitutes these for the globals of browsers that Node.js 8 lacks.
import "core-js/modules/es.object.from-entries.js";
import { randomFillSync } from "crypto";

export { performance } from "perf_hooks";
export { TextDecoder, TextEncoder } from "util";
export const crypto = { getRandomValues: randomFillSync };
