#include "transport/paced_network.h"

#include <limits>
#include <utility>

#include "wire/stripe_packet.h"

namespace fogrelay::inline transport {
namespace {

constexpr double burst_seconds = 0.010;
constexpr double depth_seconds = 0.008;
constexpr double debt_seconds = 0.0019;
constexpr double batch_fraction = 0.6;
constexpr double min_depth = 3100;  // A stripe of two datagrams.
constexpr double min_debt = 400;
constexpr double handshake_share = 0.03;
constexpr Duration min_stall_duration = 1ms;
constexpr Duration max_stall_interval = 250ms;
// On a link that is no faster than the limit, catching up queues for this long.
constexpr Duration max_catch_up_duration = 50ms;
constexpr double unlimited = std::numeric_limits<float>::max();

// The padding of probe replies has its own limit, in PathProbeResponder.
bool is_handshake_reply(ByteView header, ByteView payload) {
  return (has_packet_type(header, PacketType::path_probe_reply) && payload.empty()) ||
         has_packet_type(header, PacketType::cookie) ||
         has_packet_type(header, PacketType::reset) ||
         has_packet_type(header, PacketType::denial) ||
         has_packet_type(header, PacketType::path_challenge) ||
         has_packet_type(header, PacketType::index_reply) ||
         has_packet_type(header, PacketType::version_1_cookie) ||
         has_packet_type(header, PacketType::version_1_denial);
}

double get_depth(double rate) { return std::max(min_depth, rate * depth_seconds); }
double get_max_debt(double rate) { return std::max(min_debt, rate * debt_seconds); }

}  // namespace

Duration get_burst_duration(Bitrate limit) {
  const double rate = limit.get_bytes_per_second();
  return from_seconds((get_depth(rate) + get_max_debt(rate)) / rate);
}

double get_sustained_rate(Bitrate limit) {
  const double rate = limit.get_bytes_per_second();
  const double excess_burst = get_depth(rate) + get_max_debt(rate) - rate * burst_seconds;
  return rate - std::clamp(excess_burst, 0.0, rate);
}

PacedNetwork::PacedNetwork(Network& network, Bitrate limit, TimePoint now)
    : network_(network), now_(now), bucket_(0, unlimited), handshake_bucket_(0, unlimited) {
  set_limit(limit);
  advance_time(now);
}

void PacedNetwork::advance_time(TimePoint now, bool has_backlog) {
  const TimePoint overflow_time =
      std::max(bucket_.get_refill_time(depth_), now_ + min_stall_duration);
  if (has_backlog && now > overflow_time) {
    // After a single stall, the window would take back within a second what catching up had gained.
    if (overflow_time - stall_end_time_ < max_stall_interval) {
      const Duration remaining_duration = std::max(catch_up_end_time_, now_) - now_;
      catch_up_end_time_ =
          now + std::min(remaining_duration + (now - overflow_time), max_catch_up_duration);
    }
    stall_end_time_ = now;
  }
  const TimePoint previous_time = std::exchange(now_, now);
  update_bucket();
  const SendProgress progress =
      network_.get_send_progress().value_or(SendProgress{previous_time + 1us});
  window_.record_progress(now, progress.time,
                          sent_byte_count_ - std::min(sent_byte_count_, progress.unsent_size));
  // For a second after a decrease, the window still holds what the higher limit allowed.
  const double size = rate_ + depth_;
  window_size_ = now > decrease_time_ + 1s ? size : std::max(window_size_, size);
}

void PacedNetwork::set_limit(Bitrate limit) {
  const double rate = limit.get_bytes_per_second();
  depth_ = get_depth(rate);
  max_debt_ = get_max_debt(rate);
  if (const double previous_rate = std::exchange(rate_, get_sustained_rate(limit));
      rate_ < previous_rate)
    decrease_time_ = now_;
  update_bucket();
  handshake_bucket_.set_limits(now_, rate * handshake_share, rate * handshake_share);
}

void PacedNetwork::update_bucket() {
  const double rate = now_ < catch_up_end_time_ ? 2 * rate_ : rate_;
  if (rate != bucket_.get_rate() || depth_ != bucket_.get_depth())
    bucket_.set_limits(now_, rate, depth_);
}

TimePoint PacedNetwork::get_batch_time() const {
  const double batch_size = bucket_.get_depth() * batch_fraction;
  // can_send was false for the next stripe, which may exceed a small batch.
  return std::max(bucket_.get_refill_time(batch_size), now_ + 500us);
}

bool PacedNetwork::reserve_upload(std::size_t wire_size, TrafficClass kind) {
  const auto token_count = static_cast<double>(wire_size);
  if (kind != TrafficClass::stream) {
    if (get_available_size() - token_count < -max_debt_) return false;
    if (kind == TrafficClass::unauthenticated &&
        !handshake_bucket_.try_consume_tokens(now_, token_count)) {
      return false;
    }
    control_byte_count_ += wire_size;
  }
  bucket_.consume_tokens(now_, token_count);
  sent_byte_count_ += wire_size;
  return true;
}

void PacedNetwork::send(const Address& destination, ByteView header, ByteView payload) {
  const TrafficClass kind = is_stripe_packet(header)              ? TrafficClass::stream
                            : is_handshake_reply(header, payload) ? TrafficClass::unauthenticated
                                                                  : TrafficClass::control;
  if (reserve_upload(header.size() + payload.size() + destination.get_wire_overhead(), kind)) {
    network_.send(destination, header, payload);
  }
}

void PacedNetwork::send_in_background(std::size_t wire_size, BackgroundTask task) {
  bucket_.consume_tokens(now_, static_cast<double>(wire_size));
  sent_byte_count_ += wire_size;
  network_.send_in_background(wire_size, std::move(task));
}

}  // namespace fogrelay::inline transport
