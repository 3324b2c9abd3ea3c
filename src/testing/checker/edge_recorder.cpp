// Records an edge's load, backlog, admissions, queue and withdrawals.
#include <fmt/format.h>

#include <bit>
#include <boost/range/algorithm_ext/erase.hpp>
#include <map>

#include "testing/checker/grant_recorder.h"
#include "testing/checker/run_checks.h"
#include "testing/checker/service_recorder.h"
#include "testing/checker/supply.h"
#include "wire/index_query.h"
#include "wire/origin_messages.h"

namespace fogrelay::checker {
namespace {

// A backlog drains only while the load is below the capacity, so a higher load does not fit.
constexpr double max_edge_utilization = 0.85;

class EdgeRecorder final : public GrantRecorder {
 public:
  EdgeRecorder(Shard& shard, NodeIndex node)
      : GrantRecorder(shard, node),
        load_{node,
              std::vector<std::uint64_t>(shard.record.seconds.size() * load_intervals_per_second)},
        other_load_(load_),
        service_(node, service_periods_) {}

  void record_send(RunTime now, std::optional<NodeIndex> destination, ByteView header,
                   std::size_t wire_size) override {
    SenderRecorder::record_send(now, destination, header, wire_size);
    if (const auto update = parse_index_reply(header)) record_predecessors(now, *update);
    const auto stripe = read_stripe_header(header);
    const bool is_direct_stripe =
        stripe && destination && record_stripe(now, *destination, *stripe, wire_size);
    if (shard_.find_second(now) == nullptr) return;
    load_.wire_bytes[now / load_interval] += wire_size;
    if (!is_direct_stripe) other_load_.wire_bytes[now / load_interval] += wire_size;
  }

  // A chunk that the edge fetches only as repairs, as after a restart, has no arrival time.
  void record_receive(RunTime now, NodeIndex /*source*/, ByteView datagram) override {
    constexpr std::size_t max_incomplete_chunk_count = 256;
    const std::optional<StripeHeader> stripe = read_stripe_header(datagram);
    if (!stripe || stripe->stripe_index >= data_stripe_count) return;
    const TrackId track_id = get_edge_stripe_track(*stripe);
    auto& [chunks, masks] = input_tracks_[track_id];
    const SequenceNumber latest_sequence = chunks.get_latest();
    const SequenceNumber sequence = chunks.add_stripe(*stripe);
    if (sequence > latest_sequence && !stripe->is_repair) masks[sequence] = 0;
    if (masks.size() > max_incomplete_chunk_count) masks.erase(masks.begin());
    const auto entry = masks.find(sequence);
    if (entry == masks.end()) return;
    entry->second |= 1U << stripe->stripe_index;
    if (entry->second != all_data_stripes_mask) return;
    masks.erase(entry);
    shard_.record.timing.add_arrival(now, RelayPhase::reached_edge, track_id, sequence);
  }

  void record_message(RunTime now, Direction direction, const Address& peer,
                      ByteView plaintext) override {
    const std::optional<NodeIndex> index = shard_.description.find_node(peer);
    if (!index) return;
    // An origin's messages have another schema.
    if (shard_.description.nodes[*index].role == Role::origin) {
      if (direction == Direction::received) record_origin_message(now, plaintext);
      return;
    }
    const auto message =
        decode_selected_message<PlayerUpdate, EdgeStatus, FeedStatus, RepairRequest, RepairRefusal,
                                TrackSwitch>(plaintext);
    if (!message) return;
    std::visit([&](const auto& content) { handle_message(now, *index, peer, content); }, *message);
    check_grants(now);
  }

  void finish_node() override {
    GrantRecorder::finish_node();
    std::ranges::sort(service_periods_);
    load_.service_periods = PackedList<ServicePeriod>::pack_elements(service_periods_);
    shard_.record.edge_loads.push_back(std::move(load_));
  }

 private:
  struct Track {
    std::map<std::pair<SequenceNumber, NodeIndex>, StripeMask>
        repairs;  // Neither sent nor refused.
    SequenceTracker chunks;
    SequenceNumber announced_sequence;
    SequenceNumber available_sequence;
    SequenceNumber pushed_sequence;  // Of the last direct stripe.
    std::size_t max_stripe_wire_size = 0;
  };
  struct InputTrack {
    SequenceTracker chunks;
    std::map<SequenceNumber, StripeMask> masks;  // The stripes that have come from the origins.
  };
  struct Player {
    Address address;
    std::uint64_t id = 0;
    RunTime receive_time = -never;
    Duration send_time{};  // Of its newest update.
    StripeMask requested_mask = 0;
    TrackId track;  // Of requested_mask.
    bool is_admitted = false;
    bool is_home = false;
    std::optional<std::size_t> queue_period_index;  // While it waits.
  };

