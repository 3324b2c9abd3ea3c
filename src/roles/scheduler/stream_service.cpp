#include "roles/scheduler/stream_service.h"

#include <algorithm>

#include "transport/cluster_datagram.h"

namespace fogrelay::scheduler {
namespace {

// StreamCounter ignores a later replay, because of its StreamReport::scheduler_time.
constexpr Duration replay_window = 3s;

}  // namespace

StreamService::StreamService(const ServerConfig& config, Network& network)
    : config_(config),
      network_(network),
      random_(derive_key(config.random_seed, "stream service")),
      counter_(config.cluster->settings) {}

bool StreamService::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  if (!has_packet_type(datagram, stream_report_kind.type)) return false;
  const auto plaintext = open_cluster_datagram(stream_report_kind, *config_.keys, datagram);
  const auto message = plaintext ? decode_control_message(*plaintext) : std::nullopt;
  const auto* report = message ? std::get_if<StreamReport>(&*message) : nullptr;
  if (report == nullptr || !arrival_times_.emplace(get_cluster_datagram_id(datagram), now).second)
    return true;
  const StreamReport reply = counter_.handle_report(now, *report);
  claim_count_ += report->claims.size();
  overuse_count_ += static_cast<std::uint64_t>(
      std::ranges::count(reply.claims, StreamVerdict::overused_lease, &StreamClaim::verdict));
  network_.send(source,
                seal_cluster_datagram(stream_reply_kind, *config_.keys, random_,
                                      encode_control_message(reply)),
                {});
  return true;
}

void StreamService::remove_expired(TimePoint now) {
  counter_.remove_expired(now);
  erase_if(arrival_times_, [&](const auto& entry) { return now - entry.second > replay_window; });
}

void StreamService::collect_metrics(MetricSink& sink) const {
  sink.add_count("scheduler_stream_claims_total", "Running sessions that edges have reported.",
                 claim_count_);
  sink.add_count("scheduler_overused_leases_total",
                 "Sessions ended because their lease served several players.", overuse_count_);
}

}  // namespace fogrelay::scheduler
