// Records a player's sessions: joins, plays, skips, and what it asked of edges.
#include <fmt/format.h>

#include <algorithm>

#include "check/sender_recorder.h"
#include "check/supply.h"

namespace fogrelay::check {
namespace {

// A period in which the player requested a direct stripe.
struct DirectPeriod {
  RunTime start{};
  RunTime end = never;
};

struct EdgeContact {
  NodeIndex edge = 0;
  RunTime receive_time = -never;
  std::vector<DirectPeriod> direct_periods;  // The latest ones, in order.
};

struct PendingRepair {
  SequenceNumber sequence;
  NodeIndex edge = 0;
  RunTime time{};
};

constexpr std::size_t max_refusal_period_count = 16;
constexpr std::size_t max_direct_period_count = 16;

// The state of a session in progress.
struct Session {
  SessionRecord record;
  std::vector<EdgeContact> contacts;
  std::vector<PendingRepair> repairs;  // For chunks that are not yet released.
  std::vector<std::pair<NodeIndex, std::uint32_t>> tickets;  // For fog nodes with outages.
  std::vector<RefusalPeriod> refusals;
  std::optional<RunTime> unanswered_time;   // The oldest join request without an answer.
  std::vector<NodeIndex> unanswered_edges;  // Those that were asked since then.
  RunTime previous_t0 = -never;
};

class PlayerRecorder final : public SenderRecorder {
 public:
  using SenderRecorder::SenderRecorder;

  void record_join(RunTime now) override {
    record_leave(now);
    trace_event({.time = now, .event = "join"});
    session_ = std::make_unique<Session>();
    session_->record = {.node = node_, .join_time = now};
    session_->unanswered_time = now;
    ++shard_.progress.waiting_count;
  }

  void record_leave(RunTime now) override {
    if (!session_) return;
    trace_event({.time = now, .event = "leave"});
    close_join_request(now);
    --(session_->record.admission_time ? shard_.progress.admitted_count
                                       : shard_.progress.waiting_count);
    session_->record.end_time = now;
    shard_.record.sessions.push_back(std::move(session_->record));
    session_.reset();
  }

  void finish_node() override { record_leave(shard_.description.duration); }

  void record_send(RunTime now, std::optional<NodeIndex> destination, ByteView header,
                   std::size_t wire_size) override {
    SenderRecorder::record_send(now, destination, header, wire_size);
    if (session_ && session_->unanswered_time && destination && is_edge(destination) &&
        std::ranges::count(session_->unanswered_edges, *destination) == 0) {
      session_->unanswered_edges.push_back(*destination);
    }
  }

  void record_receive(RunTime now, NodeIndex source) override {
    if (!session_ || !is_edge(source)) return;
    trace_event({.time = now, .event = "receive", .peer = source});
    get_contact(source).receive_time = now;
  }

  void record_message(RunTime now, Direction /*direction*/, const Address& peer,
                      ByteView plaintext) override {
    if (!session_) return;
    const auto message = decode_selected_message<PlayerUpdate, EdgeStatus, RepairRequest,
                                                 RepairRefusal, SubscriptionUpdate>(plaintext);
    if (!message) return;
    if (const auto index = shard_.description.find_node(peer)) {
      std::visit([&](const auto& content) { handle_message(now, *index, content); }, *message);
    }
  }

  void record_play(RunTime now, const PlayedChunk& chunk) override {
    if (!session_) return;
    record_admission(now);
    SessionRecord& record = session_->record;
    if (!record.first_play_time) record.first_play_time = now;
    ++shard_.progress.played_count;
    shard_.record.played_bytes += chunk.payload.size();

    const auto content = shard_.identify_content(chunk.sequence, chunk.payload);
    trace_event({.time = now,
                 .event = content ? "play" : "play_corrupt",
                 .sequence = chunk.sequence,
                 .size = chunk.payload.size(),
                 .value = content ? content->offset : std::nullopt});
    if (content) {
      shard_.add_observation({chunk.sequence, ChunkSource::played, *content, now, node_, 1});
    } else {
      shard_.record.violations.add_violation(
          Promise::integrity, "played_foreign_bytes",
          {now, node_, chunk.sequence, fmt::format("{} bytes", chunk.payload.size())});
    }
    if (!add_played_sequence(now, chunk.sequence)) return;
    // A chunk that cannot be located takes its predecessor's t0, which is no later than its own.
    if (content && content->offset) {
      session_->previous_t0 = shard_.description.get_input_time(*content->offset);
    }
    add_delay(now, session_->previous_t0);
    forget_repairs(chunk.sequence);
  }

