#include "transport/site_list.h"

#include <gmock/gmock.h>

#include <set>

#include "policy/site_selector.h"
#include "wire/coding/chunk.h"

namespace fogrelay::inline transport {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

ClusterInfo make_cluster(std::uint32_t site_count, std::uint32_t version) {
  ClusterInfo cluster{.origin_public_key = derive_origin_public_key(expand_test_seed(1)),
                      .site_list_version = version};
  for (std::uint32_t id = 0; id < site_count; ++id) {
    cluster.sites.push_back(
        {id, Address::from_ipv4(0x0a000000 + id, 7001), Address::from_ipv4(0x0a000000 + id, 7002)});
  }
  return cluster;
}

Bytes make_signed_list(std::uint32_t site_count, std::uint32_t version, std::uint64_t seed = 1) {
  return sign_site_list(make_cluster(site_count, version),
                        derive_signing_key(expand_test_seed(seed)));
}

class SiteListTest : public ::testing::Test {
 protected:
  std::optional<SiteListPage> request_page(SiteListServer& source) {
    now += 1s;
    return source.make_page(now, client.get_progress().value_or(SiteListProgress{}));
  }
  // Returns the number of pages.
  int transfer_list(SiteListServer& source) {
    int page_count = 0;
    while (const auto page = request_page(source)) {
      EXPECT_LE(encode_control_message(*page).size(), max_message_size);
      client.handle_page(now, *page);
      if (++page_count == 100) break;
    }
    return page_count;
  }

  const ClusterInfo configured = make_cluster(2, 0);
  SiteListServer server{configured, Bitrate::from_mbps(100)};
  SiteListClient client{configured};
  TimePoint now;
};

TEST_F(SiteListTest, SendsNothingUntilAListIsSet) {
  EXPECT_FALSE(client.get_progress());
  EXPECT_EQ(transfer_list(server), 0);
}

TEST_F(SiteListTest, TransfersThreeHundredSitesInSixPages) {
  server.set_signed_list(make_signed_list(300, 1));
  EXPECT_EQ(transfer_list(server), 6);
  const auto update = client.take_update();
  ASSERT_TRUE(update);
  EXPECT_EQ(update->sites, make_cluster(300, 1).sites);
  EXPECT_FALSE(client.take_update());
}

TEST_F(SiteListTest, TransfersTheDocumentedNumberOfSitesWithLongHostNames) {
  ClusterInfo cluster = make_cluster(1400, 1);
  for (Site& site : cluster.sites) {
    const std::string host = std::string(55, 'a') + std::to_string(site.id);
    site = {.id = site.id, .edge_hosts = {host + ":7001"}, .scheduler_hosts = {host + ":7002"}};
  }
  server.set_signed_list(sign_site_list(cluster, derive_signing_key(expand_test_seed(1))));
  while (transfer_list(server) > 0) continue;
  const auto update = client.take_update();
  ASSERT_TRUE(update);
  EXPECT_EQ(update->sites, cluster.sites);
}

TEST_F(SiteListTest, ToleratesLostAndRepeatedPagesFromEdgesWithDifferentVersions) {
  SiteListServer outdated_server{configured, Bitrate::from_mbps(100)};
  outdated_server.set_signed_list(make_signed_list(200, 1));
  server.set_signed_list(make_signed_list(300, 2));
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    Random random{expand_test_seed(seed)};
    SiteListClient home{configured};
    std::vector<SiteListPage> pages;
    std::unique_ptr<ClusterInfo> latest;
    for (int step = 0; step < 300; ++step) {
      now += 300ms;
      SiteListServer& source = random.generate_fraction() < 0.5 ? server : outdated_server;
      if (auto page = source.make_page(now, home.get_progress().value_or(SiteListProgress{}))) {
        pages.push_back(*page);
      }
      const bool is_repeated = random.generate_fraction() < 0.3;
      home.handle_page(
          now, is_repeated ? pages[random.generate_integer() % pages.size()] : pages.back());
      if (auto update = home.take_update()) latest = std::move(update);
    }
    ASSERT_TRUE(latest) << "seed " << seed;
    EXPECT_EQ(latest->sites.size(), 300) << "seed " << seed;
  }
}

