#include "base/name_cache.h"

#include <gmock/gmock.h>

namespace fogrelay {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const Address site = Address::from_ipv4(0xc6336401, 7000);
const Address other_site = Address::from_ipv4(0xc6336402, 7000);
const Address portal = Address::from_ipv4(0xc0a80101, 7000);

// The device has only IPv4.
class NameCacheTest : public testing::Test {
 protected:
  std::vector<Address> find_addresses(Duration time, bool are_servers_silent = false) {
    return cache_.find_addresses(TimePoint{time}, "site.example:7000", are_servers_silent);
  }
  void finish_lookup(std::size_t index, std::vector<Address> addresses) {
    results_.at(index).set_value({.addresses = std::move(addresses)});
  }

  std::vector<AddressFamily> families_;
  std::vector<std::promise<NameLookup>> results_;
  NameCache cache_{[this](const NameQuery& query) {
                     families_.push_back(query.family);
                     return results_.emplace_back().get_future();
                   },
                   std::mem_fn(&Address::is_ipv4)};
};

TEST_F(NameCacheTest, AsksForEachRoutedFamilyWhileTheCombinedLookupIsSlow) {
  EXPECT_THAT(find_addresses(0s), IsEmpty());
  EXPECT_THAT(find_addresses(299ms), IsEmpty());
  EXPECT_THAT(families_, ElementsAre(AddressFamily::any));
  EXPECT_THAT(find_addresses(300ms), IsEmpty());
  EXPECT_THAT(find_addresses(10s), IsEmpty());
  EXPECT_THAT(families_, ElementsAre(AddressFamily::any, AddressFamily::ipv4));
  finish_lookup(1, {site});
  EXPECT_THAT(find_addresses(11s), ElementsAre(site));
}

TEST_F(NameCacheTest, RepeatsALookupEarlyOnlyWhileServersAreSilent) {
  EXPECT_THAT(find_addresses(0s), IsEmpty());
  finish_lookup(0, {portal});
  EXPECT_THAT(find_addresses(1s), ElementsAre(portal));
  EXPECT_THAT(find_addresses(4s), ElementsAre(portal));
  EXPECT_EQ(families_.size(), 1);
  EXPECT_THAT(find_addresses(4s, true), ElementsAre(portal));
  finish_lookup(1, {site});
  EXPECT_THAT(find_addresses(5s, true), ElementsAre(site));
}

TEST_F(NameCacheTest, ReplacesAWrongAnswerWhileTheCombinedLookupIsSlow) {
  cache_.set_addresses("site.example:7000", {other_site});
  EXPECT_THAT(find_addresses(0s, true), ElementsAre(other_site));
  EXPECT_THAT(find_addresses(1s, true), ElementsAre(other_site));
  finish_lookup(1, {portal});
  EXPECT_THAT(find_addresses(3s, true), ElementsAre(portal));
  finish_lookup(2, {site, other_site});
  EXPECT_THAT(find_addresses(5s, true), ElementsAre(site, other_site));
  finish_lookup(3, {other_site, site});
  EXPECT_THAT(find_addresses(6s), ElementsAre(site, other_site));
}

TEST_F(NameCacheTest, KeepsItsAddressesWhileLookupsFail) {
  cache_.set_addresses("site.example:7000", {site});
  EXPECT_THAT(find_addresses(0s), ElementsAre(site));
  finish_lookup(0, {});
  EXPECT_THAT(find_addresses(1s), ElementsAre(site));
}

}  // namespace
}  // namespace fogrelay
