// Connects Shaka Player, through a scheme plugin. A plugin serves all players of a page, so a request filter
// marks the requests of each one.
import { joinBytes } from "./byte_arrays.js";
import { ObjectDownload } from "./object_download.js";

/** @import {FogrelayGateway} from "../../cmaf.js" */
/** @import {Bytes} from "../messages.js" */
/** @import {PlayerAdapter} from "./video_selection.js" */
/** @typedef {Pick<FogrelayGateway, "fetch" | "coversUrl">} Gateway */

const PROGRESS_INTERVAL_MS = 100;
const ACCEPTED_STATUS = 202; // The object does not exist yet, so Shaka Player repeats the request.

/** @type {WeakMap<object, Gateway>} */
const gatewaysByRequest = new WeakMap();

/** @param {Response} response */
const isSuccess = ({ ok, status }) => ok && status !== ACCEPTED_STATUS;

/**
 * The parameters after `gateway` are those of shaka.extern.SchemePlugin.
 * @type {(shaka: any, gateway: Gateway, uri: string, request: any, type: number,
 *   reportProgress: (elapsedMs: number, size: number, remainingSize: number) => void,
 *   reportHeaders: (headers: Record<string, string>) => void) => unknown}
 */
function loadObject(shaka, gateway, uri, request, type, reportProgress, reportHeaders) {
  const { Category, Code, Severity } = shaka.util.Error;
  /** @type {(code: number, ...details: unknown[]) => Error} */
  const createError = (code, ...details) =>
    new shaka.util.Error(Severity.RECOVERABLE, Category.NETWORK, code, uri, ...details);
  /** @type {Bytes[]} */
  const blocks = [];
  /** @type {Record<string, string>} */
  let headers = {};
  let progress = { time: Date.now(), size: 0 };
  let size = 0;
  const updateProgress = (/** @type {number} */ totalSize) => {
    reportProgress(Date.now() - progress.time, size - progress.size, Math.max(0, totalSize - size));
    progress = { time: Date.now(), size };
  };
  const credentials = request.allowCrossSiteCredentials ? "include" : "same-origin";
  const download = new ObjectDownload(gateway, {
    createRequest: (signal) => new Request(uri, { headers: request.headers, credentials, signal }),
    timeoutMs: request.retryParameters.timeout,
    handleHead: (_, values) => reportHeaders((headers = values)),
    handleBytes: (bytes, response) => {
      blocks.push(bytes);
      size += bytes.length;
      if (Date.now() - progress.time > PROGRESS_INTERVAL_MS) updateProgress(Number(headers["content-length"] ?? 0));
      return isSuccess(response) && request.streamDataCallback?.(bytes);
    },
  });
  const result = download.result.then(
    (response) => {
      const { status, url } = response;
      const data = joinBytes(blocks).buffer;
      if (!isSuccess(response)) {
        throw createError(Code.BAD_HTTP_STATUS, status, new TextDecoder().decode(data), headers, type, url);
      }
      updateProgress(size);
      return { uri: url, originalUri: uri, originalRequest: request, data, status, headers };
    },
    (error) => {
      if (download.isAborted) throw createError(Code.OPERATION_ABORTED, type);
      throw download.hasTimedOut ? createError(Code.TIMEOUT, type) : createError(Code.HTTP_ERROR, error, type);
    },
  );
  return new shaka.util.AbortableOperation(result, async () => download.abort());
}

/**
 * @param {any} shaka
 * @param {Gateway} gateway
 * @param {any} player
 */
