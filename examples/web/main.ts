// Build: npm install --no-save ../../build/fogrelay-player-*.tgz && npm run build
// Serve dist/, and open it with ?site=LINK, where LINK is what `fogrelay up` or `fogrelay web` prints.
// Without `site`, the page's own server must answer cluster.json and token.
import { FogrelayPlayer } from "fogrelay-player";

const siteUrl = new URL(new URLSearchParams(location.search).get("site") ?? ".", location.href);
const viewerId = crypto.getRandomValues(new Uint32Array(1))[0];

function setText(id: string, text: string): void {
  document.getElementById(id)!.textContent = text;
}

async function getToken(): Promise<string> {
  const response = await fetch(new URL(`token?viewer=${viewerId}`, siteUrl), { cache: "no-store" });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response.text();
}

const video = document.querySelector("video")!;
const clusterUrl = new URL("cluster.json", siteUrl);
const player = new FogrelayPlayer({ video, clusterUrl, getToken });

player.addEventListener("statechange", ({ detail }) => {
  setText("state", `${detail.name} ${detail.message} ${detail.detail}`);
});
player.addEventListener("skip", ({ detail }) => console.warn("skipped", detail.sequence));
document.getElementById("leave")!.onclick = () => player.destroy();
setInterval(() => {
  const { playedCount, skippedCount } = player.getStatistics();
  setText("statistics", `${playedCount} chunks played, ${skippedCount} skipped`);
}, 1000);
