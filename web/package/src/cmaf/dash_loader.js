// Connects dash.js, by extending its two loaders.
import { describeError } from "../resource_loading.js";
import { findChunksEnd, joinBytes } from "./byte_arrays.js";
import * as version4 from "./dash_version4.js";
import { ObjectDownload } from "./object_download.js";

/** @import {FogrelayGateway} from "../../cmaf.js" */
/** @import {Bytes} from "../messages.js" */
/** @import {PlayerAdapter} from "./video_selection.js" */
/** @typedef {Pick<FogrelayGateway, "fetch" | "coversUrl">} Gateway */

/**
 * dash.js removes the callbacks from `request.customData` when it no longer needs them.
 * @type {(gateway: Gateway, request: any, result: any, isProgressive: boolean) => Promise<void>}
 */
async function loadObject(gateway, request, result, isProgressive) {
  const callbacks = request.customData;
  /** @type {Bytes[]} */
  let blocks = [];
  let size = 0;
  const download = new ObjectDownload(gateway, {
    createRequest: async (signal) => {
      const { url, headers, credentials } = (await request.applyModifier?.()) ?? request;
      return new Request(url, { headers, credentials, signal });
    },
    timeoutMs: request.timeout,
    handleHead: ({ status, statusText, url }, headers) => Object.assign(result, { status, statusText, url, headers }),
    handleBytes: (bytes, response) => {
      blocks.push(bytes);
      size += bytes.length;
      const progress = { lengthComputable: false, noTrace: true };
      if (!isProgressive || !response.ok) return callbacks.onprogress?.(progress);
      const joinedBytes = joinBytes(blocks);
      const end = findChunksEnd(joinedBytes);
      blocks = [joinedBytes.subarray(end)];
      callbacks.onprogress?.(end > 0 ? { ...progress, data: joinedBytes.slice(0, end).buffer } : progress);
    },
  });
  let hasEnded = false;
  callbacks.abort = () => {
    if (hasEnded) return;
    hasEnded = true;
    download.abort();
    callbacks.onabort?.();
  };
  try {
    await download.result;
    const { buffer } = joinBytes(blocks);
    result.data = request.responseType === "arraybuffer" ? buffer : new TextDecoder().decode(buffer);
    callbacks.onprogress?.({ lengthComputable: true, loaded: size, total: size });
  } catch (error) {
    Object.assign(result, { status: 0, statusText: describeError(error) });
  }
  if (hasEnded) return;
  hasEnded = true;
  callbacks.onloadend?.();
}

/**
 * @param {Gateway} gateway
 * @param {boolean} isProgressive
 * @param {boolean} isVersion4
 */
function createExtension(gateway, isProgressive, isVersion4) {
  /** @type {(this: any, config: any) => object} */
  return function (config) {
    const { parent } = this;
    const { load, abort } = parent; // dash.js then replaces them with the result's.
    /** @type {WeakMap<object, {abort(): void}>} By the request of dash.js. */
    const ownCallbacks = new WeakMap();
    return {
      load: (/** @type {any} */ playerRequest, /** @type {any} */ playerResult) => {
        const [request, result] = isVersion4
          ? version4.convertRequest(playerRequest, config?.requestModifier)
          : [playerRequest, playerResult];
        const isCovered = request.method === "GET" && request.responseType !== "json" && gateway.coversUrl(request.url);
        if (!isCovered) return load.call(parent, playerRequest, playerResult);
        if (isVersion4) playerRequest.response = result;
        ownCallbacks.set(playerRequest, request.customData);
        loadObject(gateway, request, result, isProgressive);
        return true;
      },
      abort: (/** @type {any} */ request) =>
        ownCallbacks.has(request) ? ownCallbacks.get(request)?.abort() : abort.call(parent, request),
    };
  };
}

/**
 * @param {any} player
 * @returns {version4.Representation[]}
 */
function listRepresentations(player) {
  /** @type {{id: string}[]} */
  const representations = player.getRepresentationsByType("video") ?? [];
  return representations.map(({ id }) => ({
    id,
    isSelected: player.getCurrentRepresentationForType("video")?.id === id,
    selectRepresentation: () => player.setRepresentationForTypeById("video", id, false),
  }));
}

/**
 * @param {Gateway} gateway
 * @param {any} player
 * @returns {PlayerAdapter}
 */
export function connectDash(gateway, player) {
  const isVersion4 = player.getVersion().startsWith("4.");
  player.extend("FetchLoader", createExtension(gateway, true, isVersion4), true);
  player.extend("XHRLoader", createExtension(gateway, false, isVersion4), true);
  const updateAbrSettings = (/** @type {object} */ abr) => player.updateSettings({ streaming: { abr } });
  const getAbrSettings = () => player.getSettings().streaming.abr;
  return {
    getMedia: () => (player.isReady() ? player.getVideoElement() : null),
    listVideos: () => {
      if (!player.isReady() || !player.getActiveStream()) return [];
      const representations = isVersion4 ? version4.listRepresentations(player) : listRepresentations(player);
      return representations.map(({ id, isSelected, selectRepresentation }) => ({
        names: [id],
        selectVideo: () => {
          if (getAbrSettings().autoSwitchBitrate.video) updateAbrSettings({ autoSwitchBitrate: { video: false } });
          if (!isSelected) selectRepresentation();
        },
      }));
    },
    releaseVideo: () => updateAbrSettings({ autoSwitchBitrate: { video: true } }),
    limitBitrate: (bitrateKbps) => {
      const previousKbps = getAbrSettings().maxBitrate.video;
      updateAbrSettings({ maxBitrate: { video: previousKbps > 0 ? Math.min(previousKbps, bitrateKbps) : bitrateKbps } });
      return () => updateAbrSettings({ maxBitrate: { video: previousKbps } });
    },
  };
}
