// Votes make an epoch unique among the origins, so that they can elect a leader without etcd.
//
// An origin votes once in each epoch. Two votes suffice for an epoch that etcd has recorded. Any
// other epoch needs all three, or two if the last leader has waived its vote. A restarted origin
// does not trust etcd's register beside such a leader. See journal/election-without-etcd.md.
#pragma once

#include "transport/origin_client.h"

namespace fogrelay::origin {

class EpochVotes {
 public:
  // `peers` are the links to the other origins, in index order, and must outlive *this.
  EpochVotes(std::size_t origin_index, const std::vector<OriginLink>& peers)
      : origin_index_{origin_index}, peers_{peers} {}

  // `can_vote` is false if an earlier process of this origin may have voted in the new epoch.
  void start_epoch(bool can_vote);
  // `status` is that of a candidate or leader of the current epoch.
  void handle_candidate(std::size_t link_index, const OriginStatus& status);
  void vote_for_self() { vote_mask_ = 1U << origin_index_; }
  // For a leader: lets the two others replace it without etcd, if both answer.
  void waive_vote(TimePoint now);
  void clear_waiver() { has_waiver_ = false; }

  [[nodiscard]] std::uint32_t get_vote_mask() const { return vote_mask_; }
  [[nodiscard]] bool has_waiver() const { return has_waiver_; }
  [[nodiscard]] bool has_voted_for_peer() const {
    return (vote_mask_ & ~(1U << origin_index_)) != 0;
  }
  // True if enough origins answer to elect this one without etcd.
  [[nodiscard]] bool has_all_voters(TimePoint now) const;
  [[nodiscard]] bool has_waiver_majority(TimePoint now) const;
  // `is_recorded`: etcd has given `epoch` to this origin.
  [[nodiscard]] bool has_won_epoch(std::uint32_t epoch, bool is_recorded) const;

 private:
  std::size_t origin_index_;
  const std::vector<OriginLink>& peers_;
  std::uint32_t vote_mask_ = 0;  // As in OriginStatus.
  bool can_vote_ = false;
  bool has_waiver_ = false;  // As in OriginStatus.
};

}  // namespace fogrelay::origin
