#include "testing/checker/skip_check.h"

#include <fmt/format.h>

#include <map>

#include "testing/checker/loss_evidence.h"
#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

// After a fault: the reset of the old channel, a TCP handshake, a cookie and a connect.
constexpr int reconnect_round_trip_count = 4;

struct SkipFault {
  std::string_view rule;
  std::string detail;
};

// What the player asked of one or more edges in time, and whether any of them refused.
struct Attempt {
  StripeMask asked_mask = 0;
  bool is_refused = false;
};
using AttemptsByEdge = std::map<NodeIndex, Attempt>;

Attempt combine_attempts(const AttemptsByEdge& attempts, std::optional<NodeIndex> ignored_edge) {
  Attempt total;
  for (const auto& [edge, attempt] : attempts) {
    if (edge == ignored_edge) continue;
    total.asked_mask |= attempt.asked_mask;
    total.is_refused |= attempt.is_refused;
  }
  return total;
}

class SkipChecker {
 public:
  SkipChecker(const RunDescription& description, Record& record, const LoggedSkip& skip)
      : description_(description),
        record_(record),
        session_(skip.session),
        track_(skip.track),
        chunk_(skip.chunk),
        skip_(skip.evidence),
        deadline_(skip.chunk.t0 + description.playout_deadline) {}

  // Returns false for a violation.
  bool check_skip_time() {
    if (!chunk_.is_t0_exact || skip_.time >= deadline_ - skip_.current_path_rtt) return true;
    add_violation({"skip_before_deadline", fmt::format("{} ms early; the path RTT is {} ms",
                                                       to_milliseconds(deadline_ - skip_.time),
                                                       to_milliseconds(skip_.current_path_rtt))});
    return false;
  }

  bool check_skip() {
    if (!check_skip_time()) return true;
    std::optional<SkipFault> fault = find_fault(false);
    if (!fault && chunk_.is_t0_exact) return true;
    if (std::uint64_t* const excuse_count = find_excuse_count()) {
      ++*excuse_count;
      return false;
    }
    if (fault) add_violation(std::move(*fault));
    return true;
  }

 private:
  void add_violation(SkipFault fault) {
    record_.violations.add_violation(
        Promise::skip, fault.rule,
        {skip_.time, session_.node, skip_.sequence, std::move(fault.detail), track_});
  }

  // True if an absence has ended the session before the deadline. check_admission confirms a
  // final_absence.
  [[nodiscard]] bool has_session_expired() const {
    const Duration grace_period = description_.grace_period;
    if (session_.final_absence) return deadline_ > session_.final_absence->start + grace_period;
    const std::optional<Period>& absence = session_.undeclared_absence;
    return absence && deadline_ > absence->start + grace_period &&
           measure_forced_absence(description_, record_, session_, *absence) > grace_period;
  }

  // Returns the counter of the reason for which the player could not ask, or nullptr.
  [[nodiscard]] std::uint64_t* find_excuse_count() const {
    ExcuseCounts& excuses = record_.excuses;
    // Learning of the chunk and asking for it take one round trip each.
    const RunTime learning_time = deadline_ - 2 * skip_.path_rtt;
    if (!chunk_.is_t0_exact) return &excuses.unlocated_skip_count;
    if (has_session_expired()) return &excuses.expired_session_skip_count;
    const Period request_period{learning_time - reconnect_round_trip_count * skip_.path_rtt,
                                deadline_};
    if (is_impaired(description_, session_.node, request_period) ||
        is_ever_frozen({.outages = description_.nodes[session_.node].cpu_limits}, request_period)) {
      return &excuses.impaired_skip_count;
    }
    if (chunk_.edge_time > learning_time) return &excuses.late_chunk_skip_count;
    if (session_.admission_time > learning_time) return &excuses.late_admission_skip_count;
    return find_fault(true) ? nullptr : &excuses.lost_handshake_skip_count;
  }

  // With `counts_lost_handshakes`, a request counts from its start if it waited for a handshake
  // of which the harness dropped a packet.
  [[nodiscard]] AttemptsByEdge list_attempts(bool counts_lost_handshakes) const {
    AttemptsByEdge attempts;
    for (const EdgeRequest& request : skip_.requests) {
      const RunTime due_time = deadline_ - description_.get_path_rtt(session_.node, request.edge);
      if (request.start > due_time || request.end < chunk_.t0) continue;
      if (request.transmit_time <= due_time ||
          (counts_lost_handshakes && is_handshake_lost(description_, record_, session_,
                                                       request.edge, {request.start, due_time}))) {
        attempts[request.edge].asked_mask |= request.mask;
      }
    }
    for (const auto& [edge, period, lacks_chunk] : skip_.refusals) {
      if (period.start > deadline_ || period.end < deadline_ - skip_.path_rtt) continue;
      // An edge that lacks the chunk refuses it only while no other has it.
      if (!lacks_chunk || period.start <= chunk_.edge_time + skip_.path_rtt) {
        attempts[edge].is_refused = true;
      }
    }
    return attempts;
  }

