#include "roles/player/repair/request_hedger.h"

#include <gtest/gtest.h>

#include "small_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

// `count` parity stripes, as fog nodes send them.
StripeSet make_parity_stripes(std::uint32_t count) {
  return StripeSet{take_stripes(all_data_stripes_mask, count)} << data_stripe_count;
}

// Returns the requests of one tick, and adds them to `edges`.
std::vector<StripeMask> request_due_stripes(const StripeSet& received,
                                            std::vector<EdgeEvidence>& edges) {
  std::vector<StripeMask> masks;
  for (std::size_t index = 0; index < edges.size(); ++index)
    edges[index].requested_mask |= masks.emplace_back(choose_due_stripes(received, edges, index));
  return masks;
}

TEST(RequestHedgerTest, RequestsADueChunkInFullFromTwoEdgesThatAreNotRefusing) {
  constexpr EdgeEvidence selected{.is_selected = true};
  constexpr EdgeEvidence refusing{.is_selected = true, .is_refusing = true};
  constexpr EdgeEvidence other;
  constexpr EdgeEvidence other_refusing{.is_refusing = true};
  const auto asked = [](StripeMask mask) { return EdgeEvidence{true, false, mask}; };
  const StripeSet lacks_two = make_parity_stripes(18);
  struct Row {
    std::string_view name;
    StripeSet received;
    std::vector<EdgeEvidence> edges;
    std::vector<StripeMask> expected_masks;
    SkipEvidence expected_evidence = SkipEvidence::asked;
  };
  const std::vector<Row> rows{
      {"disjoint stripes", lacks_two, {selected, selected, other}, {0b11, 0b1100, 0}},
      {"nothing received",
       {},
       {selected, selected},
       {all_data_stripes_mask, all_data_stripes_mask}},
      {"data stripes received", all_data_stripes_mask & ~0b100U, {selected, selected}, {4, 4}},
      {"first edge asked", lacks_two, {asked(0b11), selected}, {0, 0b1100}},
      {"partial requests", lacks_two, {asked(0b1), asked(0b10)}, {0b100, 0b1000}},
      {"request already answered", make_parity_stripes(17) | StripeSet{1}, {asked(0b11)}, {0b100}},
      {"both asked", lacks_two, {asked(0b11), asked(0b11)}, {0, 0}},
      {"one refusal", lacks_two, {refusing, selected}, {0, 0b11}},
      {"one refusal elsewhere", lacks_two, {selected, selected, other_refusing}, {0b11, 0b1100, 0}},
      {"two refusals", lacks_two, {refusing, refusing, other}, {0, 0, 0}, SkipEvidence::refused},
      {"any two refusals",
       lacks_two,
       {refusing, selected, other_refusing},
       {0, 0, 0},
       SkipEvidence::refused},
      {"single edge", lacks_two, {selected}, {0b11}},
      {"single refusing edge", lacks_two, {refusing}, {0}, SkipEvidence::refused}};
  for (Row row : rows) {
    SCOPED_TRACE(row.name);
    EXPECT_EQ(request_due_stripes(row.received, row.edges), row.expected_masks);
    EXPECT_EQ(evaluate_evidence(row.received, row.edges), row.expected_evidence);
  }
}

TEST(RequestHedgerTest, OneEdgeOrAPartialRequestIsNoEvidence) {
  const std::vector<std::vector<EdgeEvidence>> rows{
      {{.requested_mask = 0b11}, {}},
      {{.is_refusing = true}, {}},
      {{.is_refusing = true, .requested_mask = 0b11}, {}},
      {{.requested_mask = 0b11}, {.requested_mask = 0b1}},
      {{.requested_mask = 0b1}}};
  for (const auto& edges : rows) {
    EXPECT_EQ(evaluate_evidence(make_parity_stripes(18), edges), SkipEvidence::not_due)
        << "row " << &edges - rows.data();
  }
}

