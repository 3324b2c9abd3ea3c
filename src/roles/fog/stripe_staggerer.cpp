#include "roles/fog/stripe_staggerer.h"

#include <cmath>
#include <numbers>

namespace fogrelay::fog {
namespace {

// The queue of a viewer's line is assumed to hold this much of the stream.
constexpr Duration max_burst_duration = 56ms;
// Of the time by which the track's chunk interval exceeds max_burst_duration.
constexpr double spread_share = 0.75;
constexpr std::size_t max_delayed_count = 1024;

}  // namespace

void StripeStaggerer::add_stripe(TimePoint now, const Stripe& stripe) {
  const Duration delay = get_delay(stripe.header);
  if (delay == 0us || stripes_.size() == max_delayed_count)
    return forwarder_.add_stripe(now, stripe);
  stripes_.emplace(now + delay,
                   DelayedStripe{stripe.header, {stripe.data.begin(), stripe.data.end()}});
}

void StripeStaggerer::handle_timeout(TimePoint now) {
  for (; now >= get_next_timeout(); stripes_.erase(stripes_.begin())) {
    const DelayedStripe& stripe = stripes_.begin()->second;
    forwarder_.add_stripe(now, {stripe.header, stripe.data});
  }
}

Duration StripeStaggerer::get_delay(const StripeHeader& header) const {
  if (header.is_repair || tracks_.get_tracks().size() == 1) return 0us;
  const FeedTrack& track = tracks_.get_tracks().at(header.track_id);
  // A backfill is late already, and a player expects a secondary stripe with its primary one.
  if (header.sequence < track.gaps.get_highest_sequence() || track.secondary_count > 0) return 0us;
  const Duration interval = track.chunk_interval;
  const double phase = std::fmod(header.stripe_index * std::numbers::phi, 1.0);
  return scale_duration(std::max(0us, interval - max_burst_duration), phase * spread_share);
}

}  // namespace fogrelay::fog
