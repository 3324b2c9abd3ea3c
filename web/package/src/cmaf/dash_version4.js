// Presents dash.js 4 with the interfaces that dash_loader.js uses of version 5.

/** @typedef {{id: string, isSelected: boolean, selectRepresentation: () => void}} Representation */

/**
 * Version 4 leaves the app's RequestModifier to the loader.
 * @param {any} httpRequest
 * @param {any} modifier
 */
async function applyModifier({ url, method, headers, withCredentials, request: { range } }, modifier) {
  const credentials = withCredentials ? "include" : undefined;
  const request = { url, method, headers: { ...headers, ...(range && { Range: `bytes=${range}` }) }, credentials };
  await modifier?.modifyRequest?.(request);
  const xhr = {
    withCredentials: request.credentials === "include",
    setRequestHeader: (/** @type {string} */ name, /** @type {string} */ value) => (request.headers[name] = value),
  };
  modifier?.modifyRequestHeader?.(xhr, { url: request.url });
  return {
    url: request.url,
    headers: Object.entries(request.headers).filter(([, value]) => value),
    credentials: xhr.withCredentials ? "include" : "same-origin",
  };
}

/**
 * Returns the request and the result of version 5. The result also gets the members of version 4's response.
 * @param {any} httpRequest
 * @param {any} modifier
 */
export function convertRequest(httpRequest, modifier) {
  /** @type {any} */
  const result = { status: 0, headers: {} };
  const onloadend = () => {
    const headerLines = Object.entries(result.headers).map(([name, value]) => `${name}: ${value}\r\n`);
    Object.assign(result, { response: result.data, responseURL: result.url, responseHeaders: headerLines.join("") });
    httpRequest.onload();
    httpRequest.onend();
  };
  const { url, method, timeout, progress: onprogress, onabort } = httpRequest;
  const request = {
    ...{ url, method, timeout, responseType: httpRequest.request.responseType },
    applyModifier: () => applyModifier(httpRequest, modifier),
    customData: { onprogress, onabort, onloadend },
  };
  return [request, result];
}

/**
 * @param {any} player
 * @returns {Representation[]}
 */
export function listRepresentations(player) {
  /** @type {{id: string}[]} In the order of the quality indices. */
  const representations = player.getCurrentTrackFor("video")?.bitrateList ?? [];
  return representations.map(({ id }, index) => ({
    id,
    isSelected: player.getQualityFor("video") === index,
    selectRepresentation: () => player.setQualityFor("video", index),
  }));
}
