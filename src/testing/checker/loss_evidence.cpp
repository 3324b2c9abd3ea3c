#include "testing/checker/loss_evidence.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <span>
#include <utility>

#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

// A player that sends nothing to any edge for longer has stopped asking.
constexpr Duration max_retry_interval = 3s;
// Jitter and a link's queue may add this much to a round trip.
constexpr Duration max_queueing_delay = 200ms;

std::span<const PacketLoss> find_losses(const Record& record, NodeIndex player, Period period) {
  const auto find_first = [&](RunTime time) {
    return std::ranges::lower_bound(record.losses, std::pair{player, time}, {},
                                    [](const PacketLoss& loss) {
                                      return std::pair{loss.player, loss.time};
                                    });
  };
  return {find_first(period.start), find_first(std::max(period.start, period.end))};
}

std::span<const ControlPacket> find_packets(const SessionRecord& session, Period period) {
  const auto find_first = [&](RunTime time) {
    return std::ranges::lower_bound(session.packets, time, {}, &ControlPacket::time);
  };
  return {find_first(period.start), find_first(std::max(period.start, period.end))};
}

// True if a fault cut the path of a sent packet or of its reply.
bool is_lost_to_fault(const RunDescription& description, NodeIndex player,
                      const ControlPacket& packet) {
  const RunTime reply_time = packet.time + description.get_path_rtt(player, packet.edge);
  return packet.is_sent && is_path_cut(description, player, packet.edge, {packet.time, reply_time});
}

// True if the harness dropped one of the player's packets in each retry interval of `period`.
bool has_steady_loss(const Record& record, NodeIndex player, Period period) {
  RunTime time = period.start;
  for (const PacketLoss& loss : find_losses(record, player, period)) {
    if (loss.time - std::exchange(time, loss.time) > max_retry_interval) return false;
  }
  return period.end - time <= max_retry_interval;
}

// A restarted edge can neither decrypt the packets of a browser's earlier connection nor continue
// its handshake. If `edge` has restarted since `min_restart_time`, and has sent no reply outside a
// handshake by `time`, the result is the time of the browser's first packet after that restart.
std::optional<RunTime> find_replacement_start(const RunDescription& description,
                                              const SessionRecord& session, NodeIndex edge,
                                              RunTime min_restart_time, RunTime time) {
  if (!description.nodes[session.node].is_browser) return std::nullopt;
  const auto find_start = [&](RunTime restart_time) -> std::optional<RunTime> {
    const auto earlier_packets = find_packets(session, {-never, restart_time});
    if (std::ranges::count(earlier_packets, edge, &ControlPacket::edge) == 0) return std::nullopt;
    std::optional<RunTime> send_time;
    for (const ControlPacket& packet : find_packets(session, {restart_time, time + 1us})) {
      if (packet.edge != edge) continue;
      if (packet.is_sent && !send_time) send_time = packet.time;
      // What arrives at send_time has waited for a suspended browser.
      if (!packet.is_sent && !packet.is_handshake && packet.time > send_time.value_or(never))
        return std::nullopt;
    }
    return send_time;
  };
  std::optional<RunTime> start;
  for (const Outage& outage : description.nodes[edge].outages) {
    if (outage.kind == OutageKind::crash && min_restart_time <= outage.end && outage.end <= time)
      start = std::max(start, find_start(outage.end));
  }
  return start;
}

// True if `edge` has restarted during the session's final_absence, and the browser has been
// replacing its connection for at most answer_timeout.
bool is_replacing_connection(const RunDescription& description, const SessionRecord& session,
                             NodeIndex edge, RunTime time) {
  if (!session.final_absence) return false;
  const auto start =
      find_replacement_start(description, session, edge, session.final_absence->start, time);
  return start && time - *start <= answer_timeout;
}

// True if `edge` has restarted at any time, and the browser has been replacing its connection for
// at most answer_timeout, or for longer with steady loss.
bool is_lost_to_restart(const RunDescription& description, const Record& record,
                        const SessionRecord& session, NodeIndex edge, RunTime time) {
  const auto start = find_replacement_start(description, session, edge, -never, time);
  return start &&
         (time - *start <= answer_timeout || has_steady_loss(record, session.node, {*start, time}));
}

// What a player asks for. It selects the packets that balance_requests takes as explained.
enum class RequestKind : std::uint8_t {
  // Only the resets of one old channel may arrive: those within a round trip of the first.
  join,
  // A reply settles all earlier requests to its edge, which answers only the newest of reordered
  // ones.
  renewal,
  // As `renewal`, but a reply also settles the handshakes before it, and a packet with
  // is_lost_to_restart is lost.
  position,
};

