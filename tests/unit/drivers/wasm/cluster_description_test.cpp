#include "drivers/wasm/cluster_description.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace fogrelay::wasm {
namespace {

const Address named_edge = Address::from_ipv4(9, 7000);

ClusterDescription create_description() {
  ClusterDescription description{.addresses = {{"edge.example.com:7000", {named_edge}}}};
  ClusterInfo& cluster = description.cluster;
  cluster.settings.playout_deadline = 2500ms;
  cluster.origin_public_key.fill(1);
  cluster.server_public_key.fill(2);
  cluster.site_list_version = 3;
  cluster.sites = {
      {.id = 4, .edge = *parse_address("[2001:db8::1]:1"), .scheduler = Address::from_ipv4(1, 2)},
      {.id = 5,
       .scheduler = Address::from_ipv4(1, 3),
       .edge_hosts = {"edge.example.com:7000"},
       .parent_id = 4,
       .edge_weight = 7}};
  return description;
}

ClusterDescription parse_with_patch(std::string_view patch) {
  auto document = nlohmann::json::parse(format_cluster_description(create_description()));
  document.merge_patch(nlohmann::json::parse(patch));
  return parse_cluster_description(document.dump());
}

TEST(ClusterDescriptionTest, PreservesTheClusterAndIgnoresMembersOfALaterVersion) {
  const ClusterInfo expected = create_description().cluster;
  const ClusterInfo cluster = parse_with_patch(R"({"new": 1, "settings": {"new": "1"}})").cluster;
  EXPECT_EQ(cluster.sites, expected.sites);
  EXPECT_EQ(cluster.origin_public_key, expected.origin_public_key);
  EXPECT_EQ(cluster.server_public_key, expected.server_public_key);
  EXPECT_EQ(cluster.site_list_version, 3);
  EXPECT_EQ(cluster.settings.playout_deadline, 2500ms);
}

TEST(ClusterDescriptionTest, OmitsTheOverflowUrl) {
  ClusterDescription description = create_description();
  description.cluster.settings.overflow_url = "https://cdn.example/private.m3u8";
  EXPECT_THAT(format_cluster_description(description), testing::Not(testing::HasSubstr("cdn.")));
}

TEST(ClusterDescriptionTest, ResolvesAHostNameAndFindsItAgainForAWebSocket) {
  const ClusterDescription description = parse_with_patch("{}");
  EXPECT_THAT(description.find_addresses("edge.example.com:7000"),
              testing::ElementsAre(named_edge));
  EXPECT_EQ(
      description.find_host_port({named_edge.ip, 7000, Transport::tcp}, description.cluster.sites),
      "edge.example.com:7000");
  EXPECT_EQ(
      description.find_host_port(description.cluster.sites[0].edge, description.cluster.sites),
      "[2001:db8::1]:1");
}

TEST(ClusterDescriptionTest, NamesAnEdgeOnTheWebPort) {
  ClusterDescription description = create_description();
  description.cluster.settings.edge_web_port = 443;
  EXPECT_EQ(
      description.find_host_port({named_edge.ip, 443, Transport::tcp}, description.cluster.sites),
      "edge.example.com:443");
}

TEST(ClusterDescriptionTest, NamesARenamedEdgeAsTheCurrentSiteListDoes) {
  ClusterDescription description = create_description();
  description.addresses["site.example.com:7000"] = {named_edge};
  std::vector<Site> sites = description.cluster.sites;
  sites[1].edge_hosts = {"site.example.com:7000"};
  EXPECT_EQ(description.find_host_port(named_edge, sites), "site.example.com:7000");
  sites[1] = {.id = 5, .edge = named_edge};
  EXPECT_EQ(description.find_host_port(named_edge, sites), format_address(named_edge));
}

TEST(ClusterDescriptionTest, NamesTheCauseOfAnError) {
  for (const auto& [patch, cause] : std::map<std::string, std::string>{
           {R"({"origin_public_key": "12"})", "origin_public_key is not a key"},
           {R"({"server_public_key": null})", "'server_public_key' not found"},
           {R"({"sites": []})", "sites is empty"},
           {R"({"sites": [{"id": 1, "edge": ["edge"]}]})", "edge is not HOST:PORT"},
           {R"({"addresses": {"a:1": ["b:1"]}})", "b:1 is not IP:PORT"},
           {R"({"settings": {"playout_deadline_ms": "1"}})", "playout_deadline_ms = \"1\""}}) {
    EXPECT_THAT(std::bind_front(parse_with_patch, patch),
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(cause)));
  }
}

TEST(ClusterDescriptionTest, ReturnsAnErrorInsteadOfThrowingForAnyValueOfAnyMember) {
  using Json = nlohmann::json;
  const Json original = Json::parse(format_cluster_description(create_description()));
  EXPECT_TRUE(parse_site_description(original.dump()));
  for (const char* path :
       {"", "/origin_public_key", "/site_list_version", "/sites", "/sites/0", "/sites/0/id",
        "/sites/0/edge", "/sites/0/edge/0", "/addresses", "/addresses/edge.example.com:7000"}) {
    for (const Json& value : {Json(), Json(-1.5), Json("text"), Json::array({1})}) {
      Json document = original;
      document[Json::json_pointer(path)] = value;
      EXPECT_FALSE(parse_site_description(document.dump())) << path << " = " << value;
    }
  }
  EXPECT_THAT(parse_site_description("<html>").error(), testing::EndsWith("it is not JSON"));
  const std::string nested_arrays = std::string(100'000, '[') + std::string(100'000, ']');
  EXPECT_FALSE(parse_site_description(R"({"sites": )" + nested_arrays + "}"));
}

}  // namespace
}  // namespace fogrelay::wasm
