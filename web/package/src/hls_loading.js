// Downloads hls.js, which only a waiting viewer needs.
import { createImporter } from "./module_import.js";

const importModule = createImporter(() => import("hls.js"));

/** @returns {Promise<any>} The class Hls. */
export const importHls = async () => (await importModule()).default;
