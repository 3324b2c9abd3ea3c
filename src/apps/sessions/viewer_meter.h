// Sums an edge's players by stream, kind of client and ISP. See journal/match-report.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "apps/sessions/viewer_totals.h"
#include "base/token_bucket.h"
#include "roles/edge/edge.h"

namespace fogrelay::sessions {

struct GroupFigures {
  ViewerTotals totals;  // Since the edge's start.
  // These four are as of the last ViewerMeter::advance_time.
  std::uint32_t playing_count = 0;
  std::uint32_t starved_count = 0;
  std::uint32_t stalled_count = 0;
  std::uint32_t waiting_count = 0;
  TimePoint chunk_time = infinite_past;  // When the newest chunk named to it reached the origin.
};

// Single-threaded. `now` must not decrease.
class ViewerMeter {
 public:
  static constexpr std::size_t max_isp_count = 64;
  static constexpr std::string_view other_isps_name = "(other)";
  using IspLookup = std::function<std::string_view(const Address& address)>;

  // `find_isp` returns an empty name for an unknown address.
  explicit ViewerMeter(IspLookup find_isp) : find_isp_(std::move(find_isp)) {}

  void add_sample(TimePoint now, const edge::PlayerSample& sample);
  // Call about every second. It takes time in proportion to the number of players.
  void advance_time(TimePoint now);
  [[nodiscard]] const std::map<ViewerGroup, GroupFigures>& get_groups() const { return groups_; }

 private:
  enum class State : std::uint8_t { uncounted, waiting, playing, starved, stalled };
  struct Player {
    GroupFigures* group = nullptr;
    TimePoint request_time;  // Of its first request for admission, at any edge.
    TimePoint sample_time;
    TimePoint counted_time;  // Its time until then is in the totals.
    TokenBucket chunks{0, 0};
    std::uint32_t rate_kbps = 0;
    std::uint8_t fog_stripe_count = 0;
    std::uint8_t direct_stripe_count = 0;
    State state = State::uncounted;
    ClientKind client{};
    bool has_stream_name = false;  // A player may wait before the catalog has named its stream.
    bool has_started = false;
    bool has_skipped = false;
    bool has_overflow_url = false;
  };

  [[nodiscard]] GroupFigures& find_group(const edge::PlayerSample& sample, ClientKind client);
  static void add_counts(TimePoint now, const PlayerUpdate& update, Player& player);
  static void add_time(TimePoint now, Player& player);

  IspLookup find_isp_;
  std::set<std::string, std::less<>> isp_names_;
  std::map<ViewerGroup, GroupFigures> groups_;
  // By viewer id and player id.
  boost::unordered_flat_map<std::pair<std::uint64_t, std::uint64_t>, Player> players_;
};

}  // namespace fogrelay::sessions
