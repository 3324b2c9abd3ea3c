// Selects one of the CDN's URLs for a reader, which cannot change to another by itself.
import { get as getHttp } from "http";
import { get as getHttps } from "https";

const PROBE_TIMEOUT_MS = 1000;

/**
 * @param {string} url
 * @returns {Promise<boolean>}
 */
function probeUrl(url) {
  const result = new Promise((resolve, reject) => {
    const request = (url.startsWith("https:") ? getHttps : getHttp)(url, (response) => {
      resolve(Number(response.statusCode) < 400);
      request.abort();
    }).on("error", reject);
    const handleTimeout = () => {
      resolve(false);
      request.abort();
    };
    setTimeout(handleTimeout, PROBE_TIMEOUT_MS).unref();
  });
  return result.catch(() => false);
}

/**
 * Returns the first of `urls` that answers without an error, or the first if none does.
 * @param {string[]} urls
 */
export async function findWorkingUrl(urls) {
  for (const url of urls.length > 1 ? urls : []) {
    if (await probeUrl(url)) return url;
  }
  return urls[0];
}
