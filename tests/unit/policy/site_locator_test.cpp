#include "policy/site_locator.h"

#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <set>

#include "support/recording_network.h"
#include "transport/site_probe.h"

namespace fogrelay::inline policy {
namespace {

// The scheduler of site n has the IPv4 address n.
ClusterInfo make_cluster(std::uint32_t site_count) {
  ClusterInfo cluster;
  for (std::uint32_t id = 0; id < site_count; ++id) {
    cluster.sites.push_back({id, Address::from_ipv4(id, 1), Address::from_ipv4(id, 2)});
  }
  return cluster;
}

struct TestHome {
  explicit TestHome(const ClusterInfo& cluster, std::uint64_t node_id = 1, Location location = {},
                    AddressResolver resolve_address = {})
      : random(expand_test_seed(node_id)),
        sites(cluster, node_id, location, std::move(resolve_address)) {}

  // Returns the site of the first scheduler afterwards.
  std::uint32_t run_search(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 100us) {
      locator.handle_timeout(now);
      for (; !replies.empty() && replies.begin()->first <= now; replies.erase(replies.begin())) {
        locator.handle_datagram(now, replies.begin()->second);
      }
      for (const SentDatagram& datagram : network.take_datagrams()) answer_probe(datagram);
    }
    std::ignore = sites.update_sites(now, false, false);
    return sites.get_sites(SiteService::scheduler).front().id;
  }

  void answer_probe(const SentDatagram& datagram) {
    ++probe_count;
    probed_ids.insert(datagram.destination.get_ipv4());
    const std::optional<Duration> rtt = draw_rtt(datagram.destination.get_ipv4());
    if (!rtt) return;
    const SiteProbe probe = parse_site_probe(datagram.bytes, PacketType::site_probe).value();
    RecordingNetwork server;
    SiteProbe reply{probe.nonce + nonce_error, probe.index, listed_site_id};
    for (std::uint32_t site_id = 0; site_id < probe.distances.size(); ++site_id) {
      reply.distances.push_back(
          get_distance ? encode_distance(get_distance(datagram.destination.get_ipv4(), site_id))
                       : unknown_distance);
    }
    send_site_probe(server, {}, PacketType::site_probe_reply, reply);
    replies.emplace(now + *rtt, server.datagrams.at(0).bytes);
  }

