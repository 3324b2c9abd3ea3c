// A fog node's subscriptions: who may receive which stripe, within the node's slots.
#pragma once

#include <bitset>
#include <deque>
#include <unordered_map>
#include <utility>
#include <vector>

#include "roles/fog/receipt_collector.h"
#include "roles/fog/registration.h"
#include "roles/fog/slot_usage.h"
#include "transport/subscription_packet.h"

namespace fogrelay::fog {

enum class SubscriberState : std::uint8_t {
  unused,
  active,
  held,    // The player is out of contact. It keeps the slot, and is sent nothing.
  ending,  // The player has no slot, and is served until it has found a replacement.
  shed,    // The player is no longer served, and has not confirmed a replacement.
};

struct Subscriber {
  Path path;
  SubscriberState state = SubscriberState::unused;
  bool is_revocable = false;
  bool is_unreported = false;  // As in the last renewal.
  std::uint8_t stripe_index = 0;
  std::uint8_t secondary_count = 0;
  std::uint8_t session_id = 0;
  TrackId track_id;
  std::uint8_t previous_session_id = 0;  // These two are from before the last change of the track.
  std::optional<TrackId> previous_track_id;
  std::uint32_t holder_id = 0;  // As in Ticket.
  Key128 key{};
  SequenceNumber first_sequence;
  SequenceNumber
      omitted_sequence;  // The player has been told to get this chunk's stripe elsewhere.
  std::uint32_t counter = 0;
  TimePoint admission_time;  // Of the player.
  TimePoint renewal_time;
  TimePoint retransmit_time = infinite_past;
  TimePoint index_reply_time = infinite_past;
  TimePoint ending_time;  // When the subscriber lost its slot.
  std::bitset<128> request_flags;

  // Set while the chunk's retransmission is queued.
  [[nodiscard]] auto get_request_flag(SequenceNumber sequence) {
    return request_flags[sequence.value % request_flags.size()];
  }
  [[nodiscard]] bool receives_stripe(std::uint8_t index) const {
    return find_stripe_position(stripe_index, index, secondary_count).has_value();
  }
  // Returns the session id for a substitute stripe, or nullopt if the subscriber may not have it.
  [[nodiscard]] std::optional<std::uint8_t> find_substitute_session(TrackId id,
                                                                    std::uint8_t index) const {
    if (!is_served() || !find_stripe_position(stripe_index, index)) return std::nullopt;
    if (id == track_id) return session_id;
    return id == previous_track_id ? std::optional{previous_session_id} : std::nullopt;
  }
  [[nodiscard]] bool is_debt() const {
    return state == SubscriberState::ending || state == SubscriberState::shed;
  }
  [[nodiscard]] bool is_served() const {
    return state == SubscriberState::active || state == SubscriberState::ending;
  }
};

struct RetransmitRequest {
  std::size_t subscriber_index = 0;
  SequenceNumber sequence;
  std::uint64_t mask = 0;  // Bit n requests `sequence` + n.
};

// The stripes that an update has added to a subscription, from `start_sequence` on.
struct Backfill {
  std::size_t subscriber_index = 0;
  SequenceNumber start_sequence;
  std::uint32_t first_position = 0;  // As in get_secondary_index.
};

struct SubscriberSubstitutes {
  std::size_t subscriber_index = 0;
  std::vector<SubstituteRequest> requests;
};

// A subscriber that loses a needed slot is a debt, until it gets the slot back, confirms a
// replacement, or stays silent beyond the grace period. Its debt also ends once the edges have
// starved nobody for that long. The node refuses every player that was admitted after the start of
// a debt, so what it sheds is no room for a join.
class SubscriberTable {
 public:
  // The references must outlive *this.
  SubscriberTable(const Settings& settings, Network& network, Registration& registration,
                  ReceiptCollector& receipts, const FeedTracks& tracks,
                  const Key128& challenge_key);

  // Returns the first chunk of a new subscription to a track.
  using StartFinder = std::function<SequenceNumber(const FeedTrack& track)>;
  [[nodiscard]] std::optional<RetransmitRequest> handle_update(TimePoint now, const Address& source,
                                                               ByteView datagram,
                                                               const StartFinder& find_start);
  // These two are of the last call of handle_update.
  [[nodiscard]] std::optional<Backfill> take_backfill() { return std::exchange(backfill_, {}); }
  [[nodiscard]] SubscriberSubstitutes take_substitutes() { return std::exchange(substitutes_, {}); }
  // Asks needed subscribers beyond `max_load`, in slots, to find a replacement. The others keep
  // their slots, also beyond `slot_count`, which limits only redundancy and new subscribers. If
  // slots return, those that have found no replacement stay.
  void set_slot_count(TimePoint now, std::uint32_t slot_count, double max_load);
  // Also cuts short the handovers that exceed `uplink_slot_count`, which the uplink can carry, once
  // they have lasted long or the backlog `is_over_budget`.
  void remove_expired(TimePoint now, std::uint32_t uplink_slot_count, bool is_over_budget);

