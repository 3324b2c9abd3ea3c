#include <fmt/format.h>
#include <gmock/gmock.h>

#include "apps/config/cluster_config.h"
#include "apps/player_host/player_config.h"

namespace fogrelay::config {
namespace {

using testing::HasSubstr;

ClusterInfo make_cluster(const char* edge = "127.0.0.1:7000") {
  return {.sites = {{4, *parse_address(edge), *parse_address("127.0.0.1:7001")}},
          .origin_public_key = {1},
          .server_public_key = {2}};
}

player_host::PlayerFile read_player(const std::string& head, const std::string& tail = "",
                                    const ClusterInfo& cluster = make_cluster()) {
  return player_host::read_player_config(config_file::ConfigTable::parse_text(
      head + format_cluster_info(cluster) + tail, "player.toml"));
}

std::string get_error(const std::string& head, const std::string& tail = "") {
  try {
    read_player(head, tail);
  } catch (const config_file::ConfigError& error) {
    return error.what();
  }
  return "no error";
}

TEST(ConfigTest, ClusterSurvivesFormattingAndReading) {
  ClusterInfo cluster = make_cluster("[2001:db8::1]:7000");
  cluster.settings.overflow_url = "https://cdn.example/\"\\";
  cluster.settings.playout_deadline = 2500ms;
  const player_host::PlayerFile file = read_player("token = 'a'\n", "", cluster);
  EXPECT_EQ(format_cluster_info(*file.config.cluster), format_cluster_info(cluster));
  EXPECT_EQ(file.config.cluster->settings.overflow_url, cluster.settings.overflow_url);
  EXPECT_EQ(file.config.location, Location{});
}

TEST(ConfigTest, ASiteHasHostNamesOrSeveralAddresses) {
  const auto make_site = [](const char* edge) {
    return fmt::format("[[sites]]\nid = 5\nscheduler = 'b.example:2'\nedge = {}\n", edge);
  };
  const std::string token = "token = 'a'\n";
  const player_host::PlayerFile file = read_player(token, make_site("['a.example:1', '[::1]:1']"));
  const ClusterInfo& cluster = *file.config.cluster;
  EXPECT_THAT(cluster.sites[1].edge_hosts, testing::ElementsAre("a.example:1", "[::1]:1"));
  EXPECT_EQ(read_player(token, "", cluster).config.cluster->sites, cluster.sites);
  EXPECT_EQ(format_address(file.bind_address), "[::]:0");
  for (const char* edge :
       {"[]", "[1]", "'a.example'", "'a.example:0'", "'127.0.0.1:7001'", "['[::]:1']"}) {
    EXPECT_THAT(get_error(token, make_site(edge)), HasSubstr("sites[1].edge")) << edge;
  }
}

TEST(ConfigTest, ASiteHasFurtherServersWithWeights) {
  const auto make_site = [](const char* line) {
    return fmt::format("[[sites]]\nid = 5\nedge = '[::1]:1'\nscheduler = '[::1]:2'\n{}\n", line);
  };
  const std::string token = "token = 'a'\n";
  const player_host::PlayerFile file = read_player(
      token + "site_id = 5\n", make_site("parent_id = 4\nedge_weight = 7\nscheduler_weight = 8"));
  const ClusterInfo& cluster = *file.config.cluster;
  EXPECT_EQ(cluster.sites[1].edge_weight, 7);
  EXPECT_EQ(cluster.sites[1].scheduler_weight, 8);
  EXPECT_EQ(file.config.location.site_id, 4);
  EXPECT_EQ(read_player(token, "", cluster).config.cluster->sites, cluster.sites);
  for (const char* line :
       {"parent_id = 5", "parent_id = 6", "edge_weight = 0", "scheduler_weight = 1.5"})
    EXPECT_THAT(get_error(token, make_site(line)), HasSubstr(fmt::format("sites[1].{}", line)));
}

TEST(ConfigTest, AcceptsByteOrderMarkCrlfAndAnyLetterCase) {
  const player_host::PlayerFile file =
      read_player("\xef\xbb\xbfToken = 'Ab'\r\nEDGE_ONLY = true\r\n", "Pool_Policy = 'Hashed'\r\n");
  EXPECT_EQ(file.config.token, "Ab");
  EXPECT_TRUE(file.config.is_edge_only);
  EXPECT_EQ(file.config.cluster->settings.pool_policy, PoolPolicy::hashed);
}

TEST(ConfigTest, BindsLoopbackUnlessASiteIsElsewhere) {
  const auto get_bind_address = [](const char* edge) {
    return format_address(read_player("token = 'a'\n", "", make_cluster(edge)).bind_address);
  };
  EXPECT_EQ(get_bind_address("127.0.0.1:7000"), "127.0.0.1:0");
  EXPECT_EQ(get_bind_address("192.0.2.1:7000"), "0.0.0.0:0");
  EXPECT_EQ(get_bind_address("[2001:db8::1]:7000"), "[::]:0");
}

TEST(ConfigTest, ErrorsNameTheFileLineKeyAndValue) {
  const std::string token = "token = 'a'\n";
  EXPECT_EQ(get_error(token + "domain_id = -1\n"),
            "player.toml:2: domain_id = -1 is invalid: expected an integer from 0 to 4294967295");
  EXPECT_EQ(get_error(token + "edge_olny = true\n"),
            "player.toml:2: unknown key edge_olny = true; did you mean edge_only?");
  EXPECT_EQ(get_error(""), "player.toml: the key token is missing: set token or token_file");
  EXPECT_THAT(get_error(token + "domain_id = 1.5\n"), HasSubstr("domain_id = 1.5 is invalid"));
  EXPECT_THAT(get_error(token + "site_id = 5\n"),
              HasSubstr("site_id = 5 is invalid: no [[sites]]"));
  EXPECT_THAT(get_error(token + "bind = \"a\\nb\"\n"), HasSubstr("bind = \"a\\x0ab\" is invalid"));
  EXPECT_THAT(get_error(token + "TOKEN = 'b'\n"), HasSubstr("token appears twice"));
  EXPECT_THAT(get_error(token + "edge_only = yes\n"), HasSubstr("player.toml:2:13: invalid TOML"));
  EXPECT_THAT(get_error(token, "edge_margin = nan\n"), HasSubstr("settings.edge_margin = nan"));
  EXPECT_THAT(get_error(token, "[[sites]]\nid = 4\n"), HasSubstr("sites[1].id = 4 is invalid"));
  EXPECT_THAT(get_error("token_file = 'absent'\n"), HasSubstr("cannot read absent"));
}

TEST(ConfigTest, ErrorsDoNotQuoteSecrets) {
  for (const std::string& head : {std::string{"token = 'a'\nviewer_token = 'private'\n"},
                                  std::string{"token = 'a'\ntokn = 'private'\n"},
                                  std::string{"token = 'a'\nbind = 'http://user:private@host/'\n"},
                                  std::string{"token = 'a'\nbind = 'http://host/?key=private'\n"},
                                  fmt::format("token = '{:x<4097}'\n", "private")}) {
    EXPECT_THAT(get_error(head), AllOf(HasSubstr("(not shown)"), Not(HasSubstr("private"))));
  }
}

TEST(ConfigTest, RefusesOversizedAndDeeplyNestedInput) {
  std::string dotted_key;
  for (int count = 0; count < 100'000; ++count) dotted_key += "a.";
  EXPECT_THAT(get_error(std::string(config_file::max_config_size, '#')),
              HasSubstr("exceeds 1048576 bytes"));
  EXPECT_THAT(get_error("a = " + std::string(100'000, '[')), HasSubstr("invalid TOML"));
  EXPECT_THAT(get_error(dotted_key + "a = 1\n"), HasSubstr("more than 16 parts"));
  EXPECT_THAT(get_error("[" + dotted_key + "a]\n"), HasSubstr("more than 16 parts"));
}

TEST(ConfigTest, ReportsInputThatTheParserLibraryDoesNotExpect) {
  for (const char* head : {"[=]\n", "\xc3\xa9 = 1\n", "token = caf\xc3\xa9\n"}) {
    EXPECT_THAT(get_error(head), HasSubstr("invalid TOML"));
  }
}

TEST(ConfigTest, FlagOverridesTheFileAndIsNamedInErrors) {
  config_file::ConfigTable table =
      config_file::ConfigTable::parse_text("Site_Id = 1\n", "edge.toml");
  table.override_number("site_id", 7);
  EXPECT_EQ(table.get_integer("site_id", 0, 9), 7);
  EXPECT_THAT(
      [&] { return table.get_integer("site_id", 0, 5); },
      testing::ThrowsMessage<config_file::ConfigError>(HasSubstr("command line: site_id = 7")));
}

}  // namespace
}  // namespace fogrelay::config