  void record_skip(RunTime now, SequenceNumber sequence, SkipReason reason) override {
    if (!session_) return;
    trace_event({.time = now,
                 .event = "skip",
                 .sequence = sequence,
                 .value = static_cast<std::uint64_t>(reason)});
    record_admission(now);
    ++shard_.progress.skipped_count;
    SkipRecord skip{.sequence = sequence, .time = now, .refusals = session_->refusals};
    for (const EdgeContact& contact : session_->contacts) {
      skip.path_rtt = std::max(skip.path_rtt, shard_.description.get_path_rtt(node_, contact.edge));
      for (const DirectPeriod& period : contact.direct_periods) {
        if (period.end < session_->previous_t0) continue;
        skip.requests.push_back({contact.edge, period.start, period.end, contact.receive_time});
      }
    }
    for (const PendingRepair& repair : session_->repairs) {
      if (repair.sequence != sequence) continue;
      skip.requests.push_back(
          {repair.edge, repair.time, never, get_contact(repair.edge).receive_time});
    }
    session_->record.skips.push_back(std::move(skip));
    forget_repairs(sequence);
  }

  void record_notice(RunTime now, PlayerNotice notice) override {
    if (!session_) return;
    if (notice == PlayerNotice::admitted) record_admission(now);
    if (notice != PlayerNotice::waiting && notice != PlayerNotice::access_denied) return;
    record_answer(now);
    if (session_->record.admission_time) {
      trace_event({.time = now, .event = "evict"});
      shard_.add_eviction(now, node_, node_, "session_ended",
                          "an admitted player was told to wait or was denied access");
    }
  }

 private:
  void trace_event(TraceEvent event) {
    event.node = node_;
    shard_.trace.write_event(event);
  }

  [[nodiscard]] bool is_edge(std::optional<NodeIndex> index) const {
    return index && shard_.description.nodes[*index].role == Role::edge;
  }

  EdgeContact& get_contact(NodeIndex edge) {
    auto& contacts = session_->contacts;
    const auto contact = std::ranges::find(contacts, edge, &EdgeContact::edge);
    return contact != contacts.end() ? *contact : contacts.emplace_back(EdgeContact{.edge = edge});
  }

  void handle_message(RunTime /*now*/, NodeIndex /*peer*/, const auto& /*message*/) {}

  void handle_message(RunTime now, NodeIndex edge, const PlayerUpdate& update) {
    trace_event(
        {.time = now, .event = "request_direct", .peer = edge, .value = update.direct_mask});
    if (!session_->record.admission_time && !session_->unanswered_time) {
      session_->unanswered_time = now;
      session_->unanswered_edges = {edge};
    }
    std::vector<DirectPeriod>& periods = get_contact(edge).direct_periods;
    const bool was_requested = !periods.empty() && periods.back().end == never;
    if (update.direct_mask != 0 && !was_requested) {
      if (periods.size() == max_direct_period_count) periods.erase(periods.begin());
      periods.push_back({.start = now});
    } else if (update.direct_mask == 0 && was_requested) {
      periods.back().end = now;
    }
  }

  void handle_message(RunTime now, NodeIndex edge, const EdgeStatus& status) {
    trace_event({.time = now, .event = "grant_direct", .peer = edge, .value = status.direct_mask});
    get_contact(edge).receive_time = now;
    record_answer(now);
    if (status.is_admitted) record_admission(now);
    if (session_->record.admission_time) record_refusal(now, edge, status.retry_after);
  }

  void handle_message(RunTime now, NodeIndex edge, const RepairRequest& message) {
    get_contact(edge);
    for (const StripeRequest& request : message.requests) {
      trace_event({.time = now,
                   .event = "request_repair",
                   .peer = edge,
                   .sequence = request.sequence,
                   .value = request.mask});
      const bool is_known = std::ranges::any_of(session_->repairs, [&](const PendingRepair& other) {
        return other.sequence == request.sequence && other.edge == edge;
      });
      if (request.mask != 0 && !is_known)
        session_->repairs.push_back({request.sequence, edge, now});
    }
  }

