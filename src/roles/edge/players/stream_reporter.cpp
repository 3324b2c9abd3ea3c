#include "roles/edge/players/stream_reporter.h"

#include <utility>

namespace fogrelay::edge {
namespace {

constexpr Duration max_batch_delay = 1s;
constexpr std::size_t max_batch_size = 27;  // A claim has up to 38 bytes.
constexpr Duration reply_timeout = 1s;
constexpr std::size_t max_scheduler_count = 8;  // That get one claim.

}  // namespace

StreamReporter::StreamReporter(const NodeConfig& config, std::uint32_t max_stream_count,
                               const ClientIdentity& identity, Network& network,
                               ExcessHandler handle_excess)
    : max_stream_count_(max_stream_count),
      schedulers_(SiteService::scheduler, config.resolve_address, identity, network),
      handle_excess_(std::move(handle_excess)) {
  set_sites(*config.cluster);
}

void StreamReporter::set_sites(const ClusterInfo& cluster) {
  if (max_stream_count_ == 0) return;
  std::vector<Site> sites = cluster.sites;
  std::ranges::sort(sites, {}, &Site::id);  // All edges must select the same scheduler.
  schedulers_.set_peers(std::move(sites));
}

bool StreamReporter::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  SchedulerConnection* scheduler = schedulers_.find_sender(source, datagram);
  if (scheduler == nullptr) return false;
  const Reception reception = scheduler->receive_datagram(now, datagram);
  if (const auto* reply = reception.find_message<StreamReport>()) {
    scheduler->clock_offset = reply->scheduler_time - now.time_since_epoch();
    for (const StreamClaim& claim : reply->claims) handle_excess_(now, claim);
  }
  return true;
}

void StreamReporter::send_claims(TimePoint now, const std::vector<RunningStream>& claims) {
  if (max_stream_count_ == 0) return;
  const std::size_t count = schedulers_.size();
  for (const RunningStream& claim : claims) {
    for (std::size_t step = 0; step < std::min(count, max_scheduler_count); ++step) {
      SchedulerConnection& scheduler = schedulers_[(claim.viewer_id % count + step) % count];
      if (scheduler.claims.empty()) scheduler.due_time = now + max_batch_delay;
      scheduler.claims.push_back(claim);
      if (scheduler.claims.size() == max_batch_size) send_batch(now, scheduler);
      if (!scheduler.is_awaiting_response() || scheduler.get_silence(now) < reply_timeout) break;
    }
  }
  for (SchedulerConnection& scheduler : schedulers_) {
    if (!scheduler.claims.empty() && now >= scheduler.due_time) send_batch(now, scheduler);
  }
}

void StreamReporter::send_batch(TimePoint now, SchedulerConnection& scheduler) {
  schedulers_.update_address(now, scheduler);
  StreamReport report{.scheduler_time = now.time_since_epoch() + scheduler.clock_offset};
  for (const RunningStream& stream : std::exchange(scheduler.claims, {})) {
    report.claims.push_back(stream.make_claim(now));
    report.claims.back().max_stream_count = max_stream_count_;
  }
  scheduler.send_request(now, report);
}

}  // namespace fogrelay::edge
