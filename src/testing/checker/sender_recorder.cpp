#include "testing/checker/sender_recorder.h"

#include <fmt/format.h>

#include "testing/checker/packet_reader.h"

namespace fogrelay::checker {
namespace {

constexpr Duration rate_window = 1s;
constexpr Duration rate_burst = 10ms;

bool is_permitted_hop(Role source, Role destination, bool is_stripe) {
  if (!is_stripe) {
    // Homes of one role have nothing to say to each other, so data cannot hide in other packets.
    return source != destination || (source != Role::fog && source != Role::player);
  }
  switch (source) {
    case Role::origin:
      return destination == Role::origin || destination == Role::edge;
    case Role::edge:
      return destination == Role::fog || destination == Role::player;
    case Role::fog:
      return destination == Role::player;
    default:
      return false;
  }
}

std::optional<std::uint64_t> get_trace_value(ByteView header) {
  if (!is_stripe_packet(header)) return header[0];
  const std::optional<StripeHeader> stripe = read_stripe_header(header);
  if (!stripe || stripe->is_repair) return std::nullopt;
  return stripe->session_id * stripe_index_count + stripe->stripe_index;
}

}  // namespace

SenderRecorder::SenderRecorder(Shard& shard, NodeIndex node)
    : shard_(shard), node_(node), description_(shard.description.nodes.at(node)) {
  if (description_.role == Role::edge || description_.role == Role::fog) {
    window_ = std::make_unique<std::deque<Transmission>>();
  }
}

void SenderRecorder::record_send(RunTime now, std::optional<NodeIndex> destination, ByteView header,
                                 std::size_t wire_size) {
  const bool is_stripe = is_stripe_packet(header);
  if (shard_.trace.is_enabled()) {
    shard_.trace.write_event({.time = now,
                              .node = node_,
                              .event = is_stripe ? "send_stripe" : "send_control",
                              .peer = destination,
                              .size = wire_size,
                              .value = get_trace_value(header)});
  }
  if (destination) check_hop(now, *destination, is_stripe);
  if (!window_) return;
  check_rate(now, wire_size);
  SecondRecord* second = shard_.find_second(now);
  if (second == nullptr) return;
  if (description_.role == Role::fog) second->fog_bytes += wire_size;
  if (destination) count_path_bytes(*second, shard_.peers[*destination], is_stripe, wire_size);
}

void SenderRecorder::count_path_bytes(SecondRecord& second, Shard::Peer receiver, bool is_stripe,
                                      std::size_t wire_size) {
  Record& record = shard_.record;
  if (is_stripe) {
    record.stripe_bytes += wire_size;
    if (receiver.site_index != description_.site_index) record.cross_site_stripe_bytes += wire_size;
  }
  if (description_.role == Role::fog && receiver.role == Role::player) {
    record.isp_bytes[description_.isp_index * shard_.description.isp_count + receiver.isp_index] +=
        wire_size;
    record.timing.get_site_traffic(receiver.site_index).received_bytes += wire_size;
    record.timing.get_site_traffic(description_.site_index).sent_bytes += wire_size;
    if (receiver.site_index == description_.site_index) return;
    record.fog_cross_site_bytes += wire_size;
    second.borrowed_fog_bytes += wire_size;
    record.timing.get_site_traffic(receiver.site_index).borrowed_bytes += wire_size;
    record.timing.get_site_traffic(description_.site_index).lent_bytes += wire_size;
  }
}

void SenderRecorder::check_hop(RunTime now, NodeIndex destination, bool is_stripe) {
  const Role destination_role = shard_.peers[destination].role;
  if (is_permitted_hop(description_.role, destination_role, is_stripe)) return;
  shard_.record.violations.add_violation(
      Promise::hop_count, "forbidden_hop",
      {.time = now,
       .node = node_,
       .detail = fmt::format("{} sent a {} packet to {} {}", get_role_name(description_.role),
                             is_stripe ? "stripe" : "control", get_role_name(destination_role),
                             destination)});
}

void SenderRecorder::check_rate(RunTime now, std::size_t wire_size) {
  auto& window = *window_;
  while (!window.empty() && window.front().time <= now - rate_window) {
    window_bytes_ -= window.front().wire_size;
    window.pop_front();
  }
  if (window.empty() || window.back().time != now) window.push_back({now, 0});
  window.back().wire_size += wire_size;
  window_bytes_ += wire_size;

  const std::uint64_t max_bytes =
      description_.configured_cap.bits_per_second * (rate_window + rate_burst).count() / 8'000'000;
  if (window_bytes_ <= max_bytes || now < next_rate_violation_time_) return;
  next_rate_violation_time_ = now + rate_window;  // One violation for each node and second.
  shard_.record.violations.add_violation(
      Promise::rate_cap, "upload_exceeded",
      {.time = now,
       .node = node_,
       .detail = fmt::format("{} sent {} bytes in 1 s; the limit is {}",
                             get_role_name(description_.role), window_bytes_, max_bytes)});
}

}  // namespace fogrelay::checker