  [[nodiscard]] std::uint32_t count_covered_stripes(StripeMask asked_mask) const {
    return count_stripes(asked_mask | skip_.delivered.data_mask) + skip_.delivered.parity_count;
  }

  [[nodiscard]] bool covers_chunk(const Attempt& attempt) const {
    return attempt.is_refused || (attempt.asked_mask != 0 &&
                                  count_covered_stripes(attempt.asked_mask) >= data_stripe_count);
  }

  // Names the first request that did not count, if there is one.
  [[nodiscard]] std::string describe_late_request() const {
    for (const EdgeRequest& request : skip_.requests) {
      const RunTime due_time = deadline_ - description_.get_path_rtt(session_.node, request.edge);
      if (request.end < chunk_.t0 || request.transmit_time <= due_time) continue;
      return fmt::format(
          "a request to edge {} {}", request.edge,
          request.start > due_time
              ? fmt::format("was {} ms late", to_milliseconds(request.start - due_time))
              : fmt::format("had {} ms left, and waited for a handshake",
                            to_milliseconds(due_time - request.start)));
    }
    return "no other request was made";
  }

  // Stripes from before t0 belong to a chunk of another epoch with the same index.
  [[nodiscard]] bool is_in_time(RunTime arrival_time) const {
    return chunk_.t0 <= arrival_time && arrival_time <= deadline_ - skip_.path_rtt;
  }

  // The attempts must cover the chunk, and must still do so without any one edge that did not
  // serve.
  [[nodiscard]] std::optional<SkipFault> find_fault(bool counts_lost_handshakes) const {
    const RunTime complete_time = skip_.delivered.complete_time;
    if (is_in_time(complete_time)) {
      return SkipFault{"delivered_chunk_skipped",
                       fmt::format("edges had delivered all 20 stripes {} ms before the deadline",
                                   to_milliseconds(deadline_ - complete_time))};
    }
    const AttemptsByEdge attempts = list_attempts(counts_lost_handshakes);
    if (attempts.empty()) return SkipFault{"no_edge_asked", describe_late_request()};
    if (const Attempt total = combine_attempts(attempts, std::nullopt); !covers_chunk(total)) {
      return SkipFault{
          "too_few_stripes_asked",
          fmt::format("{} stripes were delivered, and {} more requested in time",
                      count_covered_stripes(0),
                      count_covered_stripes(total.asked_mask) - count_covered_stripes(0))};
    }
    for (const auto& [edge, attempt] : attempts) {
      const bool has_served =
          attempt.asked_mask != 0 && (attempt.asked_mask & ~skip_.delivered.edge_mask) == 0;
      if ((has_served && count_covered_stripes(0) >= data_stripe_count) ||
          covers_chunk(combine_attempts(attempts, edge)) ||
          is_impaired(description_, session_.node, {chunk_.t0, deadline_}, edge)) {
        continue;
      }
      return SkipFault{
          "no_second_edge_asked",
          fmt::format("edge {} {}, and {}", edge, attempt.is_refused ? "refused" : "did not serve",
                      describe_late_request())};
    }
    if (const RunTime time = skip_.delivered.decodable_time; is_in_time(time)) {
      return SkipFault{"decodable_chunk_skipped",
                       fmt::format("20 intact stripes had arrived {} ms before the deadline",
                                   to_milliseconds(deadline_ - time))};
    }
    return std::nullopt;
  }

  const RunDescription& description_;
  Record& record_;
  const SessionRecord& session_;
  TrackId track_;
  const CatalogChunk& chunk_;
  const SkipRecord& skip_;
  RunTime deadline_;
};

}  // namespace

void check_skip_time(const RunDescription& description, Record& record, const LoggedSkip& skip) {
  SkipChecker{description, record, skip}.check_skip_time();
}

bool check_skip(const RunDescription& description, Record& record, const LoggedSkip& skip) {
  return SkipChecker{description, record, skip}.check_skip();
}

}  // namespace fogrelay::checker
