#include "roles/player/fog/retired_sources.h"

namespace fogrelay::player {
namespace {

// A node that misses the leave message sends for subscription_timeout, and may have a backlog.
constexpr Duration retirement_duration = 2 * subscription_timeout;
// Each rendition switch retires all sources.
constexpr std::size_t max_retired_count = 4 * max_source_count;

}  // namespace

void RetiredSources::add_source(TimePoint now, FogSource source) {
  if (source.corrupt_share > 0) return;
  if (sources_.size() == max_retired_count) sources_.erase(sources_.begin());
  sources_.push_back({source.session_id, source.grant.ticket.stripe_index, source.grant.node_id,
                      now, source.grant.key, std::move(source.receiver)});
}

void RetiredSources::remove_node(std::uint64_t node_id) {
  std::erase_if(sources_, [&](const Source& source) { return source.node_id == node_id; });
}

std::optional<RetiredStripe> RetiredSources::receive_packet(TimePoint now,
                                                            const StripePacket& packet) {
  while (!sources_.empty() && now - sources_.front().use_time > retirement_duration) {
    sources_.erase(sources_.begin());
    if (sources_.empty()) sources_.shrink_to_fit();
  }
  for (Source& source : sources_) {
    if (source.session_id != packet.header.session_id ||
        !find_stripe_position(source.stripe_index, packet.header.stripe_index)) {
      continue;
    }
    if (const auto stripe = source.receiver.receive_packet(packet, source.key)) {
      source.use_time = now;
      return RetiredStripe{*stripe, source.node_id};
    }
  }
  return std::nullopt;
}

}  // namespace fogrelay::player
