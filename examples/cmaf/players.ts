// An app's existing player needs one more line, before it loads the manifest. Its DRM settings stay as they are.
import { MediaPlayer } from "dashjs";
import { FogrelayGateway } from "fogrelay-player/cmaf.js";
import Hls from "hls.js";
import shaka from "shaka-player";

function createGateway(manifestUrl: string): FogrelayGateway {
  const gateway = new FogrelayGateway({
    clusterUrl: "/live/cluster.json",
    getToken: async () => (await fetch("/live/token")).text(),
    cdnUrl: manifestUrl,
  });
  gateway.addEventListener("statechange", ({ detail }) => console.log(detail.name, detail.detail));
  return gateway;
}

export function playInHls(video: HTMLVideoElement, manifestUrl: string): void {
  const hls = new Hls();
  createGateway(manifestUrl).attachHls(hls);
  hls.loadSource(manifestUrl);
  hls.attachMedia(video);
}

export async function playInShaka(video: HTMLVideoElement, manifestUrl: string): Promise<void> {
  const player = new shaka.Player();
  createGateway(manifestUrl).attachShaka(player, shaka);
  await player.attach(video);
  await player.load(manifestUrl);
}

export function playInDash(video: HTMLVideoElement, manifestUrl: string): void {
  const player = MediaPlayer().create();
  createGateway(manifestUrl).attachDash(player);
  player.initialize(video, manifestUrl, true);
}
