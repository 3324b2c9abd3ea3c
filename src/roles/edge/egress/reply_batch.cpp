#include "roles/edge/egress/reply_batch.h"

#include <utility>

#include "base/byte_writer.h"
#include "base/peer_prefetcher.h"

namespace fogrelay::edge {
namespace {

constexpr std::size_t initial_reply_count = 32;
constexpr std::size_t typical_message_size = 100;

}  // namespace

void ReplyBatch::add_reply(const Peer& peer, ReplyPrefix prefix, std::uint64_t counter,
                           ByteView message) {
  const std::size_t wire_size = channel_packet::reply_header_size + message.size() +
                                noise::mac_size + peer.get_wire_overhead();
  if (!paced_network_.reserve_upload(wire_size, TrafficClass::control)) return;
  task_.replies.reserve(initial_reply_count);
  task_.messages.reserve(initial_reply_count * typical_message_size);
  task_.replies.push_back({peer.address, prefix, static_cast<std::uint32_t>(message.size()),
                           counter, peer.keys.server_key});
  append_bytes(task_.messages, message);
  wire_size_ += wire_size;
}

void ReplyBatch::flush_replies() {
  if (task_.replies.empty()) return;
  network_.send_in_background(std::exchange(wire_size_, 0), std::exchange(task_, {}));
}

void ReplyBatch::Task::operator()(Network& network) const {
  prefetch_destinations(network, replies, &Reply::destination);
  ByteView remainder = messages;
  for (const Reply& reply : replies) {
    network.send(reply.destination,
                 channel_packet::seal_packet(reply.key, reply.prefix, reply.counter,
                                             remainder.first(reply.size)),
                 {});
    remainder = remainder.subspan(reply.size);
  }
}

}  // namespace fogrelay::edge
