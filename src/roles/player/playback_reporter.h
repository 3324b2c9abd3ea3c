// Gives each of a player's plays and skips to exactly one edge, and lets one edge at a time count
// the viewer. See journal/one-count.md.
#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/stream/player_output.h"
#include "wire/messages.h"

namespace fogrelay::player {

// The edge to which an update goes.
struct ReportTarget {
  std::uint32_t site_id = 0;
  bool is_home = false;
  bool is_silent = false;
};

// It outlives sessions, so that the next one reports what no edge has accepted from the last.
class PlaybackReporter {
 public:
  // `account` is from hash_token_subject.
  void start_session(std::optional<std::uint64_t> account);
  void record_admission(TimePoint now, const std::optional<MatchId>& match);
  void add_play() {
    ++totals_.played_count;
    ++unaccepted_.played_count;
  }
  void add_skip(SkipReason reason);
  // Call at the release of each played chunk.
  void add_delay(TimePoint now, Duration delay);

  // Returns nullopt if the edge has nothing to learn.
  [[nodiscard]] std::optional<PlaybackReport> make_report(TimePoint now, const ReportTarget& target,
                                                          bool is_admitted);
  // For the update that ends the session at an edge. No answer follows, so at most one such update
  // of a session may have `is_last_offer`.
  [[nodiscard]] PlaybackReport make_leaving_report(TimePoint now, const ReportTarget& target,
                                                   bool is_last_offer);
  // The edge has answered the update of `send_time`. Returns true if the home edge can now count
  // the viewer in its place.
  [[nodiscard]] bool handle_answer(TimePoint now, std::uint32_t site_id, TimePoint send_time);

  // For PlayerUpdate::totals.
  [[nodiscard]] const PlaybackTotals& get_totals() const { return totals_; }
  // An edge has stored `totals`, which the account's next session therefore does not repeat.
  void set_recorded_totals(const PlaybackTotals& totals) { recorded_totals_ = totals; }
  [[nodiscard]] Duration take_max_delay() { return std::exchange(max_delay_, {}); }
  [[nodiscard]] TimePoint get_answer_time(std::uint32_t site_id) const;
  [[nodiscard]] bool is_responsive(TimePoint now, const ReportTarget& target) const;

 private:
  struct EdgeState {
    ViewerCounts accepted;
    TimePoint answer_time = infinite_past;
    TimePoint start_report_time = infinite_future;  // Of the first report of the admission to it.
  };
  // A prefix of unaccepted_ and of delay_codes_.
  struct Offer {
    std::uint32_t site_id = 0;
    TimePoint send_time;  // Each update to the site since then has had this offer.
    ViewerCounts counts;
    std::size_t delay_count = 0;
  };

  void measure_absence(TimePoint now);
  void make_offer(TimePoint now, std::uint32_t site_id);
  void accept_offer();
  [[nodiscard]] ViewerPresence assign_presence(TimePoint now, const ReportTarget& target,
                                               bool is_admitted);
  [[nodiscard]] PlaybackReport describe_counts(TimePoint now, std::uint32_t site_id);

  ViewerCounts unaccepted_;
  std::vector<std::uint8_t> delay_codes_;  // Of unaccepted_ plays, oldest first.
  std::optional<Offer> offer_;
  std::optional<std::uint64_t> account_;
  std::optional<MatchId> match_;
  bool has_skipped_ = false;  // In match_.
  TimePoint first_admission_time_ = infinite_future;
  TimePoint play_time_ = infinite_past;
  TimePoint answer_time_ = infinite_past;  // Of any edge.
  TimePoint report_time_ = infinite_past;
  Duration max_delay_{};

  // The rest is of the present session.
  PlaybackTotals totals_;
  PlaybackTotals recorded_totals_;
  TimePoint start_time_ = infinite_future;      // Of the first report.
  TimePoint admission_time_ = infinite_future;  // Of the latest admission.
  std::map<std::uint32_t, EdgeState> edges_;    // By site id.
  std::optional<std::uint32_t> counting_site_id_;
  TimePoint counting_start_time_;
  TimePoint release_time_ = infinite_future;  // Since when that edge is told not to count it.
  bool is_arriving_ = false;
  bool has_uncounted_start_ = false;
};

}  // namespace fogrelay::player
