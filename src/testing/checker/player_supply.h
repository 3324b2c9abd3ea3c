// The sources that one running player holds, and the stripes that have reached it.
#pragma once

#include <array>
#include <bitset>
#include <map>
#include <utility>

#include "testing/checker/packet_reader.h"
#include "testing/checker/session_record.h"
#include "testing/checker/track_map.h"
#include "wire/messages.h"
#include "wire/stripe_packet.h"

namespace fogrelay::checker {

struct StripeArrival {
  RunTime time{};
  StripePart part{};
  bool is_from_edge = false;  // Over a channel whose key the player has.
  bool is_intact = false;     // For this process, from a sender that has corrupted no data.
  NodeIndex sender = 0;
};

struct DeliveryTimes {
  RunTime first_time{};
  RunTime decodable_time{};
  NodeIndex last_sender = 0;  // These two are of the stripe that made the chunk decodable.
  bool is_last_repair = false;
};

class PlayerSupply {
 public:
  explicit PlayerSupply(const RunDescription& description) : description_(description) {}

  // Returns how many distinct stripes of the chunk have arrived, whole or in part. header.track_id
  // must be set.
  std::uint32_t add_stripe(const StripeHeader& header, std::uint32_t epoch,
                           const StripeArrival& arrival);
  // False for a stripe that `fog` sends to an earlier process on the same node.
  [[nodiscard]] bool has_subscribed(NodeIndex fog, const StripeHeader& header) const {
    const SessionTicket& ticket = session_tickets_[header.session_id];
    for (std::uint32_t position = 0; position <= max_secondary_count; ++position) {
      if (get_secondary_index(ticket.stripe_index, position) == header.stripe_index)
        return ticket.fog == fog;
    }
    return false;
  }
  // The subscriptions so far belong to another account or match.
  void discard_tickets() { session_tickets_ = {}; }
  // So do the stripes so far.
  void archive_deliveries() { archived_deliveries_ = std::exchange(deliveries_, {}); }
  // A stripe that was no repair has arrived on the subscription.
  void confirm_subscription(RunTime now, std::uint8_t session_id);
  [[nodiscard]] bool is_subscription_live(std::uint8_t session_id) const {
    return live_sessions_[session_id];
  }
  // The track of the last ticket that was used with `session_id`.
  [[nodiscard]] TrackId get_subscription_track(std::uint8_t session_id) const {
    return session_tickets_[session_id].track;
  }
  // The last time up to `now` at which a withdrawn source had not been replaced.
  [[nodiscard]] RunTime get_shortage_time(RunTime now) const {
    return std::min(now, shortage_end_time_);
  }
  // True if the player has lost a fog node, and its working sources have too few stripes of
  // `track`.
  [[nodiscard]] bool has_unreplaced_loss(RunTime now, TrackId track) const;
  // `mask` is both granted and requested.
  void set_direct_stripes(RunTime now, NodeIndex edge, TrackId track, StripeMask mask);
  void limit_direct_stripes(RunTime now, NodeIndex edge, TrackId track, StripeMask requested_mask);
  void add_subscription_update(RunTime now, NodeIndex fog, const SubscriptionUpdate& update);
  void add_subscription_status(RunTime now, NodeIndex fog, const SubscriptionStatus& status);

  // Returns what had arrived. A chunk that is too old to be known counts as complete.
  // `is_archived` selects the stripes from before the last archive_deliveries.
  DeliveredStripes release_chunk(TrackId track, SequenceNumber sequence, bool is_archived);
  // Of a chunk that is played at `now`, which also replaces an unknown time.
  [[nodiscard]] DeliveryTimes get_delivery_times(RunTime now, TrackId track,
                                                 SequenceNumber sequence) const;
  // Returns the first chunk from `sequence` on that is not decodable.
  [[nodiscard]] SequenceNumber find_undecodable_chunk(TrackId track, SequenceNumber sequence) const;
  [[nodiscard]] std::vector<SourceEnd> take_source_ends();

 private:
  using StripeIndexSet = std::bitset<stripe_index_count>;
  struct DirectSource {
    NodeIndex edge = 0;
    StripeMask mask = 0;
    TrackId track;
  };
  struct Subscription {
    NodeIndex fog = 0;
    std::uint32_t serial = 0;
    std::uint8_t session_id = 0;
    std::uint8_t stripe_index = 0;
    std::uint8_t secondary_count = 0;  // Requested.
    std::uint8_t secondary_limit = 0;
    bool is_accepted = false;
    bool has_ended = false;
    bool is_silent = false;            // It was live, and the player has repeated its ticket since.
    RunTime replacement_time = never;  // See SourceEnd.
  };
  struct SessionTicket {
    NodeIndex fog = 0;
    TrackId track;
    std::uint8_t stripe_index = 0;
  };
  struct ChunkDelivery {
    std::uint16_t low_sequence = 0;
    std::uint16_t count = 0;
    StripeMask edge_mask = 0;
    NodeIndex last_sender = 0;  // See DeliveryTimes.
    bool is_last_repair = false;
    RunTime first_time = never;
    RunTime complete_time = never;
    RunTime decodable_time = never;
    StripeIndexSet first_halves;  // A whole stripe is in both sets.
    StripeIndexSet second_halves;
    StripeIndexSet intact_first_halves;
    StripeIndexSet intact_second_halves;
  };
  [[nodiscard]] bool is_reachable(RunTime now, NodeIndex server) const;
  // True if the node has served the subscription, and is now silent or unreachable.
  [[nodiscard]] bool is_lost(RunTime now, const Subscription& subscription) const;
  [[nodiscard]] bool is_slowed(RunTime now, NodeIndex fog) const;
  // True if a chunk that is not yet due has waited long for its last stripes.
  [[nodiscard]] bool has_stalled_chunk(RunTime now, TrackId track) const;
  [[nodiscard]] TrackMap<StripeIndexSet> list_working_stripes(RunTime now,
                                                              bool omits_slowed_nodes) const;
  DirectSource& get_direct_source(NodeIndex edge);
  void replace_direct_source(RunTime now, const DirectSource& source);
  void end_subscription(RunTime now, Subscription& subscription);
  // Sets the restore_time of the open source ends, and the replacement_time of the silent
  // subscriptions, if the sources cover a chunk.
  void check_restoration(RunTime now);

  const RunDescription& description_;
  std::vector<DirectSource> direct_sources_;
  std::vector<Subscription> subscriptions_;
  // By session id: accepted or delivering, and not probed with its ticket since.
  std::bitset<256> live_sessions_;
  std::array<SessionTicket, 256> session_tickets_{};  // The last one of each session id.
  RunTime shortage_end_time_ = -never;
  bool has_ended_lost_source_ = false;  // Since the sources last covered a chunk.
  std::vector<SourceEnd> source_ends_;
  std::size_t restored_count_ = 0;
  // For the last few epochs and tracks: by sequence number, modulo the size.
  std::map<std::pair<std::uint32_t, TrackId>, std::array<ChunkDelivery, 128>> deliveries_;
  decltype(deliveries_) archived_deliveries_;
};

}  // namespace fogrelay::checker
