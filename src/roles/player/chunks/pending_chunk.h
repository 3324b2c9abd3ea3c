// One chunk that a player is assembling.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/stripes.h"
#include "roles/player/chunks/deadline_estimator.h"
#include "roles/player/chunks/shared_chunk.h"
#include "transport/server_set.h"
#include "wire/coding/chunk.h"

namespace fogrelay::player {

inline StripeMask get_data_mask(const StripeSet& stripes) {
  return static_cast<StripeMask>((stripes & StripeSet{all_data_stripes_mask}).to_ulong());
}

// Returns `count` stripes of `candidates`, as many as possible of them from `preferred_mask`.
inline StripeMask take_preferred_stripes(StripeMask candidates, StripeMask preferred_mask,
                                         std::uint32_t count) {
  const StripeMask mask = take_stripes(candidates & preferred_mask, count);
  return mask | take_stripes(candidates & ~mask, count - count_stripes(mask));
}

// The fog node that sent a stripe, or nullopt for an edge.
using StripeSender = std::optional<std::uint64_t>;

// The stripes of a chunk, until they rebuild it.
class StripeBuffer {
 public:
  // Stripes that equal those of `chunk` are not copied. Call it before the first stripe.
  void set_shared_chunk(std::shared_ptr<SharedChunk> chunk) { shared_chunk_ = std::move(chunk); }
  [[nodiscard]] const std::shared_ptr<SharedChunk>& get_shared_chunk() const {
    return shared_chunk_;
  }
  // Returns null unless decode_chunk would return the verified chunk of get_shared_chunk.
  [[nodiscard]] const ChunkHeader* find_shared_header() const;
  // Returns false, with no effect, for a duplicate.
  bool add_stripe(std::uint8_t index, ByteView data, StripeSender sender);
  // Adds the stripes that `sender` has contributed to `source`, until there are 20.
  void copy_stripes(const StripeBuffer& source, StripeSender sender);
  void copy_all_stripes(const StripeBuffer& source);
  // Rebuilds the sealed chunk from the first 20 stripes. Returns false if their sizes differ.
  [[nodiscard]] bool decode_chunk(Bytes& sealed_chunk) const;
  // The 20 stripes with the lowest score_corruption, if more than 20 have the same size.
  [[nodiscard]] std::optional<StripeBuffer> select_consistent_stripes() const;
  [[nodiscard]] AuditRequest make_audit_request(SequenceNumber sequence) const;
  // Removes the stripes that `reply` proves wrong, and returns the fog nodes that sent them.
  [[nodiscard]] std::vector<std::uint64_t> remove_corrupt(const AuditReply& reply);
  void remove_fog_stripes();
  void clear_stripes();
  // Frees the stripes' bytes. Afterwards only their indices, count and senders may be read.
  void release_data();

  [[nodiscard]] const StripeSet& get_indices() const { return indices_; }
  [[nodiscard]] std::size_t get_count() const { return entries_.size(); }
  [[nodiscard]] std::vector<std::uint64_t> list_fog_nodes() const;
  // Calls visit(index, data, node_id) for each stripe of a fog node.
  void visit_fog_stripes(auto&& visit) const {
    for (const Entry& entry : entries_) {
      if (entry.sender) visit(entry.index, get_data(entry), *entry.sender);
    }
  }
  // How many of the first 20 stripes came from fog nodes.
  [[nodiscard]] std::size_t get_fog_count() const;

 private:
  struct Entry {
    std::uint8_t index = 0;
    bool is_shared = false;
    std::uint16_t size = 0;
    std::uint32_t offset = 0;
    StripeSender sender;
  };
  [[nodiscard]] ByteView get_data(const Entry& entry) const {
    if (entry.is_shared) return shared_chunk_->get_stripe(entry.index);
    return ByteView{data_}.subspan(entry.offset, entry.size);
  }