  // A subscriber keeps its index, and so its position in every chunk's send order.
  [[nodiscard]] std::vector<Subscriber>& get_subscribers() { return subscribers_; }
  [[nodiscard]] std::uint32_t get_slot_count() const { return slot_count_; }
  // These five are in slots.
  [[nodiscard]] std::uint32_t get_needed_count() const {
    return usage_.count_slots(&SubscriptionCounts::needed);
  }
  [[nodiscard]] std::uint32_t get_unreported_count() const {
    return usage_.count_slots(&SubscriptionCounts::unreported);
  }
  [[nodiscard]] std::uint32_t get_revocable_count() const {
    return usage_.count_slots(&SubscriptionCounts::revocable);
  }
  [[nodiscard]] std::uint32_t get_served_count() const {
    return usage_.count_slots(&SubscriptionCounts::served);
  }
  [[nodiscard]] std::uint32_t get_ending_count() const {
    return usage_.count_slots(&SubscriptionCounts::ending);
  }
  [[nodiscard]] const SlotUsage& get_usage() const { return usage_; }

 private:
  // The subscribers in `state`, starting with the first to be handed over.
  [[nodiscard]] std::vector<Subscriber*> list_in_handover_order(SubscriberState state);
  // Gives an ending subscriber its slot back. Returns false if that does not fit.
  bool try_restore_slot(Subscriber& subscriber);
  // True if the edges would have replaced the slot of a debt by now, whatever its player says.
  [[nodiscard]] bool is_debt_refuted(TimePoint now, const Subscriber& subscriber) const;
  void hand_over_excess(TimePoint now, double max_load);
  void add_subscriber(TimePoint now, std::uint64_t id, Subscriber subscriber,
                      const SubscriptionUpdate& update);
  // Grants as many of the requested secondary stripes as fit.
  void set_secondary_count(TimePoint now, std::size_t index, const SubscriptionUpdate& update);
  // The secondary stripes that fit both one slot and the free slots. `subscriber` must be counted.
  [[nodiscard]] std::uint8_t get_secondary_limit(const Subscriber& subscriber) const;
  // In slots.
  [[nodiscard]] double get_stripe_size(const Subscriber& subscriber) const {
    return usage_.get_size(*tracks_.find_track(subscriber.track_id));
  }
  // Replaces the subscription by one to the track that `update` names, or ends it if that does not
  // fit. `update` must have a ticket.
  void change_track(TimePoint now, Subscriber& subscriber, const SubscriptionUpdate& update,
                    const StartFinder& find_start);
  void remove_subscriber(TimePoint now, Subscriber& subscriber);
  // Removes the subscriptions of the holder's earlier sessions to the stripe of `successor`.
  // Returns false if the holder still has too many.
  [[nodiscard]] bool try_claim_stripe(TimePoint now, const Subscriber& successor);
  // Like remove_subscriber, but the subscription keeps its receipt serial.
  void release_slot(TimePoint now, Subscriber& subscriber);
  [[nodiscard]] bool has_debt_before(TimePoint time) const;
  void set_state(Subscriber& subscriber, SubscriberState state);
  void count_subscriber(const Subscriber& subscriber, int change);
  // Revokes redundancy until `size` slots are free. Returns false if they are not.
  bool free_slots(TimePoint now, double size);
  [[nodiscard]] bool is_ticket_usable(TimePoint now, std::uint64_t id, const Ticket& ticket) const;
  // Sends a challenge unless `update` echoes the right one.
  [[nodiscard]] bool validate_address(const Address& source, const Key128& key,
                                      const SubscriptionUpdate& update, std::size_t request_size);
  void send_index_records(TimePoint now, Subscriber& subscriber, const IndexRequest& request);
  void send_status(const Subscriber& subscriber, SubscriptionState state,
                   const std::optional<ReceiptOffer>& offer = {});

  Duration hold_duration_;
  Network& network_;
  Registration& registration_;
  ReceiptCollector& receipts_;
  const FeedTracks& tracks_;
  Key128 challenge_key_;
  std::vector<Subscriber> subscribers_;
  std::unordered_map<std::uint64_t, std::size_t> indices_;
  std::deque<std::pair<TimePoint, std::uint64_t>> ended_ids_;  // Their tickets are spent.
  std::uint32_t slot_count_ = 0;
  std::optional<Backfill> backfill_;
  SubscriberSubstitutes substitutes_;
  SlotUsage usage_{tracks_};
};

}  // namespace fogrelay::fog
