#include "roles/player/edges/tcp_loss_probe.h"

#include <algorithm>

#include "transport/path_probe.h"

namespace fogrelay::player {
namespace {

constexpr Duration probe_interval = 40ms;
constexpr Duration measurement_timeout = 3s;
constexpr Duration jitter_tolerance = 30ms;
// A line with 2% of random loss exceeds it in 13% of the tests, and one with 15% in 96%.
constexpr std::size_t max_loss_count = 1;

}  // namespace

TcpLossProbe::TcpLossProbe(Network& network, Random& random, const Address& edge, TimePoint now)
    : network_(network),
      edge_{.ip = edge.ip, .port = edge.port, .transport = Transport::tcp},
      first_nonce_(random.generate_integer()),
      deadline_(now + measurement_timeout) {}

std::optional<bool> TcpLossProbe::run_tick(TimePoint now) {
  if (reply_count_ == probe_count) return count_losses() <= max_loss_count;
  if (now >= deadline_) return false;
  if (sent_count_ == 0 || (reply_count_ > 0 && sent_count_ < probe_count &&
                           now - send_times_.at(sent_count_ - 1) >= probe_interval)) {
    send_path_probe(network_, edge_, first_nonce_ + sent_count_, small_path_probe_size);
    send_times_.at(sent_count_++) = now;
  }
  return std::nullopt;
}

void TcpLossProbe::handle_reply(TimePoint now, std::uint64_t nonce) {
  const std::uint64_t index = nonce - first_nonce_;
  if (index >= sent_count_ || index < reply_count_) return;
  reply_count_ = index + 1;
  if (index > 0) rtts_.push_back(now - send_times_.at(index));
}

// The replies behind a retransmitted one are late too, but each by a probe interval less.
std::size_t TcpLossProbe::count_losses() const {
  const Duration min_rtt = std::ranges::min(rtts_);
  std::size_t count = probe_count - 1 - rtts_.size();
  Duration previous_rtt = min_rtt;
  for (const Duration rtt : rtts_) {
    const bool is_late = rtt - min_rtt >= min_rtt / 2 + jitter_tolerance;
    count += is_late && rtt > previous_rtt - probe_interval / 2 ? 1 : 0;
    previous_rtt = rtt;
  }
  return count;
}

}  // namespace fogrelay::player
