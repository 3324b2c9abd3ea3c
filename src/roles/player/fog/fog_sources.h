// A player's subscriptions at fog nodes: starts and renews them, and notices those that fail.
#pragma once

#include <vector>

#include "roles/player/chunks/chunk_assembler.h"
#include "roles/player/fog/fog_history.h"
#include "roles/player/fog/fog_repair.h"
#include "roles/player/fog/retired_sources.h"
#include "roles/player/fog/substitute_stripes.h"

namespace fogrelay::player {

// Distinct stripe indices, by how far the player can rely on them. Each set includes the last.
struct FogSupply {
  StripeSet live;
  StripeSet expected;                 // Also subscriptions that were requested moments ago.
  StripeSet tolerated;                // Also those that lose or corrupt a few stripes.
  StripeSet delivering;               // Also those that are about to end, but still arrive.
  std::uint32_t secondary_count = 0;  // Of the tolerated ones.
};

class FogSources {
 public:
  // The references must outlive *this.
  FogSources(const Settings& settings, Network& network, Random& random, const StreamInfo& stream,
             ChunkAssembler& assembler);

  void add_source(TimePoint now, const FogGrant& grant, std::size_t scheduler_index,
                  const Address& own_address);
  void handle_stripe_packet(TimePoint now, const StripePacket& packet);
  // Returns the unverified index records of the current track that the packet carries.
  IndexUpdate handle_status_packet(TimePoint now, const Address& source, ByteView datagram);
  // Sends `request` to the next source in turn, unless the previous request is recent.
  void request_index(TimePoint now, const IndexRequest& request);
  void handle_punch(TimePoint now, const Address& source, ByteView datagram);
  // `is_complete`: the player has 20 stripes without the sources that are to be replaced.
  void run_tick(TimePoint now, bool is_complete);
  // UDP may be blocked, so run_tick repeats these leave messages.
  void leave_all(TimePoint now);
  // Asks each working fog node for the new track in place of the old one, and leaves the others.
  // If `start_sequence` is set, the nodes send the new track from that chunk on.
  void change_track(TimePoint now, const StreamInfo& stream, ChunkAssembler& assembler,
                    SequenceNumber start_sequence = {});
  // Until the player has 20 nodes again, the others stand in as far as their slots allow.
  void enable_secondary_stripes(TimePoint now) { shortage_time_ = now; }
  // A narrow downlink has no room for revocable stripes.
  void set_takes_extras(bool takes_extras) { takes_extras_ = takes_extras; }
  // Connection timeouts grow with the round-trip time to the home edge.
  void set_path_rtt(Duration rtt) { connect_interval_ = std::max<Duration>(180ms, rtt * 3 / 2); }
  void set_has_lower_rendition(bool has_lower) { has_lower_rendition_ = has_lower; }
  void set_admission_time(TimePoint time) { admission_time_ = time; }
  void set_unreported(bool is_unreported) { is_unreported_ = is_unreported; }
  // Sets these fields of each AssignmentRequest.
  void describe_track(std::uint32_t slot_discount, std::uint32_t stream_index) {
    slot_discount_ = slot_discount;
    stream_index_ = stream_index;
  }
  void mark_corrupt(TimePoint now, std::uint64_t node_id);

  // Adds the stripes that are probably still on their way to `repair.expected`, except those whose
  // turn in their node's backlog is after `deadline`.
  void add_expected(TimePoint now, ChunkRepair& repair, TimePoint deadline = infinite_future) const;
  void request_retransmissions(TimePoint now, ChunkRepair& repair) {
    plan_retransmissions(now, sources_, repair, retransmit_batch_);
  }
  void request_substitutes(TimePoint now, ChunkRepair& repair, const SubstituteRepair& substitute) {
    plan_substitutes(now, sources_, repair, substitute);
  }
  // Call for each stripe of a retired source.
  void record_retired_stripe(TimePoint now, const RetiredStripe& retired);
  // Sends what request_retransmissions and request_substitutes have collected.
  void send_retransmit_requests(TimePoint now);
  // The omissions that nodes have announced since the last call.
  [[nodiscard]] std::uint32_t take_omitted_count() { return std::exchange(omitted_count_, 0); }

