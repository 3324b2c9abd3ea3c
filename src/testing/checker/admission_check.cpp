#include "testing/checker/admission_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "testing/checker/control_history.h"
#include "testing/checker/loss_evidence.h"
#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

// An edge stops the stripes of an earlier match at most this long before their session ends.
constexpr Duration match_end_timeout = 7s;
class AdmissionChecker {
 public:
  AdmissionChecker(const RunDescription& description, Record& record)
      : description_(description), record_(record), controls_(description, record) {}

  void check_record() {
    for (const SessionRecord& session : record_.sessions) {
      for (const Period& period : session.unanswered_joins) check_join(session, period);
      if (session.final_absence) check_absence(session, *session.final_absence);
    }
    for (const Withdrawal& withdrawal : record_.withdrawals) check_withdrawal(withdrawal);
    for (const QueuePeriod& period : record_.queue_periods) check_queue_order(period);
  }

 private:
  void add_violation(std::string_view rule, RunTime time, NodeIndex node, std::string detail,
                     std::optional<NodeIndex> affected_player = std::nullopt) {
    record_.violations.add_violation(Promise::admission, rule,
                                     {.time = time,
                                      .node = node,
                                      .detail = std::move(detail),
                                      .affected_player = affected_player});
  }

  // The last session of `player` that began by `time`, or nullptr.
  [[nodiscard]] const SessionRecord* find_session(NodeIndex player, RunTime time) const {
    const auto next = std::ranges::upper_bound(record_.sessions, std::pair{player, time}, {},
                                               [](const SessionRecord& session) {
                                                 return std::pair{session.node, session.join_time};
                                               });
    return next != record_.sessions.begin() && next[-1].node == player ? &next[-1] : nullptr;
  }

  // Excludes both ends of `period`.
  [[nodiscard]] std::span<const Acceptance> find_acceptances(NodeIndex server,
                                                             Period period) const {
    const auto first =
        std::ranges::lower_bound(record_.acceptances, Acceptance{server, period.start + 1us});
    return {first,
            std::lower_bound(first, record_.acceptances.end(), Acceptance{server, period.end})};
  }

  // The session that an edge admitted, or nullptr if it only adopted a lease.
  [[nodiscard]] const SessionRecord* find_joining_session(const Acceptance& acceptance) const {
    const SessionRecord* session = find_session(acceptance.player, acceptance.time);
    // An edge may admit a process that another viewer's has since replaced on the node.
    for (const SessionRecord* earlier = session; earlier != nullptr;
         earlier = find_session(acceptance.player, earlier->join_time - 1us)) {
      if (earlier->player_id != acceptance.player_id) continue;
      session = earlier;
      break;
    }
    return session != nullptr && session->admission_time.value_or(never) > acceptance.time
               ? session
               : nullptr;
  }

  // Those of find_acceptances that no violation has named yet. An edge's must be joins.
  [[nodiscard]] std::vector<const Acceptance*> list_unreported(NodeIndex server, Period period) {
    const std::span<const Acceptance> acceptances = find_acceptances(server, period);
    if (acceptances.empty()) return {};
    const auto [entry, is_new] = candidates_.try_emplace(server);
    std::set<const Acceptance*>& candidates = entry->second;
    if (is_new) {
      for (const Acceptance& acceptance : find_acceptances(server, {-never, never})) {
        if (description_.nodes[server].role != Role::edge ||
            find_joining_session(acceptance) != nullptr) {
          candidates.insert(candidates.end(), &acceptance);
        }
      }
    }
    return {candidates.lower_bound(&acceptances.front()),
            candidates.upper_bound(&acceptances.back())};
  }

  // Those that start after period.start, and by period.end.
  [[nodiscard]] std::span<const QueuePeriod> find_queue_periods(NodeIndex edge,
                                                                Period period) const {
    const auto first =
        std::ranges::lower_bound(record_.queue_periods, QueuePeriod{edge, period.start + 1us});
    return {first, std::lower_bound(first, record_.queue_periods.end(),
                                    QueuePeriod{edge, period.end + 1us})};
  }

  // Judges each part of `period` that lies between two impairments and exceeds answer_timeout.
  void check_join(const SessionRecord& session, Period period) {
    bool is_due = false;
    bool is_lost = true;
    for (RunTime start = period.start; start + answer_timeout < period.end;) {
      if (is_impaired(description_, session.node, {start, start + answer_timeout})) {
        start += load_interval;
        continue;
      }
      const auto impairments = find_impairments(description_, session.node, {start, period.end});
      const RunTime end = impairments.empty() ? period.end : impairments.front().start;
      is_due = true;
      is_lost &= is_join_lost(description_, record_, session, {start, end});
      start = end;
    }
    if (is_lost) {
      record_.excuses.lost_join_count += is_due ? 1 : 0;
      return;
    }
    add_violation("join_unanswered", period.start, session.node,
                  fmt::format("no answer for {} ms", to_milliseconds(period.end - period.start)));
  }

