// Prints a URL for a media player, and then statistics each second, for DURATION_S seconds:
// node serve_stream.js CLUSTER_JSON TOKEN_FILE DURATION_S
const { readFileSync } = require("fs");
const { FogrelayService } = require("fogrelay-player/node.cjs");

const [clusterPath, tokenPath, durationSeconds] = process.argv.slice(2);
const service = new FogrelayService({
  clusterJson: readFileSync(clusterPath, "utf8"),
  token: readFileSync(tokenPath, "utf8"),
});
service.on("notice", ({ name, message }) => console.log(`${name}: ${message}`));
service.getUrl().then((url) => console.log(`url: ${url}`));

const timer = setInterval(() => {
  const { playedCount, skippedCount, fogBytes, edgeBytes } = service.getStatistics();
  console.log(`played=${playedCount} skipped=${skippedCount} fog_bytes=${fogBytes} edge_bytes=${edgeBytes}`);
}, 1000);
setTimeout(() => {
  clearInterval(timer);
  service.destroy();
}, 1000 * Number(durationSeconds));
