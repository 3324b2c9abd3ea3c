// One subscription of a player at a fog node.
#pragma once

#include "roles/player/chunks/shared_chunk.h"
#include "roles/player/fog/receipt_counter.h"
#include "roles/player/fog/substitute_state.h"
#include "roles/player/repair/arrival_tracker.h"
#include "transport/subscription_packet.h"

namespace fogrelay::player {

inline constexpr std::size_t max_source_count = 48;
inline constexpr float max_retransmit_credit = 3;
inline constexpr float retransmit_cost = 2;  // Refunded, with 1 added, if the stripe arrives.

enum class SourceState : std::uint8_t {
  connecting,
  live,
  suspect,
  dormant,  // Counts as failed. The node may only be unreachable, and then still holds the slot.
};

// A source that is to be replaced is kept until then. The value only increases.
enum class Replacement : std::uint8_t {
  none,
  optional,  // It is cheaper to repair than to replace from a reserve.
  required,
};

struct FogSource {
  SourceState state = SourceState::connecting;
  std::uint8_t session_id = 0;
  bool is_trial = false;  // Of an unreachable class, so not relied on before it answers.
  bool is_punched = false;
  bool has_delivered = false;
  // Only the node asks for its replacement, and may withdraw that. It accepts no new viewer
  // until a leave message confirms the replacement.
  bool is_handed_over = false;
  Replacement replacement = Replacement::none;
  std::uint64_t corrupt_due_count = 0;  // The assembler's, at the last corrupt stripe.
  double corrupt_share = 0;
  bool has_spare_capacity = false;
  std::uint32_t byte_count = 0;  // Of stripe data, since the last report.
  ReceiptCounter receipts;
  ArrivalTracker::Counts unreported_counts;
  bool has_answered = false;  // Since its last change to suspect.
  float retransmit_credit = 1;
  SequenceNumber first_sequence;
  SequenceNumber start_sequence;  // As in SubscriptionUpdate.
  std::uint8_t secondary_count = 0;
  std::uint8_t secondary_limit = max_secondary_count;  // Of the node.
  TimePoint secondary_time;  // When the last of them was requested, or last arrived.
  SubstituteState substitutes;
  SequenceNumber handover_sequence;  // Its replacement supplies only later chunks.
  StripeHeader last_header;
  TimePoint arrival_time = infinite_past;  // Of last_header.
  std::uint64_t due_count = 0;             // The assembler's, at the last arrival.
  std::optional<TimePoint> first_miss_time;
  TimePoint next_update_time;
  TimePoint state_time;
  ArrivalTracker tracker;
  FogGrant grant;
  StripeReceiver receiver;
  Address ticket_address;
  std::size_t scheduler_index = 0;  // Of the scheduler that has issued the ticket.
  std::uint32_t counter = 0;
  std::uint64_t challenge = 0;
  TimePoint update_time;
  Duration rtt = 100ms;

  void send_update(TimePoint now, Network& network, SubscriptionUpdate update) {
    update.session_id = session_id;
    update.is_revocable = grant.is_revocable;
    update.secondary_count = secondary_count;
    update.substitute_requests = std::exchange(substitutes.unsent_requests, {});
    update.receipt = receipts.take_due_receipt(now, update.is_leaving);
    update.needs_receipt_serial = receipts.needs_serial();
    send_subscription_packet(network, grant.address, PacketType::subscription_update, grant.key,
                             ++counter, encode_control_message(update));
    update_time = now;
  }
  // The primary stripe and the secondary ones.
  [[nodiscard]] StripeSet get_stripes() const {
    StripeSet stripes;
    for (std::uint32_t position = 0; position <= secondary_count; ++position)
      stripes.set(get_secondary_index(grant.ticket.stripe_index, position));
    return stripes;
  }
  [[nodiscard]] bool is_silent() const { return state >= SourceState::suspect; }
  [[nodiscard]] bool is_ending() const { return replacement != Replacement::none; }
  [[nodiscard]] bool is_healthy() const { return !is_silent() && !is_ending() && !is_trial; }
};

}  // namespace fogrelay::player
