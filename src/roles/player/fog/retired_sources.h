// The keys of ended subscriptions, whose last stripes can still complete a chunk.
#pragma once

#include <vector>

#include "roles/player/fog/fog_source.h"

namespace fogrelay::player {

struct RetiredStripe {
  Stripe stripe;
  std::uint64_t node_id = 0;
};

class RetiredSources {
 public:
  // Ignores a source that has sent a corrupt stripe.
  void add_source(TimePoint now, FogSource source);
  void remove_node(std::uint64_t node_id);
  // Returns nullopt unless `packet` completes a stripe of a retired source.
  [[nodiscard]] std::optional<RetiredStripe> receive_packet(TimePoint now,
                                                            const StripePacket& packet);

 private:
  struct Source {
    std::uint8_t session_id = 0;
    std::uint8_t stripe_index = 0;
    std::uint64_t node_id = 0;
    TimePoint use_time;  // Of the retirement, or of the latest stripe.
    Key128 key{};
    StripeReceiver receiver;
  };

  std::vector<Source> sources_;  // In the order of their retirement.
};

}  // namespace fogrelay::player