  void record_origin_message(RunTime now, ByteView plaintext) {
    if (shard_.description.commands.empty()) return;
    const std::optional<OriginMessage> message = decode_origin_message(plaintext);
    const auto* update = message ? std::get_if<IndexUpdate>(&*message) : nullptr;
    if (update != nullptr) shard_.record_span_receipts(now, node_, update->signed_records);
  }

  void record_predecessors(RunTime now, const IndexUpdate& update) {
    for (const Bytes& signed_bytes : update.signed_records) {
      const std::optional<SignedRecord> record = wire::parse_record(signed_bytes);
      if (record && record->predecessor.is_set())
        record_announcement(now, record->track_id, record->predecessor);
    }
  }

  void handle_message(RunTime /*now*/, NodeIndex /*peer*/, const Address& /*address*/,
                      const auto& /*message*/) {}

  void handle_message(RunTime now, NodeIndex index, const Address& address,
                      const PlayerUpdate& update) {
    service_.record_request(now, index, address);
    if (update.repair) handle_message(now, index, address, *update.repair);
    Player& player = players_[index];
    if (player.address != address || is_forgotten(now, player.receive_time)) {
      // An admission that the edge holds through the grace period is no new one.
      const bool is_held = player.address == address &&
                           !is_forgotten(now, player.receive_time,
                                         shard_.description.grace_period + player_silence_timeout);
      player = {.address = address, .id = player.id, .is_admitted = player.is_admitted && is_held};
      grants_.erase(index);
    }
    if (update.send_time < player.send_time) return;
    // After a change of account, the same address requests a new admission.
    if (std::exchange(player.id, update.player_id) != update.player_id) player.is_admitted = false;
    player.send_time = update.send_time;
    player.receive_time = now;
    player.is_home = update.is_home;
    player.requested_mask = update.direct_mask & all_data_stripes_mask;
    Grants& grants = get_grants(now, index);
    const bool is_same_track = std::exchange(player.track, update.track_id) == update.track_id;
    keep_grants(grants, is_same_track ? player.requested_mask : 0);
    for (Grant& grant : grants) grant.renewal_time = now;
  }

  void handle_message(RunTime now, NodeIndex index, const Address& address,
                      const EdgeStatus& status) {
    record_latest_sequence(now, status.track_id, status.latest_sequence);
    for (const IndexUpdate& update : status.index_updates) record_predecessors(now, update);
    auto& repairs = tracks_[status.track_id].repairs;
    repairs.erase(repairs.begin(), repairs.lower_bound({status.expired_sequence.get_next(), 0}));
    Player& player = players_[index];
    if (player.address != address) return;  // For an earlier process on the player's node.
    record_keys(now, index, status);
    service_.record_status(now, index, status.is_admitted && player.is_home);
    // Such a player is in no queue.
    if (status.stream_error == StreamError::ended ||
        (status.is_outside_rollout && !status.is_admitted)) {
      player.is_admitted = false;
      player.queue_period_index.reset();
    } else {
      record_queue_position(now, index, player, status.is_admitted);
    }
    if (status.track_id != player.track) return;

    Grants& grants = get_grants(now, index);
    const StripeMask mask = status.direct_mask & player.requested_mask;
    StripeMask previous_mask = 0;
    for (const Grant& grant : grants) previous_mask |= get_grant_mask(grant.id);
    if (const StripeMask withdrawn_mask = previous_mask & ~mask; withdrawn_mask != 0) {
      shard_.trace.write_event({.time = now,
                                .node = node_,
                                .event = "revoke_needed",
                                .peer = index,
                                .value = withdrawn_mask});
      add_withdrawal({node_, now, index, withdrawn_mask, grants.front().time, now, true,
                      find_violation(get_recent_period(now))},
                     std::bit_width(withdrawn_mask) - 1);
      keep_grants(grants, mask);
    }
    for_each_stripe(mask & ~previous_mask, [&](std::uint8_t id) {
      grants.push_back({.id = id,
                        .track = player.track,
                        .sent_sequence = tracks_[player.track].chunks.get_latest(),
                        .time = now,
                        .renewal_time = player.receive_time});
    });
  }

