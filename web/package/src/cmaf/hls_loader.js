// Connects hls.js, through its options fLoader and pLoader.
import { describeError } from "../resource_loading.js";
import { joinBytes } from "./byte_arrays.js";
import { ObjectDownload } from "./object_download.js";

/** @import {FogrelayGateway} from "../../cmaf.js" */
/** @import {Bytes} from "../messages.js" */
/** @import {PlayerAdapter} from "./video_selection.js" */

/**
 * @param {Pick<FogrelayGateway, "fetch" | "coversUrl">} gateway
 * @param {any} OtherLoader Loads from other hosts.
 */
function createLoaderClass(gateway, OtherLoader) {
  return class {
    /** @type {any} */
    context = null;
    #hlsConfig;
    #otherLoader;
    /** @type {ObjectDownload | undefined} */
    #download;
    /** @type {any} Null unless #download is in progress. */
    #callbacks = null;
    /** @type {Response | undefined} */
    #response;

    /** @param {any} hlsConfig */
    constructor(hlsConfig) {
      this.#hlsConfig = hlsConfig;
      this.#otherLoader = new OtherLoader(hlsConfig);
    }

    get stats() {
      return this.#otherLoader.stats;
    }

    /** @type {(context: any, config: any, callbacks: any) => void} */
    load(context, config, callbacks) {
      this.context = context;
      if (!gateway.coversUrl(context.url)) return this.#otherLoader.load(context, config, callbacks);
      this.#callbacks = callbacks;
      this.#loadObject(config);
    }

    abort() {
      if (!this.#download) return this.#otherLoader.abort();
      const callbacks = this.#takeCallbacks();
      this.#download.abort();
      if (callbacks) this.stats.aborted = true;
      callbacks?.onAbort?.(this.stats, this.context, null);
    }

    destroy() {
      this.#takeCallbacks();
      this.#download?.abort();
      this.#otherLoader.destroy();
    }

    /** @param {string} name */
    getResponseHeader(name) {
      return this.#download ? this.#response?.headers.get(name) ?? null : this.#otherLoader.getResponseHeader?.(name);
    }

    getCacheAge() {
      return Number(this.getResponseHeader("age")) || null;
    }

    #takeCallbacks() {
      const callbacks = this.#callbacks;
      this.#callbacks = null;
      return callbacks;
    }

    /** @param {AbortSignal} signal */
    #createRequest(signal) {
      const { context } = this;
      const headers = new Headers(context.headers ?? {});
      if (context.rangeEnd) headers.set("Range", `bytes=${context.rangeStart}-${context.rangeEnd - 1}`);
      const options = { method: "GET", headers, signal };
      return this.#hlsConfig.fetchSetup?.(context, options) ?? new Request(context.url, options);
    }

    /** @param {any} config */
    async #loadObject(config) {
      const { context, stats } = this;
      // Up to version 1.5, hls.js passes onProgress also when it reads only the result of onSuccess.
      const isProgressive =
        this.#hlsConfig.progressive && Number.isFinite(config.highWaterMark) && this.#callbacks.onProgress;
      /** @type {Bytes[]} */
      const blocks = [];
      stats.loading.start = performance.now();
      const download = (this.#download = new ObjectDownload(gateway, {
        createRequest: (signal) => this.#createRequest(signal),
        timeoutMs: config.loadPolicy?.maxLoadTimeMs ?? config.timeout, // Version 1.4 has added loadPolicy.
        headTimeoutMs: config.loadPolicy?.maxTimeToFirstByteMs,
        handleHead: (response) => {
          this.#response = response;
          stats.loading.first = performance.now();
          stats.total = Number(response.headers.get("content-length"));
        },
        handleBytes: (bytes, response) => {
          stats.loaded += bytes.length;
          if (isProgressive && response.ok) this.#callbacks?.onProgress(stats, context, bytes.buffer, response);
          else blocks.push(bytes);
        },
      }));
      const outcome = await download.result.catch((error) => ({ status: 0, statusText: describeError(error) }));
      const callbacks = this.#takeCallbacks();
      if (!callbacks) return;
      if (!(outcome instanceof Response && outcome.ok)) return this.#handleFailure(outcome, config, callbacks);
      const { buffer } = joinBytes(blocks);
      const data = context.responseType === "arraybuffer" ? buffer : new TextDecoder().decode(buffer);
      stats.total = stats.loaded;
      stats.loading.end = performance.now();
      if (!isProgressive) callbacks.onProgress?.(stats, context, data, outcome);
      callbacks.onSuccess({ url: outcome.url, data, code: outcome.status }, stats, context, outcome);
    }

    /** @type {(outcome: {status: number, statusText: string}, config: any, callbacks: any) => void} */
    #handleFailure({ status, statusText }, config, callbacks) {
      const { context, stats } = this;
      // hls.js repeats other requests itself, but leaves those of the first manifest to a loader.
      if (context.type === "manifest") {
        this.#download = undefined;
        stats.loading.start = 0;
        this.#otherLoader.load(context, config, callbacks);
      } else if (this.#download?.hasTimedOut) {
        callbacks.onTimeout(stats, context, null);
      } else {
        callbacks.onError({ code: status, text: statusText }, context, this.#response ?? null, stats);
      }
    }
  };
}

/**
 * @param {Pick<FogrelayGateway, "fetch" | "coversUrl">} gateway
 * @param {any} hls
 * @returns {PlayerAdapter}
 */
export function connectHls(gateway, hls) {
  const { config } = hls;
  config.fLoader = createLoaderClass(gateway, config.fLoader ?? config.loader);
  config.pLoader = createLoaderClass(gateway, config.pLoader ?? config.loader);
  /** @type {() => any[]} In order of bitrate. */
  const listLevels = () => hls.levels;
  return {
    getMedia: () => hls.media,
    listVideos: () =>
      listLevels().map((level, index) => ({
        names: level.url,
        selectVideo: () => hls.manualLevel === index || (hls.loadLevel = index),
      })),
    releaseVideo: () => listLevels().length > 0 && (hls.loadLevel = -1),
    limitBitrate: (bitrateKbps) => {
      const previousIndex = hls.autoLevelCapping;
      const index = Math.max(0, listLevels().findLastIndex(({ bitrate }) => bitrate <= 1000 * bitrateKbps));
      hls.autoLevelCapping = previousIndex < 0 ? index : Math.min(index, previousIndex);
      return () => (hls.autoLevelCapping = previousIndex);
    },
  };
}