TEST(RequestHedgerTest, OneTickYieldsEvidenceInAnyStateAndTheNextRequestsNothing) {
  Random random{expand_test_seed(1)};
  const auto generate_mask = [&] {
    return static_cast<StripeMask>(random.generate_integer() & random.generate_integer() &
                                   all_data_stripes_mask);
  };
  for (int trial = 0; trial < 2000; ++trial) {
    const StripeSet received = make_parity_stripes(trial % 12) | StripeSet{generate_mask()};
    std::vector<EdgeEvidence> edges(1 + random.generate_integer() % max_edge_link_count);
    for (std::size_t index = 0; index < edges.size(); ++index)
      edges[index] = {index < 2, random.generate_fraction() < 0.2, generate_mask()};
    request_due_stripes(received, edges);
    ASSERT_GE(evaluate_evidence(received, edges), SkipEvidence::asked) << "trial " << trial;
    ASSERT_EQ(request_due_stripes(received, edges), std::vector<StripeMask>(edges.size()));
  }
}

struct EvidenceSink final : MetricSink {
  void add_metric(std::string_view /*name*/, std::string_view /*help*/, double /*value*/) override {
  }
  void add_labeled_metric(std::string_view name, std::string_view /*help*/,
                          const MetricLabels& labels, double value) override {
    if (name == "player_skip_evidence_total" && value > 0) counts[labels.front().second] = value;
  }
  std::map<std::string, double> counts;
};

TEST(RequestHedgerTest, AsksASecondEdgeAlthoughTheFirstSendsOtherChunks) {
  SmallCluster cluster{{}, 100, 0, 2};
  TestNode& player = cluster.add_player(true);
  cluster.run_for(3s);
  const SequenceNumber lost_sequence{player.last_sequence.value + 5};
  player.filter_datagram = [&](const Address& /*source*/, Bytes& datagram) {
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    return !packet ||
           static_cast<std::uint16_t>(packet->header.sequence.value ^ lost_sequence.value) != 0;
  };
  std::map<TestNode*, StripeMask> requested_masks;
  for (TestNode* edge : cluster.get_edges()) {
    edge->observe_message = [&, edge](const ControlMessage& message) {
      if (const auto* repair = find_repair_request(message)) {
        for (const StripeRequest& request : repair->requests)
          requested_masks[edge] |= request.sequence == lost_sequence ? request.mask : 0;
      }
    };
  }
  cluster.run_for(3s);
  for (TestNode* edge : cluster.get_edges())
    EXPECT_EQ(requested_masks[edge], all_data_stripes_mask);
  EvidenceSink sink;
  player.node->collect_metrics(sink);
  EXPECT_EQ(sink.counts, (std::map<std::string, double>{{"asked", 1}}));
}

TEST(RequestHedgerTest, AsksASecondEdgeAlthoughTheFirstSeemsToHaveABacklog) {
  SmallCluster cluster{{}, 100, 0, 2};
  TestNode& player = cluster.add_player(true);
  cluster.run_for(3s);
  std::optional<std::pair<Address, Bytes>> first_stripe;
  // The home edge repeats one old stripe in place of all others.
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    if (!is_stripe_packet(datagram)) return true;
    if (!first_stripe) first_stripe.emplace(source, datagram);
    if (source == first_stripe->first) datagram = first_stripe->second;
    return true;
  };
  const int played_count = player.played_count;
  cluster.run_for(4s);
  EXPECT_GT(player.played_count, played_count + 30);
  EXPECT_EQ(player.skipped_count, 0);
}

TEST(RequestHedgerTest, CountsTheSkipsOfASuspendedPlayerAsUnseen) {
  SmallCluster cluster{{}, 100, 0, 2};
  TestNode& player = cluster.add_player(true);
  cluster.run_for(3s);
  player.is_frozen = true;
  cluster.run_for(5s);
  player.is_frozen = false;
  cluster.run_for(3s);
  EvidenceSink sink;
  player.node->collect_metrics(sink);
  EXPECT_GT(sink.counts["unseen"], 18);  // One second of chunks.
  double total_count = 0;
  for (const auto& [evidence, count] : sink.counts) total_count += count;
  EXPECT_EQ(total_count, player.skipped_count);
}

}  // namespace
}  // namespace fogrelay::player
