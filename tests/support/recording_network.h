// A Network that keeps what is sent, for tests to deliver, alter or drop.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "core/node.h"

namespace fogrelay {

struct SentDatagram {
  Address destination;
  Bytes bytes;
};

class RecordingNetwork final : public Network {
 public:
  void send(const Address& destination, ByteView header, ByteView payload) override {
    Bytes bytes(header.size() + payload.size());
    std::ranges::copy(payload, std::ranges::copy(header, bytes.begin()).out);
    datagrams.push_back({destination, std::move(bytes)});
  }
  void send_from_alternate_port(const Address& destination, ByteView datagram) override {
    send(destination, datagram, {});
  }
  [[nodiscard]] TimePoint get_flush_time() const override { return flush_time; }
  std::vector<SentDatagram> take_datagrams() { return std::exchange(datagrams, {}); }

  std::vector<SentDatagram> datagrams;
  TimePoint flush_time = infinite_past;
};

}  // namespace fogrelay
