// The nine promises, and a mergeable log of their violations.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "testing/checker/run_description.h"

namespace fogrelay::checker {

enum class Promise : std::uint8_t {
  integrity,
  order,
  timeliness,
  skip,
  durability,
  dead_assignment,
  admission,
  hop_count,
  rate_cap,
  liveness,  // Not one of the nine: it is reported apart, and does not fail a run.
};
inline constexpr std::array<std::string_view, 9> promise_names{
    "integrity",       "order",     "timeliness", "skip",    "durability",
    "dead_assignment", "admission", "hop_count",  "rate_cap"};

constexpr std::string_view get_promise_name(Promise promise) {
  return promise == Promise::liveness ? "liveness"
                                      : promise_names.at(static_cast<std::size_t>(promise));
}

// The members are in sorting order.
struct ViolationExample {
  RunTime time{};
  std::optional<NodeIndex> node;
  SequenceNumber sequence;
  std::string detail;
  TrackId track;                             // Of `sequence`.
  std::optional<NodeIndex> affected_player;  // If `node` is a server.

  auto operator<=>(const ViolationExample&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.time);
    visit(2, self.node);
    visit(3, self.sequence);
    visit(4, self.detail);
    visit(5, self.track);
    visit(6, self.affected_player);
  }
};

// The violations of one rule. A promise has one or more rules.
struct RuleViolations {
  Promise promise{};
  std::string rule;
  std::uint64_t count = 0;
  std::vector<ViolationExample> examples;  // The earliest few, sorted.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.promise);
    visit(2, self.rule);
    visit(3, self.count);
    visit(4, self.examples);
  }
};

struct ViolationLog {
  std::vector<RuleViolations> rules;  // Sorted by promise and rule.

  void add_violation(Promise promise, std::string_view rule, ViolationExample example,
                     std::uint64_t count = 1);
  void add_log(const ViolationLog& other);
  [[nodiscard]] std::uint64_t get_count(Promise promise) const;

  static void visit_fields(auto& self, auto&& visit) { visit(1, self.rules); }
};

}  // namespace fogrelay::checker
