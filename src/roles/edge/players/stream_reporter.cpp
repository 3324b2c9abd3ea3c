#include "roles/edge/players/stream_reporter.h"

#include <algorithm>
#include <utility>

#include "policy/account_home.h"
#include "transport/cluster_datagram.h"
#include "wire/message_limits.h"

namespace fogrelay::edge {
namespace {

constexpr Duration max_batch_delay = 1s;
constexpr Duration reply_timeout = 1s;
constexpr Duration max_reply_age = 3s;          // An older reply may be a replay.
constexpr std::size_t max_scheduler_count = 8;  // That get one claim.

}  // namespace

StreamReporter::StreamReporter(const ServerConfig& config, Network& network,
                               VerdictHandler handle_verdict)
    : config_(config),
      network_(network),
      random_(derive_key(config.random_seed, "stream reporter")),
      handle_verdict_(std::move(handle_verdict)) {
  set_sites(*config.cluster);
}

void StreamReporter::set_sites(const ClusterInfo& cluster) {
  schedulers_.clear();
  for (const Site& site : cluster.sites) schedulers_.push_back({.site = site});
  std::ranges::sort(schedulers_, {}, [](const Scheduler& scheduler) { return scheduler.site.id; });
}

bool StreamReporter::handle_datagram(TimePoint now, ByteView datagram) {
  if (!has_packet_type(datagram, stream_reply_kind.type)) return false;
  const auto plaintext = open_cluster_datagram(stream_reply_kind, *config_.keys, datagram);
  const auto message = plaintext ? decode_control_message(*plaintext) : std::nullopt;
  const auto* reply = message ? std::get_if<StreamReport>(&*message) : nullptr;
  if (reply == nullptr || TimePoint{reply->edge_time} > now ||
      TimePoint{reply->edge_time} < now - max_reply_age) {
    return true;
  }
  const auto scheduler = std::ranges::partition_point(
      schedulers_, [&](const Scheduler& entry) { return entry.site.id < reply->site_id; });
  if (scheduler == schedulers_.end() || scheduler->site.id != reply->site_id) return true;
  scheduler->unanswered_time = infinite_future;
  scheduler->clock_offset = reply->scheduler_time - now.time_since_epoch();
  for (const StreamClaim& claim : reply->claims) {
    // A player id is random, so a site that serves no part of the stream cannot name it.
    const auto is_answered = [&](const SentClaim& sent) {
      return sent.viewer_id == claim.viewer_id && sent.player_id == claim.player_id;
    };
    if (std::ranges::any_of(scheduler->sent_claims, is_answered)) handle_verdict_(now, claim);
  }
  return true;
}

void StreamReporter::send_claims(TimePoint now, const std::vector<RunningStream>& claims) {
  const std::size_t count = schedulers_.size();
  for (const RunningStream& stream : claims) {
    for (std::size_t rank = 0; rank < std::min(count, max_scheduler_count); ++rank) {
      Scheduler& scheduler = schedulers_[get_home_index(stream.claim.viewer_id, count, rank)];
      if (scheduler.claims.empty()) scheduler.due_time = now + max_batch_delay;
      scheduler.claims.push_back(stream);
      if (scheduler.claims.size() == max_claim_count) send_batch(now, scheduler);
      if (!scheduler.is_silent(now)) break;
    }
  }
  for (Scheduler& scheduler : schedulers_) {
    if (!scheduler.claims.empty() && now >= scheduler.due_time) send_batch(now, scheduler);
  }
}

void StreamReporter::send_batch(TimePoint now, Scheduler& scheduler) {
  StreamReport report{.scheduler_time = now.time_since_epoch() + scheduler.clock_offset,
                      .edge_time = now.time_since_epoch(),
                      .site_id = scheduler.site.id};
  std::deque<SentClaim>& sent_claims = scheduler.sent_claims;
  while (!sent_claims.empty() && sent_claims.front().time < now - max_reply_age)
    sent_claims.pop_front();
  for (const RunningStream& stream : std::exchange(scheduler.claims, {})) {
    report.claims.push_back(stream.make_claim(now));
    sent_claims.push_back({now, stream.claim.viewer_id, stream.claim.player_id});
  }
  const std::vector<Address> addresses =
      resolve_site(scheduler.site, SiteService::scheduler, config_.resolve_address);
  scheduler.address_round += scheduler.is_silent(now) ? 1 : 0;
  scheduler.unanswered_time = std::min(scheduler.unanswered_time, now);
  network_.send(addresses[scheduler.address_round % addresses.size()],
                seal_cluster_datagram(stream_report_kind, *config_.keys, random_,
                                      encode_control_message(report)),
                {});
}

bool StreamReporter::Scheduler::is_silent(TimePoint now) const {
  return unanswered_time <= now - reply_timeout;
}

}  // namespace fogrelay::edge