  TimePoint now{10s};
  Random random;
  SiteSelector sites;
  RecordingNetwork network;
  SiteLocator locator{sites, network, random};
  std::multimap<TimePoint, Bytes> replies;
  // Returns nullopt for a lost probe.
  std::function<std::optional<Duration>(std::uint32_t site_id)> draw_rtt = [](auto) {
    return 30ms;
  };
  // Between two schedulers. Empty: they have not measured it yet.
  std::function<Duration(std::uint32_t site_id, std::uint32_t other_id)> get_distance;
  std::set<std::uint32_t> probed_ids;
  std::optional<std::uint32_t> listed_site_id;
  std::uint64_t nonce_error = 0;
  int probe_count = 0;
};

// Sites on a grid of 20 by 15, with 2 ms between neighbors.
Duration get_grid_distance(std::uint32_t site_id, std::uint32_t other_id) {
  const auto first = std::div(static_cast<int>(site_id), 20);
  const auto second = std::div(static_cast<int>(other_id), 20);
  return scale_duration(2ms, std::hypot(first.quot - second.quot, first.rem - second.rem));
}

// No metric: 5 to 30 ms for each pair, as in a scenario.
Duration get_random_distance(std::uint32_t site_id, std::uint32_t other_id) {
  if (site_id == other_id) return 0ms;
  const auto [low, high] = std::minmax(site_id, other_id);
  return 5ms + static_cast<int>(mix_bits(low * 1000 + high) % 25'000) * 1us;
}

class SiteLocatorTest : public testing::Test {
 protected:
  const ClusterInfo cluster = make_cluster(300);
};

TEST_F(SiteLocatorTest, LearnsAListedSiteInOneRoundTrip) {
  TestHome home{cluster};
  home.listed_site_id = 77;
  EXPECT_EQ(home.run_search(31ms), 77);
  home.run_search(5s);
  EXPECT_EQ(home.probe_count, 2);
}

TEST_F(SiteLocatorTest, FindsTheNearestOfThreeHundredSitesDespiteJitterAndDeadSchedulers) {
  for (const auto get_distance : {get_grid_distance, get_random_distance}) {
    int near_count = 0;
    for (std::uint32_t nearest_id = 1; nearest_id < 300; nearest_id += 10) {
      TestHome home{cluster, nearest_id};
      home.get_distance = get_distance;
      home.draw_rtt = [&](std::uint32_t site_id) -> std::optional<Duration> {
        if (site_id % 10 == 0) return std::nullopt;
        return 20ms + get_distance(site_id, nearest_id) +
               scale_duration(10ms, home.random.generate_fraction());
      };
      const std::uint32_t site_id = home.run_search(1500ms);
      near_count += get_distance(site_id, nearest_id) < 3ms ? 1 : 0;
      EXPECT_LT(get_distance(site_id, nearest_id), 7ms) << site_id;
      EXPECT_LE(home.probed_ids.size(), SiteLocator::max_candidate_count);
      EXPECT_LT(home.probe_count, 150);
    }
    EXPECT_GE(near_count, 27);  // That is the exact site, or on the grid one of its neighbors.
  }
}

TEST_F(SiteLocatorTest, FindsTheNearestSiteOverASatellitePath) {
  for (const std::uint32_t site_count : {2, 20, 300}) {
    const ClusterInfo other_cluster = make_cluster(site_count);
    TestHome home{other_cluster};
    home.get_distance = get_random_distance;
    home.draw_rtt = [](std::uint32_t site_id) { return 600ms + get_random_distance(site_id, 1); };
    EXPECT_EQ(home.run_search(15s), 1) << site_count;
    EXPECT_EQ(home.locator.get_next_timeout(), infinite_future);
  }
}

TEST_F(SiteLocatorTest, RepeatsTheSearchIfTheSchedulersHaveJustStarted) {
  TestHome home{cluster};
  home.draw_rtt = [](std::uint32_t site_id) { return 20ms + get_random_distance(site_id, 77); };
  ASSERT_NE(home.run_search(2s), 77);
  home.get_distance = get_random_distance;
  EXPECT_EQ(home.run_search(5s), 77);
  EXPECT_LE(home.probed_ids.size(), 20);
}

TEST_F(SiteLocatorTest, ComparesSitesOnlyOnceTheirHostNamesAreResolved) {
  ClusterInfo named_cluster = cluster;
  for (Site& site : named_cluster.sites)
    site = {.id = site.id, .scheduler_hosts = {std::to_string(site.id)}};
  std::map<std::string, TimePoint> query_times;
  TimePoint now{10s};
  TestHome home{named_cluster, 1, {}, [&](const std::string& host) {
                  const bool is_resolved =
                      now - query_times.try_emplace(host, now).first->second >= 50ms;
                  return std::vector(is_resolved ? 1 : 0, Address::from_ipv4(std::stoi(host), 2));
                }};
  home.get_distance = get_random_distance;
  home.draw_rtt = [](std::uint32_t site_id) { return 20ms + get_random_distance(site_id, 77); };
  for (; now < TimePoint{15s}; now = home.now) home.run_search(10ms);
  EXPECT_EQ(home.sites.get_home_site_id(), 77);
  EXPECT_LE(query_times.size(), SiteLocator::max_candidate_count);
}

TEST_F(SiteLocatorTest, ResolvesOnlyItsOwnSchedulersIfTheListHasAddressesBesideTheNames) {
  ClusterInfo named_cluster = cluster;
  for (Site& site : named_cluster.sites) site.scheduler_hosts = {std::to_string(site.id)};
  std::set<std::string> names;
  TestHome home{named_cluster, 1, {}, [&](const std::string& host) {
                  return std::vector{Address::from_ipv4(std::stoi(*names.insert(host).first), 2)};
                }};
  const std::size_t initial_count = names.size();
  home.get_distance = get_random_distance;
  home.draw_rtt = [](std::uint32_t site_id) { return 20ms + get_random_distance(site_id, 77); };
  EXPECT_EQ(home.run_search(2s), 77);
  EXPECT_LE(names.size(), initial_count + 2);  // The two schedulers that the site's homes share.
}

TEST_F(SiteLocatorTest, BacksOffWhileNoSchedulerAnswersAndFindsTheSiteAfterwards) {
  TestHome home{cluster};
  home.draw_rtt = [](auto) { return std::nullopt; };
  home.run_search(500ms);
  EXPECT_FALSE(home.locator.try_select_site(home.now, 1s));
  home.run_search(30s);
  EXPECT_TRUE(home.locator.try_select_site(home.now, 1s));
  EXPECT_LT(home.probe_count, 40);
  home.draw_rtt = [](auto) { return 30ms; };
  home.listed_site_id = 77;
  EXPECT_EQ(home.run_search(5s), 77);
}

TEST_F(SiteLocatorTest, IgnoresAReplyWithAnotherNonce) {
  TestHome home{cluster};
  home.listed_site_id = 77;
  home.nonce_error = 1;
  home.run_search(1s);
  EXPECT_EQ(home.sites.get_home_site_id(), std::nullopt);
}

TEST_F(SiteLocatorTest, UsesAConfiguredSiteWithoutProbesUntilAPrefixTableOverridesIt) {
  TestHome home{cluster, 1, {.site_id = 5}};
  EXPECT_EQ(home.run_search(1s), 5);
  EXPECT_EQ(home.probe_count, 0);
  home.sites.confirm_home_site(home.now, 6);
  EXPECT_EQ(home.run_search(1s), 6);
  home.sites.confirm_home_site(home.now, 7);  // A scheduler with another table.
  EXPECT_EQ(home.run_search(5s), 6);
  home.sites.confirm_home_site(home.now, 7);
  EXPECT_EQ(home.run_search(1ms), 7);
}

TEST_F(SiteLocatorTest, HomesOfOneSiteShareTwoSchedulersAndSpreadOverAllEdges) {
  for (const std::uint32_t site_id : {77, 1000}) {  // The second is not in the site list.
    std::array<std::set<std::uint32_t>, 3> scheduler_ids;
    std::set<std::uint32_t> edge_ids;
    for (std::uint64_t node_id = 0; node_id < 3000; ++node_id) {
      const auto sites = rank_sites(cluster, SiteService::scheduler, node_id, site_id, 3);
      for (std::size_t rank = 0; rank < 3; ++rank) scheduler_ids.at(rank).insert(sites.at(rank).id);
      edge_ids.insert(rank_sites(cluster, SiteService::edge, node_id, site_id, 1).at(0).id);
    }
    EXPECT_EQ(scheduler_ids[0].size(), 1);
    EXPECT_EQ(scheduler_ids[1].size(), 1);
    EXPECT_GT(scheduler_ids[2].size(), 290);
    EXPECT_GT(edge_ids.size(), 290);
  }
}

}  // namespace
}  // namespace fogrelay::inline policy