TEST_F(SiteListTest, ClientIgnoresAlteredAndOlderListsAndThenAcceptsAValidOne) {
  Bytes altered = make_signed_list(3, 9);
  altered.back() ^= 1;
  client.handle_page(now, {.version = 9, .is_last = true, .bytes = altered});
  client.handle_page(now, {.version = 99, .bytes = {1, 2, 3}});  // Never completed.
  EXPECT_FALSE(client.take_update());

  server.set_signed_list(make_signed_list(4, 2));
  transfer_list(server);
  EXPECT_TRUE(client.take_update());
  client.handle_page(now, {.version = 3, .is_last = true, .bytes = make_signed_list(3, 1)});
  EXPECT_FALSE(client.take_update());
}

TEST_F(SiteListTest, ServerRejectsForeignOlderAndConflictingLists) {
  EXPECT_TRUE(server.set_signed_list(make_signed_list(3, 2)));
  EXPECT_FALSE(server.set_signed_list(make_signed_list(3, 2)));
  const auto expect_error = [&](const Bytes& list, const std::string& text) {
    EXPECT_THAT([&] { server.set_signed_list(list); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(text)));
  };
  expect_error(make_signed_list(4, 3, 2), "not signed");
  expect_error(make_signed_list(4, 1), "above 2");
  expect_error(make_signed_list(4, 2), "above 2");
  EXPECT_EQ(server.get_cluster().sites.size(), 3);
  EXPECT_THROW(make_signed_list(16'000, 3), std::invalid_argument);
}

TEST_F(SiteListTest, PagesTakeHalfAPercentOfTheEgressHoweverManyHomesAsk) {
  server.set_signed_list(make_signed_list(300, 1));
  double byte_count = 0;
  for (; now < TimePoint{10s}; now += 100us) {
    if (const auto page = server.make_page(now, {})) {
      byte_count += static_cast<double>(page->bytes.size());
    }
  }
  EXPECT_NEAR(byte_count / 10 / Bitrate::from_mbps(100).get_bytes_per_second(), 0.005, 0.0002);
}

TEST(SiteSelectorTest, DrawsOtherSitesOnlyForTheSilentServiceAndKeepsTheFirstSite) {
  const ClusterInfo cluster = make_cluster(100, 0);
  SiteSelector selector{cluster, 7, {}};
  const std::vector<Site> initial_sites = selector.get_sites(SiteService::edge);
  EXPECT_FALSE(selector.update_sites({}, false, false).edge_sites);

  const SiteSelector::Update update = selector.update_sites({}, true, false);
  EXPECT_FALSE(update.scheduler_sites);
  const std::vector<Site> sites = update.edge_sites.value_or(initial_sites);
  EXPECT_NE(sites, initial_sites);
  EXPECT_EQ(sites.front(), initial_sites.front());
  EXPECT_NE(selector.update_sites({}, true, false).edge_sites, sites);
}

TEST(SiteSelectorTest, TakesANewAddressWithin200MillisecondsWhileServersFail) {
  const ClusterInfo cluster{
      .sites = {{.edge_hosts = {"site.example.com:1"}, .scheduler_hosts = {"site.example.com:2"}}}};
  Address address = Address::from_ipv4(1, 1);
  SiteSelector selector{cluster, 7, {}, [&](const std::string&) { return std::vector{address}; }};
  EXPECT_FALSE(selector.update_sites(TimePoint{0s}, true, true).edge_sites);
  EXPECT_FALSE(selector.update_sites(TimePoint{1s}, false, false).edge_sites);
  address = Address::from_ipv4(2, 1);
  const auto sites = selector.update_sites(TimePoint{1200ms}, false, false).edge_sites;
  ASSERT_TRUE(sites);
  EXPECT_EQ(sites->front().edge, address);
}

TEST(SiteSelectorTest, TriesEverySiteBeforeRepeatingOneAndKeepsThePinnedSite) {
  const ClusterInfo cluster = make_cluster(16, 0);
  SiteSelector selector{cluster, 7, {}};
  const Site pinned_site = selector.get_sites(SiteService::edge).back();
  selector.pin_edge_site(pinned_site);
  std::set<std::uint32_t> site_ids;
  for (int round = 0; round < 5; ++round) {
    const auto sites = selector.update_sites({}, true, false).edge_sites.value_or(cluster.sites);
    ASSERT_EQ(sites.size(), max_site_link_count);
    EXPECT_EQ(sites.front(), pinned_site);
    for (const Site& site : sites) site_ids.insert(site.id);
  }
  EXPECT_EQ(site_ids.size(), 16);
}

TEST(SiteSelectorTest, ReplacesTheSitesOfBothServicesOncePerSiteList) {
  const ClusterInfo cluster = make_cluster(2, 1);
  SiteSelector selector{cluster, 7, {}};
  EXPECT_FALSE(selector.update_sites({}, true, true).edge_sites);  // No other site exists.
  selector.get_site_list().handle_page(
      {}, {.version = 2, .is_last = true, .bytes = make_signed_list(3, 2)});
  const SiteSelector::Update update = selector.update_sites({}, false, false);
  EXPECT_THAT(update.edge_sites, testing::Optional(testing::SizeIs(3)));
  EXPECT_THAT(update.scheduler_sites, testing::Optional(testing::SizeIs(3)));
  EXPECT_FALSE(selector.update_sites({}, false, false).edge_sites);
}

TEST(SiteSelectorTest, FollowsDnsAndTriesEachAddressFamilyButKeepsAnIpv4Scheduler) {
  const Address ipv4 = *parse_address("192.0.2.1:1");
  const Address ipv6 = *parse_address("[::1]:1");
  const ClusterInfo cluster{.sites = {{.edge_hosts = {"a:1"}, .scheduler_hosts = {"b:1"}}}};
  std::vector<Address> answer;
  SiteSelector selector{cluster, 7, {}, [&](const std::string&) { return answer; }};
  const auto get_addresses = [&](SiteService service) {
    std::vector<Address> addresses;
    for (const Site& site : selector.get_sites(service)) {
      addresses.push_back(service == SiteService::edge ? site.edge : site.scheduler);
    }
    return addresses;
  };
  EXPECT_FALSE(selector.update_sites(TimePoint{1s}, true, true).edge_sites);
  answer = {ipv6, ipv4};
  EXPECT_TRUE(selector.update_sites(TimePoint{2s}, true, true).edge_sites);
  EXPECT_EQ(get_addresses(SiteService::edge), std::vector{ipv4});
  EXPECT_EQ(get_addresses(SiteService::scheduler), std::vector{ipv4});
  answer = {ipv4, ipv6};
  EXPECT_FALSE(selector.update_sites(TimePoint{5s}, false, false).edge_sites);

  EXPECT_TRUE(selector.update_sites(TimePoint{6s}, true, true).edge_sites);
  EXPECT_EQ(get_addresses(SiteService::edge), std::vector{ipv6});
  EXPECT_EQ(get_addresses(SiteService::scheduler), (std::vector{ipv4, ipv6}));
  EXPECT_TRUE(selector.find_edge_site(ipv4));
}

TEST(SignedSiteListTest, CarriesHostNamesAndKeepsTheEncodingOfAddresses) {
  ClusterInfo cluster = make_cluster(1, 3);
  const auto key = derive_signing_key(expand_test_seed(1));
  const Bytes plain_list = sign_site_list(cluster, key);
  EXPECT_EQ(Bytes(plain_list.begin() + 64, plain_list.end()),
            (Bytes{10, 20, 8, 3, 18, 16, 18, 6, 10, 0, 0, 0, 27, 89, 26, 6, 10, 0, 0, 0, 27, 90}));
  cluster.sites.push_back(
      {.id = 1, .edge_hosts = {"a.example:1"}, .scheduler_hosts = {"a.example:2"}});
  EXPECT_EQ(open_site_list(cluster, sign_site_list(cluster, key)).value_or(ClusterInfo{}).sites,
            cluster.sites);
}

}  // namespace
}  // namespace fogrelay::inline transport
