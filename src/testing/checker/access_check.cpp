#include "testing/checker/access_check.h"

#include <fmt/format.h>

#include <span>

#include "testing/checker/control_history.h"
#include "testing/checker/fit_model.h"
#include "testing/checker/match_history.h"
#include "testing/checker/run_checks.h"
#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

using enum ControlKind;

// A player or a fog node with a working link hears from its server within this time.
constexpr Duration notification_timeout = 5s;
constexpr Duration next_match_timeout = 15s;
constexpr Duration restart_timeout = 10s;

class AccessChecker {
 public:
  AccessChecker(const RunDescription& description, const ChunkCatalogs& catalogs, Record& record)
      : description_(description),
        catalogs_(catalogs),
        record_(record),
        controls_(description, record) {}

  void check_record() {
    for (const SessionRecord& session : record_.sessions) {
      check_end_cause(session);
      check_restart(session);
      if (description_.commands.empty()) continue;
      check_admission_time(session);
      check_next_match(session);
      for (const Segment& segment : session.segments) {
        for (const CatalogChunk& chunk : catalogs_[segment.track.value].chunks) {
          if (segment.has_played(chunk.sequence)) check_play(session, segment.track, chunk);
        }
      }
    }
    for (const KeyGrant& grant : record_.access.key_grants) check_key_grant(grant);
    for (const FogNodeUse& use : record_.access.fog_node_uses) check_fog_node_use(use);
  }

 private:
  void add_violation(std::string_view rule, ViolationExample example) {
    record_.violations.add_violation(Promise::admission, rule, std::move(example));
  }

  [[nodiscard]] std::span<const SessionRecord> find_sessions(NodeIndex player) const {
    const auto sessions =
        std::ranges::equal_range(record_.sessions, player, {}, &SessionRecord::node);
    return {sessions.begin(), sessions.end()};
  }

  // True if the token had expired when the match `serial` started, or the one after that break.
  [[nodiscard]] bool is_after_last_match(Account account, std::uint32_t serial) const {
    return serial > 0 && description_.get_token_expiry_time(account) <
                             find_commit_time(record_, serial + serial % 2);
  }

  // A session with a match ends only on the record of a later one.
  [[nodiscard]] bool has_cause_of_match_end(const SessionRecord& session) const {
    if (session.match_serial) {
      return find_receipt_time(record_, session.node, *session.match_serial + 1,
                               {-never, session.end_time}) != never;
    }
    return find_commit_time(record_, 1) <= session.end_time &&
           controls_.may_be_in_force(Control{end_match}, get_final_period(session));
  }

  // The player may have received the reason at any time since it last played.
  [[nodiscard]] Period get_final_period(const SessionRecord& session) const {
    // A denial that is withdrawn does not end the match of a player that waits to rejoin.
    if (!session.admission_time && session.previous_end_cause == SessionEnd::denial &&
        session.end_cause == SessionEnd::match_end) {
      const SessionRecord* first = &session;  // Sessions are ordered by node and join time.
      while (!first->admission_time && first->previous_end_cause == SessionEnd::denial) --first;
      return {get_final_period(*first).start, session.end_time};
    }
    RunTime start = session.join_time;
    for (const Segment& segment : session.segments) {
      if (segment.played_ranges.empty()) continue;
      const CatalogChunk* chunk =
          catalogs_[segment.track.value].find_chunk(segment.played_ranges.back().last);
      if (chunk != nullptr) start = std::max(start, chunk->t0 - notification_timeout);
    }
    return {start, session.end_time};
  }

  void check_end_cause(const SessionRecord& session) {
    const Account account = session.get_account();
    const ViolationExample example{.time = session.end_time, .node = session.node};
    if (session.end_cause == SessionEnd::match_end && !has_cause_of_match_end(session)) {
      add_violation("match_ended_without_cause", example);
    } else if (session.end_cause == SessionEnd::denial && !has_needed_expired_token(session) &&
               !controls_.may_be_in_force({revoke_accounts, account}, get_final_period(session))) {
      add_violation("denied_without_cause", example);
    } else if (session.end_cause == SessionEnd::rollout &&
               !controls_.may_be_in_force(Control{set_rollout}, get_final_period(session))) {
      add_violation("left_rollout_without_cause", example);
    } else {
      return;
    }
    if (session.admission_time) record_.evicted_players.push_back(session.node);
  }

  // An admitted player needs no valid token until its match ends.
  [[nodiscard]] bool has_needed_expired_token(const SessionRecord& session) const {
    return description_.get_token_expiry_time(session.get_account()) <= session.end_time &&
           (!session.admission_time ||
            controls_.may_be_in_force(Control{end_match}, {session.join_time, session.end_time}));
  }

  void check_play(const SessionRecord& session, TrackId track, const CatalogChunk& chunk) {
    const ViolationExample example{chunk.t0, session.node, chunk.sequence, {}, track};
    // Fog nodes and the keys that it has sustain a player that no edge can reach.
    const Period notification{
        chunk.t0 - notification_timeout,
        chunk.t0 + description_.keyframe_interval + description_.playout_deadline};
    const std::uint32_t serial = find_chunk_serial(record_, track, chunk.sequence);
    if (controls_.is_in_force({revoke_accounts, session.get_account()}, Role::edge, notification) &&
        is_link_sufficient(description_, session, notification, track)) {
      add_violation("revoked_account_played", example);
    } else if (is_after_last_match(session.get_account(), serial)) {
      add_violation("expired_account_played", example);
    } else if (serial != session.match_serial.value_or(0)) {
      add_violation("played_after_match_end", example);
    }
  }