  void check_absence(const SessionRecord& session, Period absence) {
    const Duration duration = measure_forced_absence(description_, record_, session, absence);
    if (duration > description_.grace_period) {
      ++record_.excuses.expired_session_count;
      return;
    }
    record_.evicted_players.push_back(session.node);
    add_violation("session_ended", absence.end, session.node,
                  fmt::format("faults kept the player out of contact for only {} ms",
                              to_milliseconds(duration)));
  }

  // The player's side of `withdrawal`, or nullptr if it never noticed.
  static const SourceEnd* find_source_end(std::span<const SourceEnd> source_ends,
                                          const Withdrawal& withdrawal) {
    const SourceEnd* nearest = nullptr;
    Duration min_distance = never;
    for (const SourceEnd& end : source_ends) {
      const Duration distance = std::chrono::abs(end.time - withdrawal.time);
      if (end.server == withdrawal.server && (end.grant_mask & withdrawal.grant_mask) != 0 &&
          end.time > withdrawal.time - player_silence_timeout && distance < min_distance) {
        nearest = &end;
        min_distance = distance;
      }
    }
    return nearest;
  }

  // The session that requested the withdrawn grant, or nullptr.
  [[nodiscard]] const SessionRecord* find_grant_session(const Withdrawal& withdrawal,
                                                        Duration rtt) const {
    const SessionRecord* session = find_session(withdrawal.player, withdrawal.grant_time - rtt / 2);
    // A session has no ticket before its admission, so the subscription is its predecessor's, and
    // has waited in a queue or in the fog node's socket.
    if (session != nullptr && description_.nodes[withdrawal.server].role == Role::fog &&
        session->admission_time.value_or(never) > withdrawal.grant_time) {
      return find_session(withdrawal.player, session->join_time - 1us);
    }
    return session;
  }

  // True if the session's match may have ended by `time`, or its account may have been revoked.
  [[nodiscard]] bool may_lack_access(const SessionRecord& session, RunTime time) const {
    const auto ends_session = [&](const ControlPeriod& period) {
      return controls_.may_be_in_force(period, {time, time}) ||
             (session.admission_time.value_or(never) <= period.undo_time && period.start <= time &&
              session.end_time <= time + match_end_timeout);
    };
    return std::ranges::any_of(controls_.list_periods({ControlKind::end_match}), ends_session) ||
           controls_.may_be_in_force({ControlKind::revoke_accounts, session.get_account()},
                                     {time, time});
  }

  void check_withdrawal(const Withdrawal& withdrawal) {
    const Duration rtt = description_.get_path_rtt(withdrawal.server, withdrawal.player);
    const SessionRecord* session = find_grant_session(withdrawal, rtt);
    const RunTime end_time = session == nullptr ? never : session->end_time;
    if (end_time <= withdrawal.stop_time + rtt) return;  // The viewer had left.
    if (session != nullptr && may_lack_access(*session, withdrawal.stop_time)) return;
    if (controls_.may_be_in_force({ControlKind::revoke_nodes, {withdrawal.server}},
                                  {withdrawal.time - player_silence_timeout, withdrawal.time})) {
      return;  // The operator has removed the fog node from service.
    }
    const std::vector<SourceEnd> source_ends =
        session == nullptr ? std::vector<SourceEnd>{} : session->source_ends.unpack_elements();
    const SourceEnd* end = find_source_end(source_ends, withdrawal);
    const RunTime restore_time = end == nullptr ? never : end->restore_time;
    const std::uint32_t stripe_count = count_stripes(withdrawal.grant_mask);
    const bool is_edge = description_.nodes[withdrawal.server].role == Role::edge;
    const bool is_replaced =
        restore_time <= withdrawal.stop_time + rtt ||
        (end != nullptr && restore_time == end->time && withdrawal.is_announced &&
         restore_time <= withdrawal.stop_time + description_.playout_deadline / 2);
    if (is_replaced) {
      record_.excuses.replaced_stripe_count += stripe_count;
    } else if (withdrawal.violation_reason.empty()) {
      (is_edge ? record_.excuses.edge_shed_stripe_count : record_.excuses.fog_shed_stripe_count) +=
          stripe_count;
      // A player that never noticed the withdrawal is restored when the sending resumes.
      const bool is_noticed = end != nullptr && end->time < withdrawal.resume_time;
      // One that has missed the notice replaces the silent source, and goes on probing it.
      const RunTime replacement_time =
          end != nullptr && end->replacement_time > withdrawal.time ? end->replacement_time : never;
      check_freed_room(withdrawal, is_edge,
                       std::min({is_noticed ? restore_time : withdrawal.resume_time,
                                 replacement_time, end_time}));
    } else {
      record_.evicted_players.push_back(withdrawal.player);
      add_violation(fmt::format("{}_stripe_{}", is_edge ? "direct" : "fog",
                                withdrawal.is_announced ? "revoked" : "stopped"),
                    withdrawal.time, withdrawal.server,
                    fmt::format("{} of player {}, although {}", stripe_count, withdrawal.player,
                                withdrawal.violation_reason),
                    withdrawal.player);
    }
  }

