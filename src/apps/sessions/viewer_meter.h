// Sums an edge's players by stream, kind of client and ISP. It is the only count behind the
// metrics, `status`, the operations page and `report`. See journal/one-count.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "apps/sessions/viewer_totals.h"
#include "roles/edge/edge.h"

namespace fogrelay::sessions {

enum class ViewerState : std::uint8_t {
  gone,  // Also a viewer that another edge counts.
  playing,
  starved,
  stalled,
  waiting,
  on_cdn,    // Outside the rollout, and with a CDN.
  arriving,  // See ViewerPresence.
};

struct GroupFigures {
  // These three are since the edge's start, as of the last ViewerMeter::take_increases.
  ViewerTotals totals;
  // The highest values that the counts of `totals` have had, for counters that must not fall.
  std::int64_t max_played_count = 0;
  std::int64_t max_skipped_count = 0;  // Without offered_skip_count.
  // The skips in `totals` that players may still withdraw. No later skips might make that up.
  std::int64_t offered_skip_count = 0;
  std::array<std::uint32_t, 7> viewer_counts{};  // By ViewerState.
  TimePoint chunk_time = infinite_past;  // When the newest chunk named to it reached the origin.
  std::optional<ViewerTotals> increase;  // Since the last ViewerMeter::take_increases.

  [[nodiscard]] std::uint32_t get_viewer_count(ViewerState state) const {
    return viewer_counts.at(static_cast<std::size_t>(state));
  }
};

// Single-threaded. `now` must not decrease.
class ViewerMeter {
 public:
  static constexpr std::size_t max_isp_count = 64;
  static constexpr std::string_view other_isps_name = "(other)";
  using IspLookup = std::function<std::string_view(const Address& address)>;
  // True if the settings name a CDN playlist for this PlayerUpdate::stream_name.
  using PlaylistLookup = std::function<bool(const std::string& stream_name)>;

  // `find_isp` returns an empty name for an unknown address.
  explicit ViewerMeter(IspLookup find_isp, PlaylistLookup has_playlist = {})
      : find_isp_(std::move(find_isp)), has_playlist_(std::move(has_playlist)) {}

  void add_sample(TimePoint now, const edge::PlayerSample& sample);
  // Call every viewer_expiry_interval. It takes time in proportion to the number of players.
  void advance_time(TimePoint now);
  void set_playout_deadline(Duration deadline) { playout_deadline_ = deadline; }
  // No wait for admission begins before the start of the stream's match.
  void set_match_start(const std::string& stream_name, TimePoint time) {
    match_start_times_[stream_name] = time;
  }
  // Returns what the groups have counted since the last call, and adds it to their totals.
  ViewerGroupTotals take_increases();
  [[nodiscard]] const std::map<ViewerGroup, GroupFigures>& get_groups() const { return groups_; }
  // Those that are playing, starved or stalled.
  [[nodiscard]] std::uint32_t count_track_viewers(TrackId track_id) const;
  // The earliest admission, at any edge, of the players that this one has served.
  [[nodiscard]] TimePoint get_first_admission_time() const { return first_admission_time_; }

 private:
  struct Player {
    GroupFigures* group = nullptr;
    TimePoint request_time;  // Of its first request for admission, at any edge.
    TimePoint start_time;    // It has had no chunk that is older.
    TimePoint sample_time;
    TimePoint counted_time;   // Its time until then is in the totals.
    TimePoint progress_time;  // When played_total last rose, or it was not admitted.
    Duration send_time{};     // Of its latest update.
    ViewerCounts base;        // What its site had accepted before this entry.
    ViewerCounts reported;    // What it wants this edge to count.
    ViewerCounts counted;     // The part of that above `base` which its time allows.
    std::uint32_t played_total = 0;
    std::uint32_t offered_skip_count = 0;  // Its share of that of `group`.
    std::uint32_t delay_count = 0;  // The plays of `reported` whose delays are in the totals.
    std::uint32_t rate_kbps = 0;
    std::uint8_t fog_stripe_count = 0;
    std::uint8_t direct_stripe_count = 0;
    TrackId track_id;
    ViewerState state = ViewerState::gone;
    ClientKind client{};
    bool has_stream_name = false;  // A player may wait before the catalog has named its stream.
    bool has_started = false;
    bool has_cdn = false;
    bool has_open_offer = false;
  };

  [[nodiscard]] Player* find_or_add_player(TimePoint now, const edge::PlayerSample& sample);
  [[nodiscard]] GroupFigures& find_group(const edge::PlayerSample& sample, ClientKind client);
  void add_admission(TimePoint now, const edge::PlayerSample& sample, Player& player);
  [[nodiscard]] ViewerState find_state(TimePoint now, const edge::PlayerSample& sample,
                                       const Player& player) const;
  void set_state(Player& player, ViewerState state);
  static void add_counts(TimePoint now, const edge::PlayerSample& sample, Player& player);
  static void set_offered_skip_count(Player& player, std::uint32_t count);
  static void add_time(TimePoint now, Player& player);

  Duration playout_deadline_{};
  IspLookup find_isp_;
  PlaylistLookup has_playlist_;  // Optional.
  std::set<std::string, std::less<>> isp_names_;
  std::map<ViewerGroup, GroupFigures> groups_;
  std::map<std::string, TimePoint, std::less<>> match_start_times_;  // By stream.
  std::map<TrackId, std::uint32_t> track_viewer_counts_;
  TimePoint first_admission_time_ = infinite_future;
  // By viewer id and player id.
  boost::unordered_flat_map<std::pair<std::uint64_t, std::uint64_t>, Player> players_;
};

}  // namespace fogrelay::sessions