  void handle_message(RunTime now, NodeIndex edge, const RepairRefusal& refusal) {
    get_contact(edge).receive_time = now;
    record_refusal(now, edge, refusal.retry_after);
  }

  // The first use of a ticket starts a subscription; its repetitions only probe the node.
  void handle_message(RunTime now, NodeIndex fog, const SubscriptionUpdate& update) {
    if (!update.ticket || update.is_leaving) return;
    trace_event({.time = now, .event = "subscribe", .peer = fog, .value = update.ticket->serial});
    if (shard_.description.nodes[fog].outages.empty()) return;
    const std::pair ticket{fog, update.ticket->serial};
    if (std::ranges::find(session_->tickets, ticket) != session_->tickets.end()) return;
    session_->tickets.push_back(ticket);
    shard_.check_fog_liveness(now, node_, fog, "player_subscribed_to_dead_node");
  }

  void record_refusal(RunTime now, NodeIndex edge, Duration retry_after) {
    if (retry_after <= 0us) return;
    trace_event({.time = now, .event = "refusal", .peer = edge, .value = retry_after.count()});
    std::vector<RefusalPeriod>& refusals = session_->refusals;
    if (refusals.empty() || now > refusals.back().end) refusals.push_back({now, now});
    if (refusals.size() > max_refusal_period_count) refusals.erase(refusals.begin());
    refusals.back().end = std::max(refusals.back().end, now + retry_after);
  }

  void record_answer(RunTime now) {
    if (!session_->record.answer_time) session_->record.answer_time = now;
    close_join_request(now);
  }

  void close_join_request(RunTime now) {
    const auto start = std::exchange(session_->unanswered_time, std::nullopt);
    const auto edges = std::exchange(session_->unanswered_edges, {});
    if (!start || now - *start <= answer_timeout) return;
    if (is_ever_unreachable(description_, Role::edge, *start, now)) return;
    const auto was_down = [&](NodeIndex edge) {
      return is_ever_unreachable(shard_.description.nodes[edge], Role::player, *start, now);
    };
    if (!edges.empty() && std::ranges::all_of(edges, was_down)) return;
    shard_.record.violations.add_violation(
        Promise::admission, "join_unanswered",
        {.time = *start,
         .node = node_,
         .detail = fmt::format("no answer for {} ms", to_milliseconds(now - *start))});
  }

  void record_admission(RunTime now) {
    if (session_->record.admission_time) return;
    record_answer(now);
    trace_event({.time = now, .event = "admit"});
    session_->record.admission_time = now;
    --shard_.progress.waiting_count;
    ++shard_.progress.admitted_count;
  }

  // Returns false if `sequence` is out of order.
  bool add_played_sequence(RunTime now, SequenceNumber sequence) {
    auto& ranges = session_->record.played_ranges;
    if (!ranges.empty() && sequence <= ranges.back().last) {
      const SequenceNumber previous = ranges.back().last;
      shard_.record.violations.add_violation(
          Promise::order, "sequence_not_increasing",
          {now, node_, sequence,
           fmt::format("played after {}:{}", previous.get_epoch(), previous.get_index())});
      return false;
    }
    if (!ranges.empty() && sequence == ranges.back().last.get_next()) {
      ranges.back().last = sequence;
    } else {
      ranges.push_back({sequence, sequence});
    }
    return true;
  }

  void add_delay(RunTime now, RunTime t0) {
    SessionRecord& record = session_->record;
    SecondRecord* second = shard_.find_second(t0);
    if (second == nullptr || t0 < record.admission_time) return;
    second->delays_ms.add_value(to_milliseconds(now - t0));
    ++record.played_count;
    if (now - t0 <= shard_.description.playout_deadline) {
      ++second->on_time_count;
      ++record.on_time_count;
    }
  }

  void forget_repairs(SequenceNumber released) {
    std::erase_if(session_->repairs,
                  [&](const PendingRepair& repair) { return repair.sequence <= released; });
  }

  std::unique_ptr<Session> session_;
};

}  // namespace

std::unique_ptr<SenderRecorder> create_player_recorder(Shard& shard, NodeIndex node) {
  return std::make_unique<PlayerRecorder>(shard, node);
}

}  // namespace fogrelay::check