  // The highest serial of the published chunks that the key of `grant` has sealed.
  [[nodiscard]] std::uint32_t find_key_serial(const KeyGrant& grant) const {
    const auto uses = std::ranges::equal_range(
        record_.access.key_uses, std::pair{grant.track, grant.key_id}, {}, [](const KeyUse& use) {
          return std::pair{use.track, use.key_id};
        });
    for (auto use = uses.end(); use != uses.begin();) {
      if (catalogs_.at(grant.track.value).find_chunk((--use)->sequence) != nullptr)
        return find_chunk_serial(record_, grant.track, use->sequence);
    }
    return 0;
  }

  void check_key_grant(const KeyGrant& grant) {
    const std::span<const SessionRecord> sessions = find_sessions(grant.player);
    const auto session = std::ranges::find(sessions, grant.player_id, &SessionRecord::player_id);
    if (session == sessions.end()) return;
    const auto report_grant = [&](std::string_view rule) {
      add_violation(rule, {.time = grant.time,
                           .node = grant.player,
                           .detail = fmt::format("key {} from edge {}", grant.key_id, grant.edge),
                           .track = grant.track});
    };
    if (controls_.is_in_force({revoke_accounts, session->get_account()}, grant.edge,
                              {grant.time - enforcement_timeout, grant.time})) {
      report_grant("revoked_account_got_key");
    }
    if (is_after_last_match(session->get_account(), find_key_serial(grant))) {
      report_grant("expired_account_got_key");
    }
  }

  void check_fog_node_use(const FogNodeUse& use) {
    const bool is_feed = description_.nodes.at(use.server).role == Role::edge;
    const Period period{use.time - (is_feed ? notification_timeout : enforcement_timeout),
                        use.time};
    if (!controls_.is_in_force({revoke_nodes, {use.fog}}, use.server, period)) return;
    add_violation(
        is_feed ? "revoked_node_fed" : "revoked_node_assigned",
        {.time = use.time, .node = use.server, .detail = fmt::format("fog node {}", use.fog)});
  }

  // Only an account that was admitted before may join while joins are frozen.
  void check_admission_time(const SessionRecord& session) {
    if (!session.admission_time) return;
    const Period join{session.join_time, *session.admission_time};
    const auto is_earlier_admission = [&](const SessionRecord& other) {
      return other.account_index == session.account_index && other.join_time < join.start &&
             std::ranges::count(record_.acceptances, other.player_id, &Acceptance::player_id) > 0;
    };
    if (controls_.is_in_force({end_match}, Role::edge, join)) {
      add_violation("admitted_after_match_end", {.time = join.end, .node = session.node});
    } else if (controls_.is_in_force({freeze_joins}, Role::edge, join) &&
               std::ranges::none_of(find_sessions(session.node), is_earlier_admission)) {
      add_violation("admitted_while_frozen", {.time = join.end, .node = session.node});
    }
  }

  // True if no fault and no control but freeze-joins keeps the player from a join in `period`.
  [[nodiscard]] bool can_join(const SessionRecord& session, Period period) const {
    const Account account = session.get_account();
    return period.end < std::min(session.end_time, description_.get_token_expiry_time(account)) &&
           !controls_.may_be_in_force(Control{end_match}, period) &&
           !controls_.may_be_in_force(Control{set_rollout}, period) &&
           !controls_.may_be_in_force({revoke_accounts, account}, period) &&
           is_link_sufficient(description_, session,
                              {std::max(period.start, session.join_time), period.end}, {}) &&
           can_publish(description_, record_, period) && is_supply_intact(description_, period);
  }

  void check_next_match(const SessionRecord& session) {
    if (session.previous_end_cause != SessionEnd::match_end) return;
    const RunTime end = std::min(session.answer_time.value_or(never), session.end_time) - 1us;
    if (end - next_match_timeout > session.join_time &&
        can_join(session, {end - next_match_timeout, end})) {
      add_violation("next_match_not_joined", {.time = end, .node = session.node});
    }
  }

  void check_restart(const SessionRecord& session) {
    if (&session == record_.sessions.data() || session.previous_end_cause != SessionEnd::exit ||
        !description_.do_restarts_keep_admission) {
      return;
    }
    const SessionRecord& previous = (&session)[-1];
    const RunTime deadline = session.join_time + restart_timeout;
    if (previous.get_account() == session.get_account() && previous.first_play_time &&
        session.join_time - previous.end_time < description_.grace_period &&
        session.admission_time.value_or(never) > deadline &&
        is_link_sufficient(description_, previous, {previous.join_time, previous.end_time - 1us},
                           {}) &&
        can_join(session, {previous.join_time, deadline})) {
      record_.evicted_players.push_back(session.node);
      add_violation("restart_lost_admission", {.time = deadline, .node = session.node});
    }
  }

  const RunDescription& description_;
  const ChunkCatalogs& catalogs_;
  Record& record_;
  ControlHistory controls_;
};

}  // namespace

void check_access(const RunDescription& description, const ChunkCatalogs& catalogs,
                  Record& record) {
  AccessChecker{description, catalogs, record}.check_record();
  check_match_boundaries(description, catalogs, record);
}

}  // namespace fogrelay::checker
