// The rule admitted_during_overload, which protects the players of an overloaded edge.
#include <fmt/format.h>

#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <map>
#include <span>

#include "testing/checker/run_checks.h"
#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

constexpr Duration overload_grace = 2500ms;
constexpr double overload_utilization = 0.95;
// A trailing second outlasts the overload, so the second centred on an event counts too.
constexpr Duration overload_lookahead = 500ms;

// Indices of load intervals. Each stands for the second that ends with it.
using IntervalSet = boost::icl::interval_set<std::size_t>;

// What a player lacks in the load intervals of the second after a skip.
using LackingRates = std::map<std::size_t, double>;

struct EdgeHistory {
  std::vector<bool> is_overloaded;          // By load interval.
  std::vector<ServicePeriod> late_periods;  // Those that start after the grace; sorted.
};

class OverloadChecker {
 public:
  OverloadChecker(const RunDescription& description, Record& record)
      : description_(description),
        record_(record),
        interval_count_(record.seconds.size() * load_intervals_per_second),
        lacking_rates_(interval_count_) {
    for (const EdgeLoad& load : record.edge_loads) {
      EdgeHistory history = create_history(load);
      if (std::ranges::any_of(history.is_overloaded, std::identity{}))
        overloaded_edges_.emplace(load.edge, std::move(history));
    }
    if (overloaded_edges_.empty()) return;
    acceptances_by_player_ = record.acceptances;
    std::ranges::stable_sort(acceptances_by_player_, {}, &Acceptance::player);
  }

  void check_session(const SessionRecord& session) {
    if (!session.admission_time || overloaded_edges_.empty()) return;
    std::optional<std::string> violation = find_admission_violation(session);
    if (!violation) violation = find_stripe_violation(session);
    if (!violation) return;
    record_.violations.add_violation(
        Promise::admission, "admitted_during_overload",
        {.time = *session.admission_time, .node = session.node, .detail = std::move(*violation)});
  }

 private:
  [[nodiscard]] std::size_t get_index(RunTime time) const {
    return std::min<std::size_t>(std::max(time, 0us) / load_interval, interval_count_);
  }
  [[nodiscard]] IntervalSet::interval_type get_interval(RunTime start, RunTime end) const {
    return IntervalSet::interval_type::right_open(get_index(start), get_index(end));
  }

  [[nodiscard]] std::span<const SessionRecord> get_sessions(NodeIndex player) const {
    return std::ranges::equal_range(record_.sessions, player, {}, &SessionRecord::node);
  }

  [[nodiscard]] IntervalSet find_admitted_times(NodeIndex player) const {
    IntervalSet times;
    for (const SessionRecord& session : get_sessions(player)) {
      if (session.admission_time) times += get_interval(*session.admission_time, session.end_time);
    }
    return times;
  }

  // A skipped chunk is lost whole, so its player lacks the whole of its admitted rendition.
  [[nodiscard]] LackingRates find_lacking_rates(NodeIndex player) const {
    LackingRates rates;
    for (const SessionRecord& session : get_sessions(player)) {
      if (!session.admission_time) continue;
      const Bitrate rate = description_.get_rate(session.get_admitted_track());
      for (const Segment& segment : session.segments) {
        for (const SkipRecord& skip : segment.skips) {
          if (skip.time > session.end_time) continue;  // The player was waiting to rejoin.
          for (std::size_t index = get_index(skip.time); index < get_index(skip.time + 1s); ++index)
            rates[index] = static_cast<double>(rate.bits_per_second);
        }
      }
    }
    return rates;
  }