struct RequestBalance {
  bool is_explained = false;  // The player kept asking, and no edge ignored a packet.
  bool has_loss = false;
  bool is_ignored = false;
  bool is_message_ignored = false;  // is_ignored, without the hellos and is_replacing_connection.
};

RequestBalance balance_requests(const RunDescription& description, const Record& record,
                                const SessionRecord& session, Period period, RequestKind kind) {
  // By edge and ControlPacket::is_handshake.
  std::map<std::pair<NodeIndex, bool>, int> unexplained_counts;
  std::map<NodeIndex, int> undecryptable_counts;  // Of the unexplained messages.
  std::map<NodeIndex, RunTime> reset_times;
  // A wait behind a retransmission is recorded only from one RTT on, at each of the two links.
  const bool uses_tcp =
      std::ranges::any_of(find_losses(record, session.node, period),
                          [](const PacketLoss& loss) { return loss.recovery_time != never; });
  const auto get_reply_delay = [&](NodeIndex edge) {
    return (uses_tcp ? 3 : 1) * description.get_path_rtt(session.node, edge) + max_queueing_delay;
  };
  const auto is_unreadable = [&](const auto& packet) {
    return kind == RequestKind::position &&
           is_lost_to_restart(description, record, session, packet.edge, packet.time);
  };
  const auto add_unexplained = [&](const auto& packet, int count) {
    if (is_unreadable(packet)) return;
    unexplained_counts[{packet.edge, packet.is_handshake}] += count;
    if (!packet.is_handshake &&
        is_replacing_connection(description, session, packet.edge, packet.time))
      undecryptable_counts[packet.edge] += count;
  };
  bool has_loss = false;
  RunTime send_time = period.start;
  for (const ControlPacket& packet : find_packets(session, period)) {
    int& unexplained_count = unexplained_counts[{packet.edge, packet.is_handshake}];
    if (!packet.is_sent) {
      if (kind != RequestKind::join && !packet.is_handshake) {
        unexplained_count = undecryptable_counts[packet.edge] = 0;
        if (kind == RequestKind::position) unexplained_counts[{packet.edge, true}] = 0;
      } else if (packet.is_handshake ||
                 packet.time - reset_times.try_emplace(packet.edge, packet.time).first->second <=
                     get_reply_delay(packet.edge)) {
        unexplained_count -= is_unreadable(packet) ? 0 : 1;
      }
      continue;
    }
    if (!packet.expects_reply) {  // Its own loss explains nothing.
      const auto losses = find_losses(record, session.node, {packet.time, packet.time + 1us});
      const auto is_own_loss = [&](const PacketLoss& loss) {
        return loss.edge == packet.edge && loss.tag == packet.tag;
      };
      if (std::ranges::any_of(losses, is_own_loss)) add_unexplained(packet, 1);
      continue;
    }
    if (packet.time - std::exchange(send_time, packet.time) > max_retry_interval) return {};
    if (is_lost_to_fault(description, session.node, packet) || is_unreadable(packet)) {
      has_loss = true;
    } else if (packet.time + get_reply_delay(packet.edge) < period.end) {
      add_unexplained(packet, 1);
    }
  }
  for (const PacketLoss& loss : find_losses(record, session.node, period)) {
    has_loss = true;
    const RunTime reply_time = loss.recovery_time + get_reply_delay(loss.edge);
    if (reply_time >= period.end ||
        is_path_cut(description, session.node, loss.edge, {loss.time, reply_time})) {
      add_unexplained(loss, -1);
    }
  }
  const bool is_ignored =
      std::ranges::any_of(unexplained_counts, [](const auto& entry) { return entry.second > 0; });
  const bool is_message_ignored = std::ranges::any_of(unexplained_counts, [&](const auto& entry) {
    return !entry.first.second &&
           entry.second > std::max(0, undecryptable_counts[entry.first.first]);
  });
  const bool has_asked = send_time > period.start && period.end - send_time <= max_retry_interval;
  return {has_asked && !is_ignored, has_loss, is_ignored, is_message_ignored};
}

// True if losses kept the player out of contact throughout `period`, which has no impairment.
bool is_absence_continued(const RunDescription& description, const Record& record,
                          const SessionRecord& session, Period period) {
  const RequestBalance balance =
      balance_requests(description, record, session, period, RequestKind::renewal);
  // An edge that has restarted cannot answer the later steps of a browser's handshake.
  if (description.nodes[session.node].is_browser && !balance.is_message_ignored &&
      has_steady_loss(record, session.node, period)) {
    return true;
  }
  return period.end - period.start <= max_retry_interval ? !balance.is_ignored
                                                         : balance.is_explained;
}

}  // namespace

