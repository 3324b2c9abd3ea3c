"""The page's queue of WebRTC setups, in Node.js with a mock RTCPeerConnection."""

from pathlib import Path

from processes import run_command

MODULE_PATH = Path(__file__).parents[2] / "web/package/src/peer_connections.js"

# As in a browser, an operation that is pending when its connection closes never settles.
SCRIPT = """
const { PeerConnections } = await import(process.argv[1]);
globalThis.RTCRtpScriptTransform = class {};
globalThis.RTCPeerConnection = class {
  static generateCertificate = async () => ({});
  createOffer = async () => ({ sdp: "a=rtpmap:111 opus/48000/2" });
  addTransceiver = () => ({ receiver: {} });
  createDataChannel = () => ({});
  setLocalDescription = () => new Promise(() => {});
  close = () => {};
};
const peers = new PeerConnections({ postMessage: ({ id }) => console.log(id) });
peers.openConnection({ id: 1 });
peers.openConnection({ id: 2 });
setTimeout(() => peers.closeConnection(1));
"""


def test_the_next_setup_starts_when_a_connection_is_closed_during_its_setup():
    result = run_command("node", "--input-type=module", "-e", SCRIPT, MODULE_PATH.as_uri())
    assert result.stdout.split() == ["1", "2"]
