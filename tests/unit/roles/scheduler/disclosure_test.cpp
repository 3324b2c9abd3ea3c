#include <gtest/gtest.h>

#include "roles/scheduler/disclosure_limiter.h"
#include "roles/scheduler/grant_receipts.h"
#include "roles/scheduler/reputation.h"
#include "scheduler_fixture.h"

namespace fogrelay::scheduler {
namespace {

constexpr std::size_t max_node_count = DisclosureLimits{}.max_nodes_per_account;

class DisclosureTest : public SchedulerFixture {
 protected:
  // Asks on a new channel, and returns the node of each ticket.
  std::vector<std::uint64_t> request_tickets(const std::string& account) {
    Client player{*this, PeerRole::viewer, account};
    const AssignmentRequest request{
        .lease = issue_lease({}, {.viewer_id = derive_viewer_id({}, account), .expiry = 1000h}),
        .nat_type = NatType::open,
        .needed_count = data_stripe_count};
    std::vector<std::uint64_t> node_ids;
    for (const Assignment& assignment : send_request<Assignment>(player, request)) {
      for (const FogGrant& grant : assignment.grants) node_ids.push_back(grant.node_id);
    }
    return node_ids;
  }

  // Returns the nodes that `player_count` players of one account learn of. Each must be served.
  std::set<std::uint64_t> join_players(const std::string& account, int player_count) {
    std::set<std::uint64_t> known_node_ids;
    for (int index = 0; index < player_count; ++index) {
      const std::vector<std::uint64_t> node_ids = request_tickets(account);
      EXPECT_GE(node_ids.size(), data_stripe_count) << index;
      known_node_ids.insert(node_ids.begin(), node_ids.end());
    }
    return known_node_ids;
  }
};

TEST_F(DisclosureTest, ServesManyChannelsOfOneAccountFromALimitedSetOfNodes) {
  EXPECT_EQ(join_players("shared", 100).size(), max_node_count);
}

TEST_F(DisclosureTest, ReplacesTheFailedNodesOfAnAccountAtItsLimit) {
  const std::set<std::uint64_t> failed_node_ids = join_players("shared", 20);
  ASSERT_EQ(failed_node_ids.size(), max_node_count);
  now += 4s;
  send_heartbeats(failed_node_ids);
  scheduler->handle_timeout(now);
  for (const std::uint64_t node_id : join_players("shared", 20)) {
    EXPECT_FALSE(failed_node_ids.contains(node_id));
  }
}

TEST_F(DisclosureTest, CountsReportsOnlyWithAReceiptForTheAccountAndTheNode) {
  constexpr std::uint64_t node_id = 7;
  const auto send_reports = [&](const auto& get_receipt, bool is_valid) {
    for (int index = 0; index < 100; ++index) {
      const std::string account = std::to_string(index);
      Client player{*this, PeerRole::viewer, account};
      const SourceReport source{.node_id = node_id,
                                .is_corrupt = true,
                                .receipt = get_receipt(derive_viewer_id({}, account)),
                                .has_failed = true};
      send_request<Assignment>(player, ReceiverReport{.sources = {source}});
    }
    EXPECT_EQ(scheduler->get_reputation().is_banned(node_id), is_valid);
    EXPECT_EQ(scheduler->get_reputation().is_demoted(node_id), is_valid);
  };
  const GrantReceipts receipts{{}, 0};
  send_reports([](auto) { return 0U; }, false);
  send_reports([&](auto id) { return receipts.issue_receipt(0h, id + 1, node_id); }, false);
  send_reports([&](auto id) { return receipts.issue_receipt(0h, id, node_id + 1); }, false);
  send_reports([&](auto id) { return receipts.issue_receipt(0h, id, node_id); }, true);
}

std::optional<std::uint64_t> find_live_node(TimePoint /*now*/, PeerIndex peer) { return peer; }

TEST(DisclosureLimiterTest, RestartsTheRetentionOfANodeAtEachTicket) {
  DisclosureLimiter limiter{{.max_nodes_per_account = 1}, find_live_node};
  for (auto time = 0h; time <= 10h; ++time) {
    EXPECT_TRUE(limiter.try_disclose_node(TimePoint{time}, 1, 10));
    EXPECT_FALSE(limiter.try_disclose_node(TimePoint{time + 59min}, 1, 11));
  }
  // This interval would overflow the stored age.
  EXPECT_TRUE(limiter.try_disclose_node(TimePoint{10h + 59min + 256min}, 1, 11));
}

TEST(DisclosureLimiterTest, CountsANodePerAccountUntilTheRetentionEnds) {
  DisclosureLimiter limiter{{.max_nodes_per_account = 1}, find_live_node};
  EXPECT_TRUE(limiter.try_disclose_node(TimePoint{0h}, 1, 10));
  EXPECT_TRUE(limiter.try_disclose_node(TimePoint{0h}, 2, 11));
  EXPECT_FALSE(limiter.try_disclose_node(TimePoint{2h}, 1, 11));
  EXPECT_TRUE(limiter.try_disclose_node(TimePoint{2h + 1s}, 1, 11));
}

TEST(DisclosureLimiterTest, ForgetsOnlyTheLeastRecentlyActiveAccountsAtTheMemoryLimit) {
  DisclosureLimiter limiter{{.max_nodes_per_account = 1, .max_memory_size = 10'000},
                            find_live_node};
  ASSERT_TRUE(limiter.try_disclose_node({}, 0, 10));
  for (std::uint64_t account_id = 1; account_id < 1000; ++account_id) {
    EXPECT_TRUE(limiter.try_disclose_node({}, account_id, 10));
    EXPECT_FALSE(limiter.try_disclose_node({}, 0, 11));
  }
  for (std::uint64_t account_id = 1; account_id <= 901; ++account_id) {
    EXPECT_TRUE(limiter.list_disclosed_nodes({}, account_id).empty());
  }
}

TEST(DisclosureLimiterTest, RestoredNodesCountAndStayFreeUntilTheirRecordExpires) {
  DisclosureLimiter limiter{{.max_nodes_per_account = 2}, find_live_node};
  limiter.restore_records(TimePoint{0h}, 100h, {{1, 101h, {10, 11}}});
  EXPECT_FALSE(limiter.try_disclose_node(TimePoint{0h}, 1, 12));
  EXPECT_TRUE(limiter.try_disclose_node(TimePoint{0h}, 1, 10));
  EXPECT_FALSE(limiter.try_disclose_node(TimePoint{59min}, 1, 12));
  EXPECT_TRUE(limiter.try_disclose_node(TimePoint{1h}, 1, 12));
}

TEST_F(DisclosureTest, LimitOutlastsARestart) {
  std::set<std::uint64_t> node_ids;
  for (int index = 0; index < 40; ++index) {
    if (index == 20) {
      ASSERT_LE(node_ids.size(), max_node_count);
      request_tickets("other");
      scheduler->handle_timeout(now);
      EXPECT_EQ(saved_records.size(), 1);
      start_scheduler();
      // The load of other viewers changes which nodes are assigned first.
      for (int count = 0; count < 10; ++count) request_tickets("other");
    }
    const std::vector<std::uint64_t> granted_ids = request_tickets("account");
    EXPECT_GE(granted_ids.size(), data_stripe_count);
    node_ids.insert(granted_ids.begin(), granted_ids.end());
  }
  EXPECT_LE(node_ids.size(), max_node_count);
}

}  // namespace
}  // namespace fogrelay::scheduler
