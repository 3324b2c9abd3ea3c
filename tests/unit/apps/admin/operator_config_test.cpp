#include "apps/admin/operator_config.h"

#include <gmock/gmock.h>

namespace fogrelay::admin {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

OperatorConfig parse_config(std::string_view text) {
  return read_operator_config(config_file::ConfigTable::parse_text(text, "operator.toml"));
}

constexpr std::string_view site_text =
    "[[sites]]\nid = 7\nedge_admin = '127.0.0.1:2'\nscheduler_admin = '[::1]:3'\n";

TEST(OperatorConfigTest, ListsOriginsThenSitesAndNeedsNoSecret) {
  const auto config = parse_config("origin_admins = ['127.0.0.1:1']\n" + std::string{site_text});
  ASSERT_EQ(config.endpoints.size(), 3);
  EXPECT_EQ(format_endpoint(config.endpoints[0]), "origin 0 (127.0.0.1:1)");
  EXPECT_EQ(format_endpoint(config.endpoints[1]), "edge 7 (127.0.0.1:2)");
  EXPECT_EQ(format_endpoint(config.endpoints[2]), "scheduler 7 ([::1]:3)");
  EXPECT_THROW(config.read_control_secret(), config_file::ConfigError);
}

TEST(OperatorConfigTest, ResolvesHostNames) {
  const auto config = parse_config("origin_admins = ['localhost:1']\n");
  EXPECT_EQ(format_endpoint(config.endpoints.at(0)), "origin 0 (127.0.0.1:1)");
  EXPECT_THAT([] { parse_config("origin_admins = ['localhost']\n"); },
              ThrowsMessage<config_file::ConfigError>(HasSubstr("expected a host and a port")));
}

TEST(OperatorConfigTest, RejectsAmbiguousOrEmptyFiles) {
  const std::string site{site_text};
  EXPECT_THAT([&] { parse_config(site + site); },
              ThrowsMessage<config_file::ConfigError>(HasSubstr("same id")));
  EXPECT_THAT([&] { parse_config(site + "edge = 1\n"); },
              ThrowsMessage<config_file::ConfigError>(HasSubstr("edge")));
  EXPECT_THAT([] { parse_config(""); },
              ThrowsMessage<config_file::ConfigError>(HasSubstr("no server")));
}

}  // namespace
}  // namespace fogrelay::admin
