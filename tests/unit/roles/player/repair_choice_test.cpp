#include "roles/player/repair/repair_choice.h"

#include <gtest/gtest.h>

namespace fogrelay::player {
namespace {

TEST(RepairChoiceTest, AsksAFogNodeIfThatIsCheapestOrNoEdgeCouldAnswer) {
  constexpr RetransmissionChoice none;
  constexpr RetransmissionChoice awaited{.is_expected = true};
  constexpr RetransmissionChoice single{Retransmission::single, true};
  constexpr RetransmissionChoice outage{Retransmission::outage, true};
  constexpr RetransmissionChoice unexpected_single{Retransmission::single, false};
  constexpr RetransmissionChoice unexpected_outage{Retransmission::outage, false};
  using enum StripeState;
  struct Row {
    FogOption node;
    RetransmissionChoice expected;
    ChunkNeed chunk{};
  };
  const std::vector<Row> rows{
      {{.state = lost}, none},
      {{.state = lost}, single, {.has_edge_failed = true}},
      {{.state = late}, none, {.is_large = true}},
      {{.state = late}, none, {.has_edge_failed = true}},
      {{.state = late}, single, {.has_edge_failed = true, .has_most_stripes = true}},
      {{.state = lost}, single, {.is_large = true}},
      {{.state = lost, .is_needed = false}, none, {.is_large = true}},
      {{.state = lost, .request = RequestState::pending}, none, {.has_edge_failed = true}},
      {{.state = lost, .request = RequestState::lost},
       unexpected_single,
       {.has_edge_failed = true}},
      {{.state = lost, .has_spare_upload = true, .request = RequestState::lost}, none},
      {{.state = lost_in_outage, .request = RequestState::queued}, awaited},
      {{.state = lost_in_outage, .request = RequestState::queued}, none, {.is_urgent = true}},
      {{.state = late, .is_silent = true},
       unexpected_single,
       {.has_edge_failed = true, .has_most_stripes = true}},
      {{.state = lost_in_outage, .request = RequestState::lost}, unexpected_outage},
      {{.state = lost, .is_reliable = false}, single, {.is_urgent = true, .has_edge_failed = true}},
      {{.state = lost, .has_spare_upload = true}, single},
      {{.state = late, .has_spare_upload = true}, single},
      {{.state = lost, .is_reliable = false, .has_spare_upload = true}, none},
      {{.state = lost, .has_spare_upload = true}, none, {.is_urgent = true}},
      {{.state = omitted, .has_spare_upload = true}, none},
      {{.state = lost_in_outage}, outage},
      {{.state = lost_in_outage}, outage, {.is_urgent = true}},
      {{.state = lost_in_outage, .is_needed = false}, none},
      {{.state = lost, .has_spare_upload = true, .is_new = true}, none},
      {{.state = lost, .is_new = true}, none, {.has_edge_failed = true, .can_edge_answer = true}},
      {{.state = lost, .is_new = true}, outage, {.has_edge_failed = true}}};
  for (const Row& row : rows) {
    EXPECT_EQ(choose_retransmission(row.node, row.chunk), row.expected)
        << "row " << &row - rows.data();
  }
}

}  // namespace
}  // namespace fogrelay::player
