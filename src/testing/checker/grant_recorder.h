// The part of the record that edges and fog nodes share: what they have granted to each player,
// and whether they go on sending it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <utility>

#include "testing/checker/packet_reader.h"
#include "testing/checker/sender_recorder.h"

namespace fogrelay::checker {

class GrantRecorder : public SenderRecorder {
 public:
  using SenderRecorder::SenderRecorder;

  void finish_node() override { check_grants(shard_.description.duration); }

 protected:
  // A direct stripe or a subscription.
  struct Grant {
    std::uint8_t id = 0;  // The stripe's index at an edge, and the session id at a fog node.
    std::optional<std::uint8_t> stripe_index;  // From the ticket, or the first sent stripe.
    TrackId track;
    bool is_needed = true;
    bool is_accepted = true;
    std::uint16_t port = 0;    // Of a subscriber. The next process on its node reuses session ids.
    std::uint32_t serial = 0;  // Of a subscription's ticket.
    SequenceNumber sent_sequence;  // The newest chunk that was sent, or that preceded the grant.
    RunTime time{};
    RunTime renewal_time{};  // When the player last asked for it.
    // A subscription also has the lesser of these numbers of secondary stripes.
    std::uint8_t secondary_count = 0;
    std::uint8_t secondary_limit = 0;
    std::unique_ptr<Withdrawal> notice;  // Its announced end, which counts once the sending stops.
  };
  using Grants = boost::container::small_vector<Grant, 1>;

  // True if the node has crashed since it last heard from a player, or has heard nothing for long.
  [[nodiscard]] bool is_forgotten(RunTime now, RunTime receive_time,
                                  Duration timeout = player_silence_timeout) const;
  // Without those that the node may rightly have forgotten.
  Grants& get_grants(RunTime now, NodeIndex player);
  // The node has a chunk to send, if `sequence` is the highest so far.
  void add_available_chunk(RunTime now, TrackId track, SequenceNumber sequence);
  // Returns false if no grant covers `stripe`, which has its track and its whole sequence number.
  bool add_sent_stripe(NodeIndex player, std::uint8_t grant_id, const StripeHeader& stripe);
  [[nodiscard]] std::size_t count_unsent_chunks(const Grant& grant) const;
  // When the oldest of those became available, or `never`.
  [[nodiscard]] RunTime find_first_unsent_time(const Grant& grant) const;
  // The time in which a fault can explain what the node does at `now`.
  [[nodiscard]] Period get_recent_period(RunTime now) const {
    return {now - shard_.description.playout_deadline, now};
  }
  void add_withdrawal(Withdrawal withdrawal, std::uint8_t grant_id);
  // Records the grants that the node has stopped sending. Does its work a few times a second.
  void check_grants(RunTime now);

  // Why the node may not withdraw a needed stripe now, at the end of `period`; empty if it may.
  [[nodiscard]] virtual std::string find_violation(Period period) = 0;
  // The newest available chunk of which the node itself lacked the grant's stripe.
  [[nodiscard]] virtual SequenceNumber get_missed_sequence(const Grant& /*grant*/) const {
    return {};
  }
  // Objects unless a fault in `period` left a capacity of which the needed stripes, with
  // `other_rate` in bits per second, exceed `max_utilization`.
  [[nodiscard]] std::string find_capacity_violation(Period period, double other_rate,
                                                    double max_utilization) const;

  boost::unordered_flat_map<NodeIndex, Grants> grants_;

 private:
  struct AvailableChunk {
    SequenceNumber sequence;
    RunTime time;
  };
  using AvailableChunks = std::deque<AvailableChunk>;
  [[nodiscard]] const AvailableChunks& get_available_chunks(TrackId track) const;
  [[nodiscard]] bool is_expired(RunTime now, const Grant& grant) const;
  // When the first chunk became available that the node has long failed to send for `grant`.
  [[nodiscard]] std::optional<RunTime> find_stop_time(RunTime now, const Grant& grant) const;

  TrackMap<AvailableChunks> available_chunks_;
  // By player and grant id: an index in Record::withdrawals, until sending
  // resumes.
  std::map<std::pair<NodeIndex, std::uint8_t>, std::size_t> stop_indices_;
  RunTime check_time_ = -never;
};

}  // namespace fogrelay::checker
