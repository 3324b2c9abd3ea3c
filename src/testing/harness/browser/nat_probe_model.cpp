#include "testing/harness/browser/nat_probe_model.h"

#include "drivers/wasm/browser_network.h"
#include "testing/harness/browser/webrtc_packets.h"

namespace fogrelay::harness {
namespace {

constexpr Duration poll_interval = 20ms;
constexpr Duration min_filter_test_duration = 400ms;
constexpr Duration second_candidate_delay = 190ms;  // Chromium checks the first three times.

}  // namespace

SiteQueryModel::SiteQueryModel(Network& network, TimePoint now, const Address& scheduler)
    : network_(network),
      scheduler_(scheduler),
      start_time_(now + connection_creation_duration),
      check_{start_time_, min_ice_retry_interval} {}

void SiteQueryModel::handle_datagram(const Address& source, ByteView datagram) {
  if (source == scheduler_ && is_answer(datagram, WebRtcStep::site_query))
    port_ = read_big_endian<std::uint16_t>(&datagram[2]);
}

std::optional<std::uint16_t> SiteQueryModel::handle_timeout(TimePoint now) {
  if (now < next_timeout_) return std::nullopt;
  next_timeout_ = now + poll_interval;
  if (!port_ && check_.take_if_due(now))
    network_.send(scheduler_, write_webrtc_header(WebRtcStep::site_query, false), {});
  return port_;
}

bool SiteQueryModel::has_expired(TimePoint now) const {
  return now - start_time_ >= wasm::site_query_timeout;
}

NatProbeModel::NatProbeModel(Network& network, TimePoint now, const Address& edge,
                             const Address& scheduler)
    : network_(network),
      edge_(edge),
      scheduler_(scheduler),
      start_time_(now + connection_creation_duration),
      mapping_check_{start_time_, min_ice_retry_interval},
      filter_check_{start_time_, min_ice_retry_interval} {}

void NatProbeModel::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  has_reverse_check_ |=
      source.ip == scheduler_.ip && is_answer(datagram, WebRtcStep::reverse_check);
  if (!is_answer(datagram, WebRtcStep::mapping_check)) return;
  const auto port = read_big_endian<std::uint16_t>(&datagram[2]);
  if (source == scheduler_) scheduler_port_ = port;
  if (source == edge_ && !std::exchange(edge_port_, port)) {
    mapping_check_ = {now + second_candidate_delay, min_ice_retry_interval};
  }
}

std::optional<NatBehavior> NatProbeModel::handle_timeout(TimePoint now) {
  if (now < next_timeout_) return std::nullopt;
  next_timeout_ = now + poll_interval;
  if (!scheduler_port_ && mapping_check_.take_if_due(now)) {
    network_.send(edge_port_ ? scheduler_ : edge_,
                  write_webrtc_header(WebRtcStep::mapping_check, false), {});
  }
  if (filter_check_.take_if_due(now)) {
    network_.send(scheduler_, write_webrtc_header(WebRtcStep::reverse_check, false), {});
  }
  const NatBehavior behavior{edge_port_ != scheduler_port_, !has_reverse_check_};
  const bool is_complete = behavior.has_dependent_mapping || has_reverse_check_ ||
                           now - start_time_ >= min_filter_test_duration;
  return scheduler_port_ && is_complete ? std::optional{behavior} : std::nullopt;
}

bool NatProbeModel::has_expired(TimePoint now) const {
  return now - start_time_ >= wasm::nat_probe_timeout;
}

bool CheckTimer::take_if_due(TimePoint now) {
  if (now < send_time) return false;
  send_time = now + std::exchange(retry_interval, 2 * retry_interval);
  return true;
}

}  // namespace fogrelay::harness
