// Weighted rendezvous hashing, and sites with several edges and schedulers.
#include <gmock/gmock.h>

#include <set>

#include "wire/home_sites.h"

namespace fogrelay::inline wire {
namespace {

constexpr std::uint64_t node_count = 20'000;

// Sites 0 to 5. The entries 10 and 11 are further servers of site 0.
ClusterInfo make_cluster() {
  ClusterInfo cluster;
  for (std::uint32_t id = 0; id < 6; ++id) cluster.sites.push_back({.id = id});
  cluster.sites.push_back({.id = 10, .parent_id = 0, .edge_weight = 300});
  cluster.sites.push_back({.id = 11, .parent_id = 0, .scheduler_weight = 200});
  return cluster;
}

std::map<std::uint32_t, double> measure_shares(SiteService service, std::uint32_t home_site_id,
                                               std::size_t rank) {
  const ClusterInfo cluster = make_cluster();
  std::map<std::uint32_t, double> shares;
  for (std::uint64_t node_id = 0; node_id < node_count; ++node_id)
    shares[rank_sites(cluster, service, node_id, home_site_id, 4).at(rank).id] += 1.0 / node_count;
  return shares;
}

TEST(SiteRankingTest, EdgesGetClientsInProportionToTheirWeights) {
  const auto shares = measure_shares(SiteService::edge, 0, 0);
  ASSERT_EQ(shares.size(), 8);
  for (const auto& [id, share] : shares) EXPECT_NEAR(share, id == 10 ? 0.3 : 0.1, 0.01) << id;
}

TEST(SiteRankingTest, SchedulersOfOneSiteShareItsHomesAndReplaceEachOther) {
  using testing::DoubleNear, testing::ElementsAre, testing::Key, testing::Pair;
  for (const std::uint32_t home_site_id : {0, 10}) {
    EXPECT_THAT(measure_shares(SiteService::scheduler, home_site_id, 0),
                ElementsAre(Pair(0, DoubleNear(0.25, 0.01)), Pair(10, DoubleNear(0.25, 0.01)),
                            Pair(11, DoubleNear(0.5, 0.01))));
  }
  EXPECT_THAT(measure_shares(SiteService::scheduler, 0, 1), ElementsAre(Key(0), Key(10), Key(11)));
  EXPECT_EQ(measure_shares(SiteService::scheduler, 0, 2).size(), 8);
  EXPECT_THAT(measure_shares(SiteService::scheduler, 3, 0), ElementsAre(Key(3)));
}

TEST(SiteRankingTest, HigherWeightMovesClientsOnlyToThatServer) {
  const ClusterInfo previous = make_cluster();
  ClusterInfo cluster = previous;
  cluster.sites[2].edge_weight = 250;
  for (std::uint64_t node_id = 0; node_id < node_count; ++node_id) {
    ASSERT_THAT(
        rank_sites(cluster, SiteService::edge, node_id, {}, 1).at(0).id,
        testing::AnyOf(2, rank_sites(previous, SiteService::edge, node_id, {}, 1).at(0).id));
  }
}

// The order of version 0.3.0, which decides the scheduler that stores a fog node's check-ins.
TEST(SiteRankingTest, ListWithoutWeightsIsRankedByTheHashesAlone) {
  ClusterInfo cluster;
  for (std::uint32_t id = 0; id < 300; ++id) cluster.sites.push_back({.id = id});
  for (std::uint64_t node_id = 0; node_id < 200; ++node_id) {
    const std::uint64_t salt = mix_bits(mix_bits(node_id) + 2);
    EXPECT_TRUE(std::ranges::is_sorted(
        rank_sites(cluster, SiteService::scheduler, node_id, {}, 300), {},
        [&](const Site& site) { return mix_bits(salt ^ mix_bits(site.id + 1)); }));
  }
}

TEST(SiteRankingTest, HomeSitesExcludeFurtherServers) {
  EXPECT_THAT(list_home_sites(make_cluster()).ids, testing::ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_EQ(find_home_site_id(make_cluster(), 11), 0);
}

}  // namespace
}  // namespace fogrelay::inline wire
