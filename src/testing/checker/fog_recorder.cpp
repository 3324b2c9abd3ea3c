// Records the needed subscriptions that a fog node ends.
#include <map>

#include "testing/checker/grant_recorder.h"

namespace fogrelay::checker {
namespace {

// A node finds its uplink's rate from the queueing delay, and must leave room to drain that queue.
constexpr double max_fog_utilization = 0.75;
// Until a node sheds, only one chunk in this time is followed to each subscriber. Following all
// takes 8% of a simulation's CPU time.
constexpr Duration sample_interval = 400ms;

class FogRecorder final : public GrantRecorder {
 public:
  using GrantRecorder::GrantRecorder;

  void record_receive(RunTime now, NodeIndex /*source*/, ByteView datagram) override {
    const std::optional<StripeHeader> stripe = read_stripe_header(datagram);
    if (!stripe) return;
    check_grants(now);
    const TrackId track_id = get_edge_stripe_track(*stripe);
    Track& track = tracks_[track_id];
    const SequenceNumber sequence = track.chunks.add_stripe(*stripe);
    // A chunk can become a sample only before any of its stripes has been forwarded.
    const bool is_first_stripe = sequence > track.received_sequence;
    track.received_sequence = std::max(track.received_sequence, sequence);
    if (is_first_stripe && !stripe->is_repair)
      shard_.record.timing.add_arrival(now, RelayPhase::reached_fog_node, track_id, sequence);
    if (is_first_stripe && (has_shed_ || now >= track.sample_time + sample_interval)) {
      for (auto& [stripe_index, feed] : track.feeds) {
        if (!std::exchange(feed.has_sample, false)) feed.missed_sequence = track.sampled_sequence;
      }
      track.sampled_sequence = sequence;
      track.sample_time = now;
      add_available_chunk(now, track_id, sequence);
    }
    // A stripe that its edge sent late is no part of the subscriptions' rate.
    if (sequence != track.sampled_sequence || stripe->is_repair) return;
    if (const auto feed = track.feeds.find(stripe->stripe_index); feed != track.feeds.end()) {
      feed->second.has_sample = true;
    }
  }

  void record_send(RunTime now, std::optional<NodeIndex> destination, ByteView header,
                   std::size_t wire_size) override {
    SenderRecorder::record_send(now, destination, header, wire_size);
    if (destination) record_suppressed_send(*destination, header);
  }

  void record_suppressed_send(NodeIndex destination, ByteView header) override {
    const std::optional<StripeHeader> stripe = read_stripe_header(header);
    if (!stripe) return;
    // Only the grant knows the track, so each track's samples are tried.
    for (const auto& [track_id, track] : tracks_) {
      const SequenceNumber sequence = track.chunks.get_sequence(*stripe);
      // A node with a backlog may omit a sample, so all chunks before the newest sample count.
      if (sequence > track.sampled_sequence) continue;
      add_sent_stripe(
          destination, stripe->session_id,
          {.sequence = sequence, .stripe_index = stripe->stripe_index, .track_id = track_id});
    }
  }

  void record_message(RunTime now, Direction /*direction*/, const Address& peer,
                      ByteView plaintext) override {
    const auto message =
        decode_selected_message<SubscriptionUpdate, SubscriptionStatus, FeedUpdate, FeedStatus>(
            plaintext);
    if (!message) return;
    if (const auto index = shard_.description.find_node(peer)) {
      std::visit(
          [&](const auto& content) {
            handle_message(now, {*index, peer.port}, content);
          },
          *message);
    }
  }

 private:
  struct Feed {
    bool has_sample = false;  // Its stripe of sampled_sequence has arrived.
    SequenceNumber missed_sequence;
  };
  struct Track {
    SequenceTracker chunks;
    SequenceNumber received_sequence;
    SequenceNumber sampled_sequence;
    RunTime sample_time = -never;
    std::map<std::uint8_t, Feed> feeds;  // By requested stripe index.
  };
  struct Peer {
    NodeIndex node = 0;
    std::uint16_t port = 0;
  };

  static Grants::iterator find_grant(Grants& grants, Peer player, std::uint8_t session_id) {
    return std::ranges::find_if(grants, [&](const Grant& grant) {
      return grant.id == session_id && grant.port == player.port;
    });
  }

  [[nodiscard]] TrackId find_ticket_track(Peer player, std::uint8_t session_id) const {
    const auto entry = ticket_tracks_.find({player.node, session_id});
    return entry == ticket_tracks_.end() ? TrackId{} : entry->second;
  }

  void handle_message(RunTime /*now*/, Peer /*peer*/, const auto& /*message*/) {}

  void handle_message(RunTime /*now*/, Peer /*edge*/, const FeedStatus& status) {
    tracks_[status.track_id].chunks.add_sequence(status.latest_sequence);
    for (const TrackStatus& other : status.other_tracks) {
      tracks_[other.track_id].chunks.add_sequence(other.latest_sequence);
    }
  }

  void handle_message(RunTime /*now*/, Peer /*edge*/, const FeedUpdate& update) {
    if (update.stripe_indices.empty()) return;  // To a standby edge.
    set_feeds(update.track_id, update.stripe_indices);
    for (const TrackFeed& other : update.other_tracks)
      set_feeds(other.track_id, update.stripe_indices);
  }