  // Also adds the edge's players to lacking_rates_.
  [[nodiscard]] EdgeHistory create_history(const EdgeLoad& load) {
    EdgeHistory history{std::vector<bool>(interval_count_)};
    for (std::size_t index = 0; index < interval_count_; ++index) {
      const Bitrate cap = get_true_cap(description_.nodes[load.edge],
                                       load_interval * static_cast<std::int64_t>(index));
      history.is_overloaded[index] =
          get_trailing_rate(load, index) >
          overload_utilization * static_cast<double>(cap.bits_per_second);
    }
    if (std::ranges::none_of(history.is_overloaded, std::identity{})) return history;
    std::map<NodeIndex, IntervalSet> served_times;  // By player.
    const std::vector<ServicePeriod> periods = load.service_periods.unpack_elements();
    for (const ServicePeriod& period : periods) {
      served_times[period.player] +=
          get_interval(period.start, period.end + (period.has_stripes ? 1s : 0s));
    }
    std::vector<std::int64_t> served_changes(interval_count_ + 1);
    std::vector<std::int64_t> skipping_counts(interval_count_);
    for (auto& [player, times] : served_times) {
      times &= find_admitted_times(player);
      for (const auto& interval : times) {
        ++served_changes[boost::icl::first(interval)];
        --served_changes[boost::icl::last_next(interval)];
      }
      for (const auto& [index, rate] : find_lacking_rates(player))
        skipping_counts[index] += boost::icl::contains(times, index) ? 1 : 0;
    }
    std::int64_t served_count = 0;
    for (std::size_t index = 0; index < interval_count_; ++index) {
      served_count += served_changes[index];
      if (skipping_counts[index] * 100 <= served_count) history.is_overloaded[index] = false;
    }
    for (const auto& [player, times] : served_times) {
      for (const auto& [index, rate] : find_lacking_rates(player)) {
        if (!history.is_overloaded[index] || !boost::icl::contains(times, index)) continue;
        std::vector<bool>& is_counted = counted_intervals_[player];
        is_counted.resize(interval_count_);
        if (!is_counted[index]) lacking_rates_[index] += rate;
        is_counted[index] = true;
      }
    }
    std::ranges::copy_if(periods, std::back_inserter(history.late_periods),
                         [&](const ServicePeriod& period) {
                           return is_past_grace(history, {period.start, period.start});
                         });
    return history;
  }

  // True if the edge is overloaded from overload_grace before `period` until its end.
  [[nodiscard]] bool is_past_grace(const EdgeHistory& history, Period period) const {
    const auto first = history.is_overloaded.begin();
    const auto start = static_cast<std::ptrdiff_t>(get_index(period.start - overload_grace));
    const auto end = static_cast<std::ptrdiff_t>(get_index(period.end + overload_lookahead));
    return period.start >= overload_grace && start < end &&
           std::all_of(first + start, first + end, std::identity{});
  }

  // What the available edges that are not overloaded could send besides, in bits per second.
  [[nodiscard]] double get_spare_rate(RunTime time, std::size_t index) const {
    double rate = 0;
    for (const EdgeLoad& load : record_.edge_loads) {
      const NodeDescription& edge = description_.nodes[load.edge];
      const auto history = overloaded_edges_.find(load.edge);
      // A drain is an edge's only degradation.
      if (is_ever_unreachable(edge, Role::player, time, time) ||
          is_ever_unreachable(edge, Role::origin, time, time) ||
          get_ratio_range(edge.degradations, {time, time}).minimum < 1 ||
          (history != overloaded_edges_.end() && history->second.is_overloaded[index])) {
        continue;
      }
      rate +=
          std::max(0.0, get_lowest_capacity(edge, {time, time}) - get_trailing_rate(load, index));
    }
    return rate;
  }

  // Why `admitting_edge` may not admit at `time`, or nullopt.
  [[nodiscard]] std::optional<std::string> find_refusal_reason(
      std::optional<NodeIndex> admitting_edge, RunTime time) const {
    const std::size_t index = std::min(get_index(time), interval_count_ - 1);
    bool is_in_force = false;
    for (const auto& [edge, history] : overloaded_edges_) {
      if (!is_past_grace(history, {time, time})) continue;
      if (edge == admitting_edge) return fmt::format("edge {} admitted it while overloaded", edge);
      is_in_force = true;
    }
    if (!is_in_force) return std::nullopt;
    const double lacking_rate = lacking_rates_[index];
    const double spare_rate = get_spare_rate(time, index);
    if (spare_rate >= lacking_rate) return std::nullopt;
    return fmt::format(
        "the players of overloaded edges lacked {:.0f} kbps, and the other edges had "
        "{:.0f} kbps free",
        lacking_rate / 1e3, spare_rate / 1e3);
  }

