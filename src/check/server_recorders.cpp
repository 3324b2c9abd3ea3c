// The recorders of the roles that serve players: edge, fog node and scheduler.
#include <fmt/format.h>

#include <bit>
#include <bitset>
#include <unordered_map>

#include "check/sender_recorder.h"
#include "check/supply.h"

namespace fogrelay::check {
namespace {

// A server may release the stripes of a player from which it has heard nothing for this long.
constexpr Duration player_silence_timeout = 5s;

// Tracks, for each player, what a fog node or an edge has heard and granted.
template <typename Grant>
class GrantRecorder : public SenderRecorder {
 public:
  using SenderRecorder::SenderRecorder;

 protected:
  // The result is reset if the node may rightly have forgotten the player.
  Grant& get_grant(RunTime now, Direction direction, const Address& player) {
    if (now >= sweep_time_) {
      sweep_time_ = now + player_silence_timeout;
      std::erase_if(entries_, [&](const auto& entry) { return is_expired(now, entry.second); });
    }
    Entry& entry = entries_[player];
    if (is_expired(now, entry)) entry = {};
    if (direction == Direction::received) entry.receive_time = now;
    return entry.grant;
  }

  void add_eviction(RunTime now, const Address& player, std::string_view rule) {
    const std::optional<NodeIndex> index = shard_.description.find_node(player);
    shard_.trace.write_event({.time = now, .node = node_, .event = "revoke_needed", .peer = index});
    shard_.add_eviction(now, node_, index ? *index : std::hash<Address>{}(player), rule,
                        "player " + (index ? fmt::to_string(*index) : format_address(player)));
  }

 private:
  struct Entry {
    RunTime receive_time = -never;
    Grant grant;
  };
  [[nodiscard]] bool is_expired(RunTime now, const Entry& entry) const {
    return now - entry.receive_time > player_silence_timeout ||
           std::ranges::any_of(description_.outages, [&](const Outage& outage) {
             return outage.kind == OutageKind::crash && entry.receive_time <= outage.start &&
                    outage.start < now;
           });
  }

  std::unordered_map<Address, Entry> entries_;
  RunTime sweep_time_ = -never;
};

struct DirectGrant {
  StripeMask requested_mask = 0;
  StripeMask granted_mask = 0;
};

class EdgeRecorder final : public GrantRecorder<DirectGrant> {
 public:
  EdgeRecorder(Shard& shard, NodeIndex node)
      : GrantRecorder(shard, node),
        wire_bytes_(shard.record.seconds.size() * load_intervals_per_second) {}

  void record_send(RunTime now, std::optional<NodeIndex> destination, ByteView header,
                   std::size_t wire_size) override {
    SenderRecorder::record_send(now, destination, header, wire_size);
    if (shard_.find_second(now) != nullptr) wire_bytes_[now / load_interval] += wire_size;
  }

  void record_message(RunTime now, Direction direction, const Address& peer,
                      ByteView plaintext) override {
    const auto message = decode_selected_message<PlayerUpdate, EdgeStatus, FeedStatus>(plaintext);
    if (!message) return;
    if (direction == Direction::received) {
      if (const auto* update = std::get_if<PlayerUpdate>(&*message)) {
        DirectGrant& grant = get_grant(now, direction, peer);
        grant.requested_mask = update->direct_mask;
        grant.granted_mask &= update->direct_mask;
      }
    } else if (const auto* status = std::get_if<EdgeStatus>(&*message)) {
      record_latest_sequence(now, status->latest_sequence);
      check_grant(now, peer, *status);
    } else if (const auto* feed_status = std::get_if<FeedStatus>(&*message)) {
      record_latest_sequence(now, feed_status->latest_sequence);
    }
  }

  void finish_node() override {
    shard_.record.edge_loads.push_back({node_, std::move(wire_bytes_)});
  }

 private:
  void record_latest_sequence(RunTime now, SequenceNumber sequence) {
    if (sequence <= latest_sequence_) return;
    latest_sequence_ = sequence;
    shard_.trace.write_event(
        {.time = now, .node = node_, .event = "announce", .sequence = sequence});
    shard_.add_observation(
        {.sequence = sequence, .source = ChunkSource::announced, .time = now, .node = node_});
  }

  void check_grant(RunTime now, const Address& player, const EdgeStatus& status) {
    DirectGrant& grant = get_grant(now, Direction::sent, player);
    const StripeMask withdrawn_mask = grant.granted_mask & ~status.direct_mask;
    grant.granted_mask = status.direct_mask & grant.requested_mask;
    if (withdrawn_mask == 0) return;
    if (status.is_admitted && status.retry_after > 0us) {
      shard_.record.refused_grant_count += std::popcount(withdrawn_mask);
    } else {
      add_eviction(now, player, "direct_stripe_revoked");
    }
  }

  std::vector<std::uint64_t> wire_bytes_;
  SequenceNumber latest_sequence_;
};

struct SubscriptionGrant {
  std::bitset<256> needed_sessions;  // A player may hold several stripes of one node.
};

class FogRecorder final : public GrantRecorder<SubscriptionGrant> {
 public:
  using GrantRecorder::GrantRecorder;

  void record_message(RunTime now, Direction direction, const Address& peer,
                      ByteView plaintext) override {
    const auto message = decode_selected_message<SubscriptionUpdate, SubscriptionStatus>(plaintext);
    if (!message) return;
    if (const auto* update = std::get_if<SubscriptionUpdate>(&*message)) {
      get_grant(now, direction, peer).needed_sessions[update->session_id] =
          !update->is_revocable && !update->is_leaving;
    } else if (const auto* status = std::get_if<SubscriptionStatus>(&*message)) {
      if (status->state == SubscriptionState::revoked &&
          get_grant(now, direction, peer).needed_sessions[status->session_id]) {
        add_eviction(now, peer, "fog_stripe_revoked");
      }
    }
  }
};

class SchedulerRecorder final : public SenderRecorder {
 public:
  using SenderRecorder::SenderRecorder;

  void record_message(RunTime now, Direction /*direction*/, const Address& /*peer*/,
                      ByteView plaintext) override {
    const auto message = decode_selected_message<Assignment>(plaintext);
    const auto* assignment = message ? std::get_if<Assignment>(&*message) : nullptr;
    if (assignment == nullptr) return;
    for (const FogGrant& grant : assignment->grants) {
      const std::optional<NodeIndex> fog = shard_.description.find_node(grant.address);
      shard_.trace.write_event({.time = now, .node = node_, .event = "assign", .peer = fog});
      if (fog) {
        shard_.check_fog_liveness(now, node_, *fog, "scheduler_named_dead_node");
      } else {
        shard_.record.violations.add_violation(
            Promise::dead_assignment, "scheduler_named_unknown_address",
            {.time = now, .node = node_, .detail = format_address(grant.address)});
      }
    }
  }
};

}  // namespace

std::unique_ptr<SenderRecorder> create_edge_recorder(Shard& shard, NodeIndex node) {
  return std::make_unique<EdgeRecorder>(shard, node);
}

std::unique_ptr<SenderRecorder> create_fog_recorder(Shard& shard, NodeIndex node) {
  return std::make_unique<FogRecorder>(shard, node);
}

std::unique_ptr<SenderRecorder> create_scheduler_recorder(Shard& shard, NodeIndex node) {
  return std::make_unique<SchedulerRecorder>(shard, node);
}

}  // namespace fogrelay::check
