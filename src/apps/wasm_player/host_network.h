// Carries a player's datagrams over the plain sockets of its host, which Node.js has.
#pragma once

#include "apps/wasm_player/page_host.h"
#include "base/byte_writer.h"
#include "base/node.h"

namespace fogrelay::wasm_player {

class HostNetwork final : public Network {
 public:
  void send(const Address& destination, ByteView header, ByteView payload) override {
    Bytes datagram{header.begin(), header.end()};
    append_bytes(datagram, payload);
    post_message({{"type", "sendDatagram"},
                  {"address", format_address(destination)},
                  {"isTcp", destination.transport == Transport::tcp}},
                 datagram);
  }
};

}  // namespace fogrelay::wasm_player
