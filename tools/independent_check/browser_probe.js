// Runs before the page's script and before the worker's, and posts what crosses their boundaries to
// browser_player.py: the player's events, the frames for the decoder, and every datagram.
const REPORT_INTERVAL_MS = 200;
const STRIPE_HEADER_SIZE = 16;
const INDEX_SIZE = 8;
const HTTP_GONE = 410;
const CRC_TABLE = Int32Array.from({ length: 256 }, (_, value) => {
  for (let bit = 0; bit < 8; bit++) value = (value >>> 1) ^ (value & 1 ? 0xedb88320 : 0);
  return value;
});
const entries = [];
let lastTimeMs = 0;

function addEntry(event, fields) {
  // A request and its reply can share a millisecond, and the rules need their order.
  lastTimeMs = Math.max(Date.now(), lastTimeMs + 0.002);
  entries.push({ ...fields, event, time: lastTimeMs });
}

/** Calls `observer` with the receiver and the arguments before each call of the method. */
function observeMethod(object, name, observer) {
  const method = object[name];
  object[name] = function (...parameters) {
    observer(this, ...parameters);
    return method.apply(this, parameters);
  };
}

function computeCrc32(bytes) {
  let crc = -1;
  for (let index = 0; index < bytes.length; index++) crc = CRC_TABLE[(crc ^ bytes[index]) & 0xff] ^ (crc >>> 8);
  return ~crc >>> 0;
}

/** Yields the contents after each 32-bit size. That of an MP4 box includes its own 4 bytes. */
function* splitBySize(bytes, includedSize) {
  const view = new DataView(bytes.buffer, bytes.byteOffset);
  for (let offset = 0; offset < bytes.length; ) {
    const end = offset + 4 + view.getUint32(offset) - includedSize;
    yield bytes.subarray(offset + 4, end);
    offset = end;
  }
}

function recordFrames(segment) {
  for (const box of splitBySize(segment, 4)) {
    if (String.fromCharCode(...box.subarray(0, 4)) !== "mdat") continue;
    let index = null;
    for (const unit of splitBySize(box.subarray(4), 0)) {
      const type = unit[0] & 0x1f;
      if (type === 6) index ??= parseInt(String.fromCharCode(...unit.subarray(-INDEX_SIZE - 1, -1)), 16);
      if (type > 5) continue;
      addEntry("frame", { index, checksum: computeCrc32(unit) });
      index = null;
    }
  }
}

function observePage() {
  observeMethod(SourceBuffer.prototype, "appendBuffer", (_, segment) => recordFrames(segment));
  observeMethod(Worker.prototype, "postMessage", (_, { type }) => type === "start" && addEntry("start"));
  observeMethod(EventTarget.prototype, "dispatchEvent", (_, { type, detail }) => {
    addEntry(type, detail);
    if (type !== "play") console.info(type, JSON.stringify(detail));
  });
  const video = document.querySelector("video");
  const recordPicture = () => {
    addEntry("picture");
    video.requestVideoFrameCallback(recordPicture);
  };
  video.requestVideoFrameCallback(recordPicture);
}

function recordDatagram(data, fields) {
  const bytes = new Uint8Array(data);
  const isControl = bytes[0] >> 6 === 1;
  addEntry("datagram", { ...fields, bytes: (isControl ? bytes : bytes.subarray(0, STRIPE_HEADER_SIZE)).toHex() });
}

/** A WebSocket message has a 16-bit size before each datagram. */
function recordMessage(data, fields) {
  for (let bytes = new Uint8Array(data); bytes.length > 0; ) {
    const end = 2 + ((bytes[0] << 8) | bytes[1]);
    recordDatagram(bytes.subarray(2, end), fields);
    bytes = bytes.subarray(end);
  }
}

function observeWorker() {
  const peers = new Map(); // IP:PORT by connection id, and by data channel.
  observeMethod(self, "postMessage", (_, messages) => {
    for (const { type, id, addresses } of messages) if (type === "openPeer") peers.set(id, addresses[0]);
  });
  addEventListener("message", ({ data }) => data.channel && peers.set(data.channel, peers.get(data.id)));
  observeMethod(RTCDataChannel.prototype, "send", (channel, data) =>
    recordDatagram(data, { peer: peers.get(channel), isSent: true }),
  );
  addEventListener("rtctransform", ({ transformer: { readable, options } }) => {
    const { id } = options;
    const transform = (frame, controller) => {
      const timestamp = frame.getMetadata().rtpTimestamp;
      recordDatagram(frame.data, { peer: peers.get(id), isSent: false, id, timestamp });
      controller.enqueue(frame);
    };
    readable.getReader = () => readable.pipeThrough(new TransformStream({ transform })).getReader();
  });
  self.WebSocket = class extends WebSocket {
    constructor(url) {
      super(url);
      const peer = new URL(url).host;
      observeMethod(this, "send", (_, data) => recordMessage(data, { peer, isSent: true }));
      this.addEventListener("message", ({ data }) => recordMessage(data, { peer, isSent: false }));
    }
  };
}

async function reportEntries() {
  const { status } = await fetch("/", { method: "POST", body: JSON.stringify(entries.splice(0)) });
  if (status === HTTP_GONE) self.fogrelayPlayer?.destroy();
  setTimeout(reportEntries, REPORT_INTERVAL_MS);
}

if (self.document) observePage();
else observeWorker();
reportEntries();