  [[nodiscard]] bool has_sources() const { return !sources_.empty(); }
  [[nodiscard]] bool has_lower_rendition() const { return has_lower_rendition_; }
  [[nodiscard]] bool offers_substitutes() const { return has_substitute_sources(sources_); }
  [[nodiscard]] const FogSupply& get_supply() const { return supply_; }
  // The node of the source that last ceased to be live and healthy.
  [[nodiscard]] std::uint64_t get_lost_node_id() const { return lost_node_id_; }
  [[nodiscard]] RetiredSources& get_retired_sources() { return retired_sources_; }
  // Increases whenever a needed source fails.
  [[nodiscard]] std::uint32_t get_failure_count() const { return history_.failure_count; }
  // True once after a node of an unreachable class has answered.
  [[nodiscard]] bool take_path_recovery() { return std::exchange(has_path_recovered_, false); }
  void fill_request(TimePoint now, AssignmentRequest& request);
  // Reports on the time since the last report, and replaces the sources that lost far more than
  // the others. `scheduler_mask` gets a bit for each scheduler that the report concerns.
  [[nodiscard]] ReceiverReport make_report(TimePoint now, std::uint32_t& scheduler_mask);
  [[nodiscard]] ReceiptSigner& get_receipt_signer() { return receipt_signer_; }
  // Of the subscriptions that have ended since the last call.
  [[nodiscard]] FinalReceiptsBySite take_final_receipts() {
    return std::exchange(history_.final_receipts, {});
  }
  [[nodiscard]] bool has_new_corruption_report() const { return has_new_corruption_report_; }

 private:
  void handle_status(TimePoint now, std::size_t index, const SubscriptionStatus& status);
  void send_update(TimePoint now, FogSource& source, SubscriptionUpdate update = {});
  void set_state(TimePoint now, FogSource& source, SourceState state);
  void add_references(FogSource& source) const;
  void record_answer(FogSource& source);
  void end_replaced_source(FogSource& replacement);
  void mark_ending(FogSource& source, bool is_tolerated);
  // Returns true if the source has ended.
  [[nodiscard]] bool check_source(TimePoint now, FogSource& source, bool is_complete);
  // Adds `source` for the current track, under a new session id. It sends nothing.
  FogSource& start_session(FogSource source);
  void leave_source(TimePoint now, std::size_t index);
  void remove_source(TimePoint now, std::size_t index);
  void balance_redundancy(TimePoint now);
  void update_supply(TimePoint now);
  // Returns the sources whose secondary stripes have changed.
  std::vector<FogSource*> update_secondary_stripes(TimePoint now);

  Duration hold_duration_;
  Duration playout_deadline_;
  Network& network_;
  Random& random_;
  ReceiptSigner receipt_signer_;
  FogHistory history_;
  TimePoint index_request_time_ = infinite_past;
  std::size_t index_request_count_ = 0;
  const StreamInfo* stream_;
  ChunkAssembler* assembler_;
  RetiredSources retired_sources_;
  std::vector<FogSource> sources_;
  Bytes session_ids_;                   // Parallel to sources_.
  PathClassMask unreachable_mask_ = 0;  // As in the last request.
  bool has_path_recovered_ = false;
  FogSupply supply_;
  std::uint64_t lost_node_id_ = 0;
  std::uint32_t slot_discount_ = 0;
  std::uint32_t stream_index_ = 0;
  std::uint32_t omitted_count_ = 0;
  RetransmitBatch retransmit_batch_;
  std::uint64_t checked_due_count_ = 0;
  TimePoint check_time_;
  Duration connect_interval_ = 180ms;     // Between attempts.
  TimePoint setup_time_ = infinite_past;  // When a browser's connecting source last answered.
  bool has_new_corruption_report_ = false;
  std::optional<TimePoint> admission_time_;
  bool is_unreported_ = false;  // As in SubscriptionUpdate.
  // The last source that failed had accepted and sent nothing, so an acceptance is no reason to
  // release a direct stripe.
  bool requires_delivery_ = false;
  bool takes_extras_ = true;
  bool has_lower_rendition_ = false;
  std::optional<TimePoint> shortage_time_;  // Set while secondary stripes are enabled.
};

}  // namespace fogrelay::player
