#include "apps/fog_service/identity_store.h"

#include <gmock/gmock.h>

#include <regex>

#include "apps/config/cluster_config.h"
#include "drivers/posix/text_file.h"
#include "transport/site_list.h"
#include "wire/coding/chunk.h"

namespace fogrelay::fog_service {
namespace {

class IdentityStoreTest : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directory(directory); }
  void TearDown() override { std::filesystem::remove_all(directory); }

  static ClusterInfo make_cluster(std::uint8_t key_byte) {
    return {.sites = {{.edge = *parse_address("192.0.2.1:7001"),
                       .scheduler = *parse_address("192.0.2.1:7002")}},
            .origin_public_key = derive_origin_public_key({key_byte}),
            .server_public_key = {key_byte}};
  }
  IdentityStore open_store(const std::string& token = "1.first", std::uint8_t key_byte = 1) {
    return {directory, {token, std::make_shared<ClusterInfo>(make_cluster(key_byte))}};
  }
  void convert_to_released_format() {
    const std::filesystem::path path = directory / "updated_identity.toml";
    posix::write_text_file(
        path,
        std::regex_replace(posix::read_text_file(path, 4096), std::regex{"base_token.*\n"}, ""),
        posix::FileAccess::owner_only);
  }

  const std::filesystem::path directory =
      testing::TempDir() + "identity-" + std::to_string(getpid());
};

TEST_F(IdentityStoreTest, RenewedTokenOutlastsANewClusterFileButNotANewToken) {
  open_store().store_update(make_cluster(2), "1.renewed");
  const BoxIdentity identity = open_store("1.first", 3).read_identity();
  EXPECT_EQ(identity.token, "1.renewed");
  EXPECT_EQ(identity.cluster->server_public_key, Key256{3});
  EXPECT_EQ(open_store("1.issued").read_identity().token, "1.issued");
}

TEST_F(IdentityStoreTest, MigratesTheUpdateOfAnEarlierRelease) {
  open_store().store_update(make_cluster(2), "1.renewed");
  convert_to_released_format();
  EXPECT_EQ(open_store().read_identity().cluster->server_public_key, Key256{2});
  EXPECT_EQ(open_store("1.first", 3).read_identity().token, "1.renewed");
}

TEST_F(IdentityStoreTest, TokenThatAnEarlierReleaseRenewedOutlastsANewClusterFile) {
  const auto read_token = [&](const std::string& base_token, std::uint8_t key_byte) {
    open_store().store_update(make_cluster(2), issue_fog_token({2}, 1));
    convert_to_released_format();
    return open_store(base_token, key_byte).read_identity().token;
  };
  EXPECT_EQ(read_token(issue_fog_token({1}, 1), 2), issue_fog_token({2}, 1));
  EXPECT_EQ(read_token(issue_fog_token({2}, 7), 2), issue_fog_token({2}, 7));
  EXPECT_EQ(read_token(issue_fog_token({3}, 1), 3), issue_fog_token({3}, 1));
}

TEST_F(IdentityStoreTest, EarlierReleaseReadsTheKeysThatBelongToAnUnrenewedToken) {
  open_store().store_update(make_cluster(2), "1.first");
  EXPECT_EQ(open_store().read_identity().cluster->server_public_key, Key256{2});
  const ClusterInfo top_level = config::read_fetched_cluster_info(
      config_file::ConfigTable::read_file(directory / "updated_identity.toml"));
  EXPECT_EQ(top_level.server_public_key, Key256{1});
  EXPECT_EQ(top_level.origin_public_key, make_cluster(1).origin_public_key);
}

TEST_F(IdentityStoreTest, RepeatsAFailedWrite) {
  std::filesystem::remove(directory);
  {
    IdentityStore store = open_store();
    store.store_update(make_cluster(2), "1.renewed");
    std::this_thread::sleep_for(100ms);
    std::filesystem::create_directory(directory);
  }
  EXPECT_EQ(open_store().read_identity().token, "1.renewed");
}

TEST_F(IdentityStoreTest, ABaseFromTheEnrolmentServiceReplacesTheUpdate) {
  open_store().store_update(make_cluster(2), "1.renewed");
  ASSERT_EQ(open_store().read_identity().token, "1.renewed");
  open_store().set_base({"1.first", std::make_shared<ClusterInfo>(make_cluster(1))});
  EXPECT_EQ(open_store().read_identity().token, "1.first");
}

TEST_F(IdentityStoreTest, KeepsTheKeyThatSignedTheSiteListBeforeARotation) {
  ClusterInfo cluster = make_cluster(2);
  cluster.earlier_origin_keys = {make_cluster(1).origin_public_key};
  open_store().store_update(cluster, "1.renewed");
  cluster.site_list_version = 1;
  const Bytes signed_list = sign_site_list(cluster, derive_signing_key({1}));
  const BoxIdentity identity = open_store().read_identity();
  ASSERT_EQ(identity.cluster->origin_public_key, cluster.origin_public_key);
  EXPECT_TRUE(open_site_list(*identity.cluster, signed_list, {}));
}

}  // namespace
}  // namespace fogrelay::fog_service