  void handle_message(RunTime now, NodeIndex /*fog*/, const Address& /*address*/,
                      const FeedStatus& status) {
    record_latest_sequence(now, status.track_id, status.latest_sequence);
    for (const TrackStatus& other : status.other_tracks) {
      record_latest_sequence(now, other.track_id, other.latest_sequence);
    }
  }

  void handle_message(RunTime now, NodeIndex player, const Address& address,
                      const TrackSwitch& message) {
    if (players_[player].address == address) record_keys(now, player, message.status);
    record_latest_sequence(now, message.status.track_id, message.status.latest_sequence);
    if (!message.has_gap || message.end_sequence.get_index() == 0) return;
    shard_.add_observation({.track = message.previous_track_id,
                            .sequence = {message.end_sequence.value - 1},
                            .source = ChunkSource::offered,
                            .time = now,
                            .node = node_});
  }

  void handle_message(RunTime now, NodeIndex player, const Address& address,
                      const RepairRequest& message) {
    service_.record_request(now, player, address);
    auto& repairs = tracks_[message.track_id].repairs;
    for (const auto& [sequence, mask] : message.requests) {
      if (mask == 0) {
        repairs.erase({sequence, player});
      } else {
        repairs[{sequence, player}] |= mask & all_data_stripes_mask;
      }
    }
  }

  void handle_message(RunTime /*now*/, NodeIndex player, const Address& /*address*/,
                      const RepairRefusal& refusal) {
    auto& repairs = tracks_[refusal.track_id].repairs;
    for (const SequenceNumber sequence : refusal.sequences) repairs.erase({sequence, player});
  }

  static void keep_grants(Grants& grants, StripeMask mask) {
    boost::remove_erase_if(
        grants, [&](const Grant& grant) { return (get_grant_mask(grant.id) & mask) == 0; });
  }

  void record_keys(RunTime now, NodeIndex player, const EdgeStatus& status) {
    if (shard_.description.commands.empty()) return;
    for (const ContentKey& key : status.keys) {
      shard_.record.access.key_grants.push_back(
          {now, node_, player, players_[player].id, key.track_id, key.id});
    }
  }

  void record_queue_position(RunTime now, NodeIndex index, Player& player, bool is_admitted) {
    std::vector<QueuePeriod>& periods = shard_.record.queue_periods;
    if (player.queue_period_index) {
      periods[*player.queue_period_index].end = now;
    } else if (!is_admitted) {
      player.queue_period_index = periods.size();
      periods.push_back({node_, now, now, index});
    }
    if (is_admitted) player.queue_period_index.reset();
    if (!std::exchange(player.is_admitted, is_admitted) && is_admitted) {
      shard_.trace.write_event({.time = now, .node = node_, .event = "accept", .peer = index});
      shard_.record.acceptances.push_back({node_, now, index, player.id});
    }
  }

  // Returns true for a granted direct stripe. The load of a stripe without a grant, as to a process
  // that was killed, counts by its size.
  bool record_stripe(RunTime now, NodeIndex destination, StripeHeader stripe,
                     std::size_t wire_size) {
    stripe.track_id = get_edge_stripe_track(stripe);
    Track& track = tracks_[stripe.track_id];
    stripe.sequence = track.chunks.add_stripe(stripe);
    add_chunks(now, stripe.track_id, stripe.sequence);
    track.max_stripe_wire_size = std::max(track.max_stripe_wire_size, wire_size);
    if (shard_.peers[destination].role == Role::fog)
      shard_.record_fog_node_use(now, node_, destination);
    if (shard_.peers[destination].role != Role::player) return false;
    if (!stripe.is_repair) measure_queue_delay(now, stripe.track_id, stripe.sequence);
    const auto repair = track.repairs.find({stripe.sequence, destination});
    const bool is_requested_repair = repair != track.repairs.end();
    if (is_requested_repair) {
      repair->second &= ~get_grant_mask(stripe.stripe_index);
      if (repair->second == 0) track.repairs.erase(repair);
    }
    const bool is_granted = add_sent_stripe(destination, stripe.stripe_index, stripe);
    service_.record_stripe(now, destination, is_granted || is_requested_repair);
    return is_granted && !stripe.is_repair;
  }