  StripeSet indices_;
  std::vector<Entry> entries_;
  Bytes data_;
  std::shared_ptr<SharedChunk> shared_chunk_;
};

struct OutstandingRepair {
  std::optional<std::size_t> edge_index;  // nullopt: a fog node retransmits fog_stripe_index.
  StripeMask mask = 0;
  std::uint8_t fog_stripe_index = 0;
  TimePoint expiry_time;
};

// The ranked sites, and silent edges that may hold direct stripes for the player.
inline constexpr std::size_t max_edge_link_count = max_site_link_count + 3;

// All that one edge has been asked for.
struct EdgeRequest {
  StripeMask mask = 0;
  TimePoint time;  // When `mask` last grew.
};

// The latest request to a fog node for one stripe.
struct FogRequest {
  std::uint8_t stripe_index = 0;
  TimePoint time;
};

enum class ChunkState : std::uint8_t {
  unconfirmed,  // One fog node has named it, and may have invented it.
  known,        // An edge or two fog nodes have named it.
  arriving,     // It is known, and its reference_time is exact.
};

enum class AuditState : std::uint8_t {
  none,
  pending,    // Verification has failed, and an edge must name the corrupt stripes.
  complete,   // They have been removed.
  abandoned,  // No time was left for it, so all stripes are requested from edges.
};

// What RequestHedger had done for a chunk when it was skipped. The first three are the reasons for
// which a skip can lack evidence.
enum class SkipEvidence : std::uint8_t {
  missing_key,  // The chunk was verified, but no edge sent its content key.
  unseen,       // It became known too late, or while the player was suspended or had no lease.
  not_due,      // It expired before the next tick, or before the player's bound on its deadline.
  asked,
  refused,
};
inline constexpr std::array<std::string_view, 5> skip_evidence_names{"missing_key", "unseen",
                                                                     "not_due", "asked", "refused"};

struct PendingChunk {
  ChunkState state = ChunkState::unconfirmed;
  TimePoint known_time;
  // It became known after an outage that cost chunks anyway, so its repair must delay nobody else.
  bool is_backlog = false;
  // No earlier than its origin time, according to the statuses that have named it.
  TimePoint announcement_time = infinite_future;
  // An estimate that errs on the late side, from how many chunks are known to follow this one.
  TimePoint max_origin_time = infinite_future;
  // When the second fog node delivered it. Edges deliver earlier, and only at times, so their
  // stripes would shift the reference. Until then it holds a cautious estimate.
  TimePoint reference_time = infinite_future;
  bool is_counted = false;  // In ChunkAssembler::get_due_count.
  StripeSender first_fog_node;

  StripeBuffer stripes;
  // Fog stripes with a duplicate index, and all after an abandoned audit. No request relies on
  // them.
  StripeBuffer suspect_stripes;
  std::optional<ChunkHeader> header;  // Set once verified.
  Bytes sealed_chunk;
  std::shared_ptr<SharedChunk> shared_chunk;  // If set, its verified chunk replaces sealed_chunk.
  // Set if the chunk was decrypted during a keyframe hold. It references content_buffer, which then
  // replaces sealed_chunk.
  std::optional<ChunkContent> content;
  Bytes content_buffer;
  AuditState audit_state = AuditState::none;
  std::optional<TimePoint> audit_retry_time;

  std::vector<OutstandingRepair> repairs;
  std::array<EdgeRequest, max_edge_link_count> edge_requests{};
  std::uint32_t attempt_count = 0;  // Requests to edges that timed out.
  std::vector<FogRequest> fog_requests;
  bool was_refused = false;
  // It is due, and RepairScheduler expects stripes from its sources' backlogs before the deadline.
  bool has_scheduled_stripes = false;
  SkipEvidence evidence = SkipEvidence::unseen;

  // A burst makes max_origin_time too early, so it counts only after an outage.
  [[nodiscard]] ChunkTiming get_timing(SequenceNumber sequence) const {
    return {sequence, known_time, is_backlog ? max_origin_time : known_time};
  }
  // The stripes of the outstanding requests to edges.
  [[nodiscard]] StripeMask get_requested_mask() const {
    StripeMask mask = 0;
    for (const OutstandingRepair& repair : repairs) mask |= repair.mask;
    return mask;
  }
  // Returns true if `stripes` has gained the stripe.
  bool add_stripe(std::uint8_t index, ByteView data, StripeSender sender) {
    const bool is_trusted = !sender || audit_state != AuditState::abandoned;
    if (is_trusted && stripes.add_stripe(index, data, sender)) return true;
    if (sender) suspect_stripes.add_stripe(index, data, sender);
    return false;
  }
  void add_request(TimePoint now, std::size_t edge_index, StripeMask mask, Duration timeout) {
    repairs.push_back({.edge_index = edge_index, .mask = mask, .expiry_time = now + timeout});
    add_backup_request(now, edge_index, mask);
  }
  // For a request whose answer RepairScheduler must not wait for.
  void add_backup_request(TimePoint now, std::size_t edge_index, StripeMask mask) {
    EdgeRequest& total = edge_requests.at(edge_index);
    if ((mask & ~total.mask) != 0) total = {total.mask | mask, now};
  }
  [[nodiscard]] bool is_known() const { return state != ChunkState::unconfirmed; }
  [[nodiscard]] bool needs_audit() const { return audit_state == AuditState::pending; }
  [[nodiscard]] bool was_corrupt() const { return audit_state != AuditState::none; }
};

}  // namespace fogrelay::player