  // Several edges may admit a player before it hears of the first.
  [[nodiscard]] std::span<const Acceptance> get_acceptances(const SessionRecord& session) const {
    return std::ranges::equal_range(acceptances_by_player_, session.node, {}, &Acceptance::player);
  }
  [[nodiscard]] static bool is_admission(const SessionRecord& session,
                                         const Acceptance& acceptance) {
    return session.join_time <= acceptance.time && acceptance.time <= session.admission_time &&
           (session.player_id == 0 || acceptance.player_id == session.player_id);
  }

  // True if a TCP retransmission or a pause of the player delayed the admission until
  // `receive_time`. The edge cannot recall it then.
  [[nodiscard]] bool is_delayed(const Acceptance& acceptance, RunTime receive_time) const {
    const Duration rtt = description_.get_path_rtt(acceptance.player, acceptance.server);
    const Period transit{acceptance.time, acceptance.time + rtt};
    return is_ever_frozen(description_.nodes[acceptance.player], transit) ||
           std::ranges::any_of(
               std::ranges::equal_range(record_.losses, acceptance.player, {}, &PacketLoss::player),
               [&](const PacketLoss& loss) {
                 return loss.edge == acceptance.server && transit.start <= loss.time &&
                        loss.time <= transit.end &&
                        std::chrono::abs(loss.recovery_time - receive_time) <= rtt;
               });
  }

  // An admission counts when an edge sends it, and again when the player receives it.
  [[nodiscard]] std::optional<std::string> find_admission_violation(
      const SessionRecord& session) const {
    const RunTime receive_time = session.admission_time.value();
    std::optional<std::string> reason = find_refusal_reason(std::nullopt, receive_time);
    bool has_permitted_admission = false;
    for (const Acceptance& acceptance : get_acceptances(session)) {
      if (!is_admission(session, acceptance)) continue;
      if (auto send_reason = find_refusal_reason(acceptance.server, acceptance.time))
        return send_reason;
      reason = find_refusal_reason(acceptance.server, receive_time);
      has_permitted_admission |= !reason || is_delayed(acceptance, receive_time);
    }
    return has_permitted_admission ? std::nullopt : reason;
  }

  [[nodiscard]] std::optional<std::string> find_stripe_violation(
      const SessionRecord& session) const {
    RunTime admission_time = session.admission_time.value();
    for (const Acceptance& acceptance : get_acceptances(session)) {
      if (is_admission(session, acceptance))
        admission_time = std::min(admission_time, acceptance.time);
    }
    for (const auto& [edge, history] : overloaded_edges_) {
      if (!is_past_grace(history, {admission_time, admission_time})) continue;
      for (const ServicePeriod& period : std::ranges::equal_range(
               history.late_periods, session.node, {}, &ServicePeriod::player)) {
        // Stripes that no message of this session precedes are for the node's previous process.
        if (period.has_stripes && session.join_time <= period.request_time &&
            admission_time <= period.start && period.start < session.end_time &&
            is_past_grace(history, {admission_time, period.start})) {
          return fmt::format("the overloaded edge {} sent it a stripe at {:.3f} s", edge,
                             to_seconds(period.start));
        }
      }
    }
    return std::nullopt;
  }

  const RunDescription& description_;
  Record& record_;
  std::size_t interval_count_;
  std::vector<Acceptance> acceptances_by_player_;
  // By load interval: what the players of all overloaded edges lack, each counted once.
  std::vector<double> lacking_rates_;
  std::map<NodeIndex, std::vector<bool>> counted_intervals_;  // By player; see lacking_rates_.
  std::map<NodeIndex, EdgeHistory> overloaded_edges_;         // Each is overloaded at some time.
};

}  // namespace

void check_overload_admissions(const RunDescription& description, Record& record) {
  OverloadChecker checker(description, record);
  for (const SessionRecord& session : record.sessions) checker.check_session(session);
}

}  // namespace fogrelay::checker