  void record_latest_sequence(RunTime now, TrackId track_id, SequenceNumber sequence) {
    Track& track = tracks_[track_id];
    if (sequence <= track.announced_sequence) return;
    track.announced_sequence = sequence;
    track.chunks.add_sequence(sequence);
    add_chunks(now, track_id, sequence);
    record_announcement(now, track_id, sequence);
  }

  void record_announcement(RunTime now, TrackId track_id, SequenceNumber sequence) {
    shard_.trace.write_event({.time = now,
                              .node = node_,
                              .event = "announce",
                              .sequence = sequence,
                              .value = track_id.value});
    shard_.add_observation({.track = track_id,
                            .sequence = sequence,
                            .source = ChunkSource::announced,
                            .time = now,
                            .node = node_});
  }

  // An edge with a backlog names only some of the chunks that it holds.
  void add_chunks(RunTime now, TrackId track_id, SequenceNumber last) {
    constexpr std::uint32_t max_chunk_count = 1000;
    SequenceNumber& available_sequence = tracks_[track_id].available_sequence;
    if (last <= available_sequence) return;
    const SequenceNumber oldest{last.value - std::min(last.get_index(), max_chunk_count)};
    for (SequenceNumber sequence = std::max(oldest, available_sequence.get_next());
         sequence <= last; sequence = sequence.get_next()) {
      add_available_chunk(now, track_id, sequence);
    }
    available_sequence = last;
  }

  // This also sees the stripes of players that have been silent for too long to have a grant.
  void measure_queue_delay(RunTime now, TrackId track_id, SequenceNumber sequence) {
    if (std::exchange(tracks_[track_id].pushed_sequence, sequence) == sequence) return;
    const RunTime time =
        find_first_unsent_time({.track = track_id, .sent_sequence = {sequence.value - 1}});
    if (now - time >= shard_.description.playout_deadline / 2) backlog_time_ = now;
  }

  // How long the granted and the requested stripes that are still unsent will take at
  // `bits_per_second`, or how long the oldest granted one has waited, whichever is more.
  [[nodiscard]] Duration measure_backlog(RunTime now, double bits_per_second) const {
    TrackMap<std::size_t> stripe_counts;
    RunTime oldest_time = now;
    for (const auto& [player, grants] : grants_) {
      for (const Grant& grant : grants) {
        stripe_counts[grant.track] += count_unsent_chunks(grant);
        const RunTime time = find_first_unsent_time(grant);
        if (time < grant.renewal_time) oldest_time = std::min(oldest_time, time);
      }
    }
    std::size_t size = 0;
    for (const auto& [track_id, track] : tracks_) {
      std::size_t stripe_count = stripe_counts[track_id];
      for (const auto& [key, mask] : track.repairs) stripe_count += count_stripes(mask);
      size += stripe_count * track.max_stripe_wire_size * shard_.description.datagrams_per_stripe;
    }
    return std::max(now - oldest_time,
                    from_seconds(8 * static_cast<double>(size) / bits_per_second));
  }

  std::string find_violation(Period period) override {
    const Duration playout_deadline = shard_.description.playout_deadline;
    const RunTime now = period.end;
    const auto interval = static_cast<std::size_t>(
        std::clamp<std::int64_t>(now / load_interval - 1, 0, std::ssize(load_.wire_bytes) - 1));
    const double other_rate = get_trailing_rate(other_load_, interval);
    std::string violation_reason =
        find_capacity_violation(period, other_rate, max_edge_utilization);
    if (!violation_reason.empty()) return violation_reason;
    // One backlog justifies all the withdrawals that remove it.
    const Duration backlog =
        measure_backlog(now, max_edge_utilization * get_lowest_capacity(description_, period));
    if (backlog >= playout_deadline / 2) backlog_time_ = now;
    if (backlog_time_ >= now - playout_deadline / 2) return {};
    return fmt::format("its backlog is {} ms", to_milliseconds(backlog));
  }

  EdgeLoad load_;
  EdgeLoad other_load_;  // All but granted direct stripes.
  std::vector<ServicePeriod> service_periods_;
  ServiceRecorder service_;
  std::unordered_map<NodeIndex, Player> players_;
  TrackMap<Track> tracks_;
  TrackMap<InputTrack> input_tracks_;
  RunTime backlog_time_ = -never;  // When the backlog last was half the playout deadline.
};

}  // namespace

std::unique_ptr<SenderRecorder> create_edge_recorder(Shard& shard, NodeIndex node) {
  return std::make_unique<EdgeRecorder>(shard, node);
}

}  // namespace fogrelay::checker