  // A server that has shed may take no join while the player lacks a replacement. News of either
  // event takes up to a playout deadline to spread.
  void check_freed_room(const Withdrawal& withdrawal, bool is_edge, RunTime restore_time) {
    const Duration margin = description_.playout_deadline;
    const Period shortage{withdrawal.time, restore_time - margin};
    for (const Acceptance* entry : list_unreported(withdrawal.server, shortage)) {
      const Acceptance& acceptance = *entry;
      const SessionRecord* session = find_session(acceptance.player, acceptance.time);
      if (has_expired(withdrawal.player, {withdrawal.time, acceptance.time})) break;
      if (is_edge ||
          (session != nullptr && session->admission_time > withdrawal.stop_time + margin)) {
        candidates_[withdrawal.server].erase(entry);
        add_violation(
            "join_took_withdrawn_room", acceptance.time, withdrawal.server,
            fmt::format("player {} joined while player {} lacked what it lost at {:.3f} s",
                        acceptance.player, withdrawal.player, to_seconds(withdrawal.time)),
            withdrawal.player);
      }
    }
  }

  // True if a fault has, at some time in `period`, kept the player away beyond the grace period.
  [[nodiscard]] bool has_expired(NodeIndex player, Period period) const {
    const Duration grace_period = description_.grace_period;
    return std::ranges::any_of(
        find_impairments(description_, player, {period.start - grace_period, period.end}),
        [&](const Period& impairment) { return impairment.end - impairment.start > grace_period; });
  }

  // True if the edge had admitted the same process over another connection shortly before `time`,
  // and has not told it to wait since.
  [[nodiscard]] bool is_repeated(const Acceptance& acceptance, RunTime time) const {
    const auto is_in_force = [&](const Acceptance& first) {
      return first.player == acceptance.player && first.player_id == acceptance.player_id &&
             std::ranges::count(find_queue_periods(first.server, {first.time, acceptance.time}),
                                first.player, &QueuePeriod::player) == 0;
    };
    return std::ranges::any_of(
        find_acceptances(acceptance.server, {time - player_silence_timeout, time}), is_in_force);
  }

  // True if `session` takes over the admission of its viewer's previous process.
  [[nodiscard]] bool is_restart(const SessionRecord& session) const {
    const SessionRecord* previous = find_session(session.node, session.join_time - 1us);
    return previous != nullptr && session.previous_end_cause == SessionEnd::exit &&
           previous->account_index == session.account_index && previous->admission_time &&
           session.join_time - previous->end_time < description_.grace_period;
  }

  void check_queue_order(const QueuePeriod& period) {
    const SessionRecord* waiting = find_session(period.player, period.end);
    if (waiting == nullptr || !waiting->is_rejoin) return;
    const RunTime end = std::min(period.end, waiting->admission_time.value_or(waiting->end_time));
    for (const Acceptance* entry : list_unreported(period.edge, {period.start, end})) {
      const Acceptance& acceptance = *entry;
      const SessionRecord& joining = *find_joining_session(acceptance);
      if (!joining.is_rejoin && !is_restart(joining) && !is_repeated(acceptance, period.start)) {
        candidates_[period.edge].erase(entry);
        add_violation("returning_player_overtaken", acceptance.time, period.edge,
                      fmt::format("player {} joined while player {} waited to rejoin",
                                  acceptance.player, period.player));
      }
    }
  }

  const RunDescription& description_;
  Record& record_;
  ControlHistory controls_;
  std::map<NodeIndex, std::set<const Acceptance*>> candidates_;  // By server; see list_unreported.
};

}  // namespace

void check_admission(const RunDescription& description, Record& record) {
  AdmissionChecker{description, record}.check_record();
}

}  // namespace fogrelay::checker
