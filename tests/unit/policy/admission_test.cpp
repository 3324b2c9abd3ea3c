#include "policy/admission.h"

#include <gtest/gtest.h>

namespace fogrelay::inline policy {
namespace {

// 400 are in use, and 500 more are reserved, 450 of them for a cut.
constexpr LoadSnapshot full_edge{
    .capacity = {1000}, .standing_rate = {400}, .committed = {900}, .cut_reserve = {450}};

struct BudgetCase {
  const char* name;
  Demand demand;
  void (*edit_snapshot)(LoadSnapshot&);
  double rate;
  BudgetReason reason = BudgetReason::capacity;
};

TEST(AdmissionPolicyTest, GivesEachClassItsBudgetAndAReason) {
  using enum Demand;
  using enum BudgetReason;
  const auto keep_snapshot = [](LoadSnapshot& /*edge*/) {};
  const auto add_deficit = [](LoadSnapshot& edge) { edge.conditions.foreign_rate = {50}; };
  const auto cut_power = [](LoadSnapshot& edge) {
    edge.standing_rate = {850}, edge.committed = {1350};
  };
  const auto add_backlog = [](LoadSnapshot& edge) { edge.conditions.backlog = 600ms; };
  const auto add_peak = [](LoadSnapshot& edge) {
    edge.conditions.backlog = edge.conditions.stream_backlog = 600ms;
  };
  const auto spend_budget = [](LoadSnapshot& edge) {
    edge.conditions.backlog = edge.conditions.stream_backlog = 1s;
  };
  const auto lose_origin = [](LoadSnapshot& edge) { edge.conditions.is_available = false; };
  const auto restart_edge = [](LoadSnapshot& edge) { edge.conditions.is_warm = false; };
  const auto freeze_joins = [](LoadSnapshot& edge) { edge.conditions.are_joins_frozen = true; };
  const auto add_shortage = [](LoadSnapshot& edge) { edge.conditions.has_shortage = true; };
  const auto exhaust_cpu = [](LoadSnapshot& edge) { edge.conditions.lacks_cpu_time = true; };
  const std::vector<BudgetCase> cases{
      {"a lack of CPU time stops joins", join, exhaust_cpu, 0, cpu_time},
      {"and raises", raise, exhaust_cpu, 0, cpu_time},
      {"but no needed grant", ordinary_grant, exhaust_cpu, 590},
      {"a join leaves the reserve and the margin", join, keep_snapshot, 80},
      {"an optional grant does too", optional_grant, keep_snapshot, 80},
      {"draining takes the reserve", drain, keep_snapshot, 580},
      {"a grant leaves half the margin", ordinary_grant, keep_snapshot, 590},
      {"an urgent grant takes the margin", urgent_grant, keep_snapshot, 597},
      {"a restoration leaves a quarter of the reserve", restore, keep_snapshot, 417.5},
      {"a raise leaves more of it", raise, keep_snapshot, 260},
      {"a backlog does not stop feeds", feed, spend_budget, 597},
      {"a join covers other edges", join, add_deficit, 30},
      {"a grant does not", ordinary_grant, add_deficit, 590},
      {"a cut stops growth", join, cut_power, 0},
      {"a cut does not stop successors", successor_join, cut_power, 90},
      {"a cut slows draining", drain, cut_power, 130},
      {"a backlog stops joins", join, add_backlog, 0, backlog},
      {"a backlog stops successors", successor_join, add_backlog, 0, backlog},
      {"the edge's backlog drains first", drain, add_backlog, 0, backlog},
      {"a standing backlog reduces grants", ordinary_grant, add_backlog, 540},
      {"a peak does not", ordinary_grant, add_peak, 590},
      {"a whole budget stops grants", urgent_grant, spend_budget, 0, backlog},
      {"no join without the origin", join, lose_origin, 0, unavailable},
      {"no optional grant either", optional_grant, lose_origin, 0, unavailable},
      {"no join at a cold edge", join, restart_edge, 0, warming_up},
      {"a cold edge serves admitted players", ordinary_grant, restart_edge, 590},
      {"frozen joins", successor_join, freeze_joins, 0, frozen},
      {"a restart ignores that", restart, freeze_joins, 540},
      {"no join during a shortage", successor_join, add_shortage, 0, shortage},
      {"grants go on during a shortage", urgent_grant, add_shortage, 597},
  };
  const Settings settings;
  for (const BudgetCase& row : cases) {
    LoadSnapshot snapshot = full_edge;
    row.edit_snapshot(snapshot);
    const Budget budget = AdmissionPolicy{settings}.get_budget(row.demand, snapshot);
    EXPECT_NEAR(budget.rate.bytes_per_second, row.rate, 1e-6) << row.name;
    EXPECT_EQ(budget.reason, row.reason) << row.name;
  }
}

TEST(AdmissionPolicyTest, ShedsClassesFromTheBottom) {
  const Settings settings;
  const AdmissionPolicy policy{settings};
  EXPECT_FALSE(policy.is_shed(Demand::join, 0ms));
  EXPECT_TRUE(policy.is_shed(Demand::small_repair, settings.playout_deadline));
  for (Duration backlog{}; backlog < settings.playout_deadline; backlog += 10ms) {
    for (int index = 0; index < static_cast<int>(Demand::join); ++index) {
      EXPECT_LE(policy.is_shed(static_cast<Demand>(index), backlog),
                policy.is_shed(static_cast<Demand>(index + 1), backlog));
    }
  }
}

}  // namespace
}  // namespace fogrelay::inline policy
