// Replies that the edge has decided to send. A sending thread encrypts them, which is half of the
// work for a status. See journal/edge-threads.md.
#pragma once

#include <vector>

#include "transport/channel_server.h"
#include "transport/paced_network.h"

namespace fogrelay::edge {

class ReplyBatch final : public ReplySink {
 public:
  // `network` is the one that `paced_network` wraps. Both must outlive *this.
  ReplyBatch(PacedNetwork& paced_network, Network& network)
      : paced_network_(paced_network), network_(network) {}

  void add_reply(const Peer& peer, ReplyPrefix prefix, std::uint64_t counter,
                 ByteView message) override;
  void flush_replies();

 private:
  struct Reply {
    Address destination;
    ReplyPrefix prefix{};
    std::uint32_t size = 0;  // Of its message in Task::messages.
    std::uint64_t counter = 0;
    Key256 key{};
  };
  struct Task {
    std::vector<Reply> replies;
    Bytes messages;

    void operator()(Network& network) const;
  };

  PacedNetwork& paced_network_;
  Network& network_;
  Task task_;
  std::size_t wire_size_ = 0;
};

}  // namespace fogrelay::edge
