#include "roles/player/edges/tcp_loss_probe.h"

#include <algorithm>

#include "transport/path_probe.h"

namespace fogrelay::player {
namespace {

constexpr Duration probe_interval = 40ms;
constexpr Duration measurement_timeout = 3s;
constexpr Duration jitter_tolerance = 30ms;

}  // namespace

TcpLossProbe::TcpLossProbe(Network& network, Random& random, const Address& edge, TimePoint now)
    : network_(network),
      edge_{.ip = edge.ip, .port = edge.port, .transport = Transport::tcp},
      first_nonce_(random.generate_integer()),
      deadline_(now + measurement_timeout) {}

std::optional<bool> TcpLossProbe::run_tick(TimePoint now) {
  if (reply_count_ == probe_count) return max_rtt_ - min_rtt_ < min_rtt_ / 2 + jitter_tolerance;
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
  if (index >= sent_count_ || index != reply_count_) return;
  ++reply_count_;
  if (index == 0) return;
  min_rtt_ = std::min(min_rtt_, now - send_times_.at(index));
  max_rtt_ = std::max(max_rtt_, now - send_times_.at(index));
}

}  // namespace fogrelay::player