function routeRequests(shaka, gateway, player) {
  const { NetworkingEngine, HttpFetchPlugin, HttpXHRPlugin } = shaka.net;
  const otherPlugin = HttpFetchPlugin.isSupported() ? HttpFetchPlugin : HttpXHRPlugin;
  /** @type {(uri: string, request: any, type: number, ...callbacks: [any, any]) => unknown} */
  const handleRequest = (uri, request, ...parameters) => {
    const owner = gatewaysByRequest.get(request);
    return owner?.coversUrl(uri) && request.method === "GET"
      ? loadObject(shaka, owner, uri, request, ...parameters)
      : otherPlugin.parse(uri, request, ...parameters);
  };
  for (const scheme of ["http", "https"]) {
    NetworkingEngine.registerScheme(scheme, handleRequest, NetworkingEngine.PluginPriority.APPLICATION, true);
  }
  const { MANIFEST, SEGMENT } = NetworkingEngine.RequestType;
  /** @type {(type: number, request: object) => void} */
  const markRequest = (type, request) => {
    if (type === MANIFEST || type === SEGMENT) gatewaysByRequest.set(request, gateway);
  };
  player.getNetworkingEngine().registerRequestFilter(markRequest);
}

/**
 * Returns the variants of a multivariant playlist, and none for any other manifest.
 * @param {{uri: string, data: ArrayBuffer}} response
 */
function listHlsVariants({ uri, data }) {
  const tags = new TextDecoder().decode(data).match(/^#EXT-X-STREAM-INF:.*\s+\S+/gm) ?? [];
  return tags.map((tag) => ({
    url: new URL(String(/\S+$/.exec(tag)), new URL(uri, location.href)).href,
    bandwidths: (tag.match(/BANDWIDTH=\d+/g) ?? []).map((attribute) => Number(attribute.split("=")[1])),
  }));
}

/**
 * @param {Gateway} gateway
 * @param {any} player
 * @param {any} shaka
 * @returns {PlayerAdapter}
 */
export function connectShaka(gateway, player, shaka) {
  routeRequests(shaka, gateway, player);
  /** @type {ReturnType<typeof listHlsVariants>} */
  let hlsVariants = [];
  player.getNetworkingEngine().registerResponseFilter((/** @type {number} */ type, /** @type {any} */ response) => {
    const variants = type === shaka.net.NetworkingEngine.RequestType.MANIFEST ? listHlsVariants(response) : [];
    if (variants.length > 0) hlsVariants = variants;
  });
  /** @type {(track: any) => string[]} A variant has the ids of all periods, and HLS URIs as written. */
  const listNames = ({ originalVideoId, bandwidth }) => {
    // The early releases of version 4 give an HLS video no id.
    if (!originalVideoId) return hlsVariants.flatMap(({ url, bandwidths }) => (bandwidths.includes(bandwidth) ? url : []));
    const names = String(originalVideoId).split(",");
    return player.getManifestType?.() === "HLS" ? names.map((uri) => new URL(uri, getManifestUrl()).href) : names;
  };
  const getManifestUrl = () => new URL(player.getAssetUri(), location.href);
  let isAdaptive = true;
  return {
    getMedia: () => player.getMediaElement(),
    listVideos: () => {
      /** @type {any[]} */
      const tracks = player.getVariantTracks();
      const activeTrack = tracks.find(({ active }) => active);
      if (!activeTrack) return [];
      // Variants with the present audio go first.
      const isSameAudio = (/** @type {any} */ track) => track.audioId === activeTrack.audioId;
      const isSameLanguage = (/** @type {any} */ track) => track.language === activeTrack.language;
      return [...tracks.filter(isSameAudio), ...tracks.filter(isSameLanguage)].map((track) => ({
        names: listNames(track),
        selectVideo: () => {
          if (isAdaptive) player.configure("abr.enabled", (isAdaptive = false));
          if (!track.active) player.selectVariantTrack(track);
        },
      }));
    },
    releaseVideo: () => player.getNetworkingEngine() && player.configure("abr.enabled", (isAdaptive = true)),
    limitBitrate: (bitrateKbps) => {
      if (!player.getNetworkingEngine()) return () => {}; // The player is destroyed.
      const { maxBandwidth } = player.getConfiguration().abr.restrictions;
      const setLimit = (/** @type {number} */ bandwidth) =>
        player.getNetworkingEngine() && player.configure("abr.restrictions.maxBandwidth", bandwidth);
      setLimit(Math.min(maxBandwidth, 1000 * bitrateKbps));
      return () => setLimit(maxBandwidth);
    },
  };
}
