#include "roles/player/edges/path_prober.h"

#include <algorithm>

#include "transport/path_probe.h"

namespace fogrelay::player {
namespace {

constexpr Duration round_interval = 50ms;
constexpr Duration reply_timeout = 1s;
// Without replies, each round goes to the next edge, at a growing interval.
constexpr Duration min_search_interval = 250ms;
constexpr Duration max_search_interval = 1500ms;
constexpr std::uint32_t required_small_reply_count = 5;
constexpr std::uint32_t required_tcp_reply_count = 4;

}  // namespace

void PathProber::send_probes(TimePoint now, bool includes_tcp) {
  if (!measurement_) {
    measurement_ = Measurement{.first_nonce = random_.generate_integer(), .start_time = now};
  }
  Measurement& measurement = *measurement_;
  const bool is_answered = now - measurement.reply_time < reply_timeout;
  const Duration search_interval =
      std::clamp((now - measurement.start_time) / 4, min_search_interval, max_search_interval);
  if (now - measurement.round_time < (is_answered ? round_interval : search_interval)) return;

  const std::size_t index = (edges_.get_current_index() + measurement.round_count) % edges_.size();
  Address edge = is_answered ? measurement.edge : edges_[index].get_server_address();
  const std::uint64_t nonce = measurement.first_nonce + 2 * measurement.round_count;
  edge.transport = Transport::udp;
  // In the other order, both would share a GSO buffer, which a size filter may drop as a whole.
  send_path_probe(network_, edge, nonce, small_path_probe_size);
  if (is_answered || measurement.round_count == 0) {
    send_path_probe(network_, edge, nonce + 1, get_full_datagram_size(settings_));
  }
  edge.transport = Transport::tcp;
  if (includes_tcp && !measurement.has_udp_reply) {
    send_path_probe(network_, edge, nonce, small_path_probe_size);
  }
  measurement.round_time = now;
  ++measurement.round_count;
}

void PathProber::handle_reply(TimePoint now, const Address& source, std::uint64_t nonce,
                              std::size_t size) {
  if (!measurement_) return;
  Measurement& measurement = *measurement_;
  const std::uint64_t offset = nonce - measurement.first_nonce;
  if (offset / 2 >= measurement.round_count) return;
  measurement.reply_time = now;
  measurement.edge = source;
  if (!measurement.first_counted_round) measurement.first_counted_round = measurement.round_count;
  const bool is_udp = source.transport == Transport::udp;
  measurement.has_udp_reply |= is_udp;
  if (offset % 2 == 1) {
    measurement.result = size > path_probe_header_size ? PathState::full_udp : PathState::undecided;
  }
  if (measurement.result || offset / 2 < *measurement.first_counted_round) return;
  if (is_udp && ++measurement.small_reply_count == required_small_reply_count) {
    measurement.result = PathState::small_udp;
  }
  // A browser's UDP probes wait for its WebRTC handshake, which takes longer than a WebSocket's.
  const Address udp_address{source.ip, source.port};
  if (network_.is_reachable(udp_address) && !network_.is_connected(udp_address)) return;
  if (!measurement.has_udp_reply && ++measurement.tcp_reply_count == required_tcp_reply_count) {
    measurement.result = PathState::tcp_only;
  }
}

std::optional<PathState> PathProber::take_result() {
  const std::optional<PathState> result = measurement_ ? measurement_->result : std::nullopt;
  if (result) cancel_measurement();
  return result;
}

}  // namespace fogrelay::player
