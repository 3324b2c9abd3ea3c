// Decrypts the packets of an edge's open channels on the driver's threads. The replay window and
// the client's address are checked afterwards, on the role's thread.
#pragma once

#include "base/concurrent_map.h"
#include "base/input_decoder.h"
#include "transport/channel_server.h"

namespace fogrelay::edge {

class PacketOpener {
 public:
  // For the role's thread, when a channel opens and closes.
  void add_channel(ConnectionId id, PeerIndex peer, const Key256& client_key) {
    channels_.set_value(id, {client_key, peer});
  }
  void remove_channel(ConnectionId id) { channels_.remove_key(id); }

  // See InputDecoder::decode_datagram. Repair requests are sheddable.
  [[nodiscard]] DecodeResult decode_datagram(ByteView datagram, Bytes& output) const;
  // `bytes` is the output of decode_datagram, which the result references.
  [[nodiscard]] static ChannelServer::OpenedMessage read_message(ByteView bytes);

 private:
  struct Channel {
    Key256 client_key{};
    PeerIndex peer = 0;
  };

  ConcurrentMap<ConnectionId, Channel, 256> channels_;
};

}  // namespace fogrelay::edge