bool is_join_lost(const RunDescription& description, const Record& record,
                  const SessionRecord& session, Period period) {
  const RequestBalance balance =
      balance_requests(description, record, session, period, RequestKind::join);
  return balance.is_explained && balance.has_loss;
}

bool is_stream_position_lost(const RunDescription& description, const Record& record,
                             const SessionRecord& session, Period period) {
  const RequestBalance balance =
      balance_requests(description, record, session, period, RequestKind::position);
  const auto is_cut_from_origins = [&](const ControlPacket& packet) {
    return is_ever_unreachable(description.nodes[packet.edge], Role::origin, period.start,
                               period.end);
  };
  return balance.is_explained &&
         (balance.has_loss ||
          std::ranges::all_of(find_packets(session, period), is_cut_from_origins));
}

bool is_contact_lost(const RunDescription& description, const Record& record,
                     const SessionRecord& session, Period period) {
  std::vector<Period> impairments = find_impairments(description, session.node, period);
  if (impairments.empty()) return false;
  impairments.push_back({period.end, period.end});
  Duration idle_limit = max_retry_interval;
  return std::ranges::all_of(impairments, [&](const Period& impairment) {
    const Period part{std::exchange(period.start, impairment.end), impairment.start};
    return part.end - part.start <= std::exchange(idle_limit, skip_logging_timeout) ||
           balance_requests(description, record, session, part, RequestKind::position).is_explained;
  });
}

bool is_return_position_lost(const RunDescription& description, const SessionRecord& session,
                             RunTime t0) {
  bool has_reply = false;
  for (const ControlPacket& packet : find_packets(session, {session.end_time, never})) {
    if (packet.is_sent || packet.is_handshake) continue;
    if (!is_ever_unreachable(description.nodes[packet.edge], Role::origin, t0, session.end_time))
      return false;
    has_reply = true;
  }
  return has_reply;
}

bool is_handshake_lost(const RunDescription& description, const Record& record,
                       const SessionRecord& session, NodeIndex edge, Period period) {
  const Duration rtt = description.get_path_rtt(session.node, edge);
  const auto is_lost_hello = [&](const ControlPacket& packet) {
    if (!packet.is_sent || !packet.is_handshake || packet.edge != edge) return false;
    const Period round_trip{packet.time, packet.time + rtt + max_queueing_delay};
    return is_lost_to_fault(description, session.node, packet) ||
           std::ranges::any_of(
               find_losses(record, session.node, round_trip),
               [&](const PacketLoss& loss) { return loss.edge == edge && loss.is_handshake; });
  };
  // A request shares the hello of one that precedes it by less than a retry timeout.
  Period hello_period{period.start - rtt - max_queueing_delay, period.end - rtt + 1us};
  // A browser repeats a lost step of its handshake on its own timer, whatever the player does.
  if (description.nodes[session.node].is_browser) {
    for (const ControlPacket& packet :
         find_packets(session, {period.start - max_retry_interval, period.start}) |
             std::views::reverse) {
      if (!packet.is_sent || packet.edge != edge) continue;
      if (!packet.is_handshake) break;
      hello_period.start = std::min(hello_period.start, packet.time);
    }
  }
  return std::ranges::any_of(find_packets(session, hello_period), is_lost_hello);
}

Duration measure_forced_absence(const RunDescription& description, const Record& record,
                                const SessionRecord& session, Period absence) {
  Period forced{never, -never};
  std::vector<Period> impairments = find_impairments(description, session.node, absence);
  for (const Period& impairment : impairments) {
    forced = {std::min(forced.start, impairment.start), impairment.end};
  }
  const RunTime fault_end_time = forced.end;
  // A lost packet costs the time until the next attempt.
  const auto add_loss = [&](RunTime time) {
    forced.start = std::min(forced.start, time);
    if (time < fault_end_time) return;
    forced.end = std::max(forced.end, std::min(absence.end, time + max_retry_interval));
  };
  for (const PacketLoss& loss : find_losses(record, session.node, absence)) add_loss(loss.time);
  for (const ControlPacket& packet : find_packets(session, absence)) {
    if (is_lost_to_fault(description, session.node, packet)) add_loss(packet.time);
  }
  if (forced.start >= forced.end) return 0us;

  impairments.push_back({forced.end, forced.end});
  Duration longest_duration{};
  RunTime start = forced.start;  // Of the current run without contact.
  RunTime part_start = forced.start;
  for (const Period& impairment : impairments) {
    const Period part{std::exchange(part_start, impairment.end), impairment.start};
    if (!is_absence_continued(description, record, session, part)) start = impairment.start;
    longest_duration = std::max(longest_duration, impairment.end - start);
  }
  return longest_duration;
}

}  // namespace fogrelay::checker
