// The player versions that the loaders support. docs/own-players.md lists the tested releases.

const MAJOR_VERSIONS = { "hls.js": [1], "dash.js": [4, 5], "Shaka Player": [4, 5] };

/**
 * Returns why no loader supports this player, or an empty text.
 * @param {keyof MAJOR_VERSIONS} name
 * @param {unknown} version Such as "1.5.20" or "v4.3.16".
 */
export function findVersionProblem(name, version) {
  const majorVersions = MAJOR_VERSIONS[name];
  if (majorVersions.includes(Number(/^v?(\d+)\./.exec(String(version))?.[1]))) return "";
  return `the loader needs ${name} in version ${majorVersions.join(" or ")}, not ${version}`;
}