  void set_feeds(TrackId track_id, ByteView stripe_indices) {
    auto& feeds = tracks_[track_id].feeds;
    std::erase_if(feeds, [&](const auto& feed) {
      return std::ranges::count(stripe_indices, feed.first) == 0;
    });
    for (const std::uint8_t stripe_index : stripe_indices) feeds.try_emplace(stripe_index);
  }

  void handle_message(RunTime now, Peer player, const SubscriptionUpdate& update) {
    Grants& grants = get_grants(now, player.node);
    // A player that changes the track of a subscription leaves its previous session.
    const auto previous = std::ranges::find_if(grants, [&](const Grant& grant) {
      return update.ticket && grant.serial == update.ticket->serial && grant.port == player.port &&
             grant.stripe_index == update.ticket->stripe_index && grant.id != update.session_id;
    });
    if (previous != grants.end())
      end_grant(now + shard_.description.playout_deadline / 2, grants, previous);
    auto grant = find_grant(grants, player, update.session_id);
    if (grant != grants.end() &&
        (update.is_leaving || (update.ticket && update.ticket->serial != grant->serial))) {
      // A player that leaves after a notice may have a replacement under way.
      end_grant(now + shard_.description.playout_deadline / 2, grants, grant);
      grant = grants.end();
    }
    if (grant == grants.end()) {
      if (update.is_leaving) return;
      grant = grants.insert(grant,
                            {.id = update.session_id,
                             .track = update.ticket ? update.ticket->track_id
                                                    : find_ticket_track(player, update.session_id),
                             .is_accepted = !update.ticket,
                             .port = player.port,
                             .serial = update.ticket ? update.ticket->serial : 0,
                             .time = now});
      grant->sent_sequence = tracks_[grant->track].chunks.get_latest();
      if (shard_.description.get_track_count() > 1) {
        ticket_tracks_[{player.node, grant->id}] = grant->track;
      }
    }
    if (!grant->is_needed || !grant->is_accepted) {
      grant->sent_sequence = tracks_[grant->track].chunks.get_latest();
    }
    if (update.ticket) grant->stripe_index = update.ticket->stripe_index;
    grant->is_needed = !update.is_revocable;
    grant->secondary_count = update.secondary_count;
    grant->renewal_time = now;
  }

  void handle_message(RunTime now, Peer player, const SubscriptionStatus& status) {
    Grants& grants = get_grants(now, player.node);
    const auto grant = find_grant(grants, player, status.session_id);
    if (grant == grants.end() || status.state == SubscriptionState::challenged) return;
    if (status.state == SubscriptionState::accepted) {
      grant->secondary_limit = status.secondary_limit;
      if (!std::exchange(grant->is_accepted, true) && grant->is_needed && has_shed_) {
        shard_.record.acceptances.push_back({node_, now, player.node});
      }
      // A node that has kept sending may retract its notice. A later stop is then unannounced.
      if (now - find_first_unsent_time(*grant) <= shard_.description.playout_deadline) {
        grant->notice.reset();
      }
      return;
    }
    if (grant->is_needed && grant->is_accepted && !grant->notice) {
      has_shed_ = true;
      const bool is_ending = status.state == SubscriptionState::ending;
      shard_.trace.write_event({.time = now,
                                .node = node_,
                                .event = is_ending ? "end_needed" : "revoke_needed",
                                .peer = player.node,
                                .value = grant->id});
      grant->notice = std::make_unique<Withdrawal>(
          Withdrawal{node_, now, player.node, get_grant_mask(grant->id), grant->time, now, true,
                     find_violation(get_recent_period(now))});
    }
    if (status.state != SubscriptionState::ending) end_grant(now, grants, grant);
  }

  void end_grant(RunTime stop_time, Grants& grants, const Grants::iterator& grant) {
    if (grant->notice && grant->is_needed) {
      shard_.record.withdrawals.emplace_back(*grant->notice).stop_time = stop_time;
    }
    grants.erase(grant);
  }

  std::string find_violation(Period period) override {
    return find_capacity_violation(period, 0, max_fog_utilization);
  }

  // A node that no longer requests a stripe from its edge has stopped by its own choice.
  [[nodiscard]] SequenceNumber get_missed_sequence(const Grant& grant) const override {
    const auto track = tracks_.find(grant.track);
    if (track == tracks_.end() || !grant.stripe_index) return {};
    const auto feed = track->second.feeds.find(*grant.stripe_index);
    return feed == track->second.feeds.end() ? SequenceNumber{} : feed->second.missed_sequence;
  }

  TrackMap<Track> tracks_;
  // By player and session id. A renewal has no ticket, and may follow the expiry of its grant.
  std::map<std::pair<NodeIndex, std::uint8_t>, TrackId> ticket_tracks_;
  bool has_shed_ = false;
};

}  // namespace

std::unique_ptr<SenderRecorder> create_fog_recorder(Shard& shard, NodeIndex node) {
  return std::make_unique<FogRecorder>(shard, node);
}

}  // namespace fogrelay::checker
