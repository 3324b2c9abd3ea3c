#include "roles/player/fog/retired_sources.h"

namespace fogrelay::player {
namespace {

// A node that misses the leave message sends for subscription_timeout, and may have a backlog.
constexpr Duration retirement_duration = 2 * subscription_timeout;

}  // namespace

void RetiredSources::add_source(TimePoint now, FogSource source) {
  if (source.corrupt_share > 0) return;
  if (sources_.size() == max_source_count) sources_.erase(sources_.begin());
  sources_.emplace_back(std::move(source)).state_time = now;
}

void RetiredSources::remove_node(std::uint64_t node_id) {
  std::erase_if(sources_, [&](const FogSource& source) { return source.grant.node_id == node_id; });
}

std::optional<RetiredStripe> RetiredSources::receive_packet(TimePoint now,
                                                            const StripePacket& packet) {
  while (!sources_.empty() && now - sources_.front().state_time > retirement_duration) {
    sources_.erase(sources_.begin());
    if (sources_.empty()) sources_.shrink_to_fit();
  }
  for (FogSource& source : sources_) {
    if (source.session_id != packet.header.session_id ||
        source.grant.ticket.stripe_index != packet.header.stripe_index) {
      continue;
    }
    if (const auto stripe = source.receiver.receive_packet(packet, source.grant.key))
      return RetiredStripe{*stripe, source.grant.node_id};
  }
  return std::nullopt;
}

}  // namespace fogrelay::player
