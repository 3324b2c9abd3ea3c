#include "drivers/prefix_file/prefix_file.h"

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "drivers/posix/text_file.h"

namespace fogrelay::prefix_file {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const std::filesystem::path mmdb_directory = MMDB_DIRECTORY;

Location find_location(const PrefixTable& table, std::string_view address) {
  return table.find_location(parse_ip_address(address).value());
}

class PrefixFileTest : public testing::Test {
 protected:
  PrefixFileTest() { std::filesystem::create_directories(directory); }
  ~PrefixFileTest() override { std::filesystem::remove_all(directory); }

  std::filesystem::path write_file(const std::string& name, const std::string& text) const {
    posix::write_text_file(directory / name, text, posix::FileAccess::everyone);
    return directory / name;
  }

  std::filesystem::path directory = testing::TempDir() + "prefixes-" + std::to_string(getpid());
};

TEST_F(PrefixFileTest, ReadsTheIpv4NetworksOfBothKindsOfMaxMindDatabase) {
  for (const char* name : {"ipv4.mmdb", "ipv6.mmdb"}) {
    const auto table = read_prefix_file(mmdb_directory / name);
    const std::uint32_t north_id = derive_name_id("North");
    EXPECT_EQ(find_location(*table, "192.0.2.127"), (Location{0, 12, north_id}));
    EXPECT_EQ(find_location(*table, "192.0.2.128"),
              (Location{1, derive_name_id("port"), north_id}));
    EXPECT_EQ(find_location(*table, "198.51.100.1"), Location{.isp_id = derive_name_id("South")});
    EXPECT_EQ(find_location(*table, "203.0.113.1"), Location{});
  }
}

TEST_F(PrefixFileTest, ReadsIpv6NetworksButNotTheAliasesOfIpv4) {
  const auto table = read_prefix_file(mmdb_directory / "ipv6.mmdb");
  EXPECT_EQ(find_location(*table, "2001:db8::1"), Location{.site_id = 7});
  EXPECT_EQ(table->get_prefix_count(), 4);
}

TEST_F(PrefixFileTest, NamesThePathOfAnInvalidFile) {
  std::string cyclic = posix::read_text_file(mmdb_directory / "ipv4.mmdb", 1 << 20);
  const std::string truncated = cyclic.substr(0, cyclic.size() / 2);
  cyclic.replace(6, 6, std::string{0, 0, 1, 0, 0, 1});  // Both records of node 1.
  const std::vector<std::pair<std::filesystem::path, std::string>> cases{
      {directory / "absent.csv", "absent.csv: No such file"},
      {write_file("empty.csv", "prefix,site\n"), "empty.csv: it locates no prefix"},
      {write_file("truncated.mmdb", truncated),
       "truncated.mmdb: The MaxMind DB file contains invalid metadata"},
      {write_file("cyclic.mmdb", cyclic),
       "cyclic.mmdb: The MaxMind DB file's search tree is corrupt"}};
  for (const auto& item : cases) {
    EXPECT_THAT([&] { return read_prefix_file(item.first); },
                ThrowsMessage<std::runtime_error>(HasSubstr(item.second)));
  }
}

TEST_F(PrefixFileTest, DatabaseThatIsOverwrittenDuringAReadGivesItsTableOrAnError) {
  const std::string content = posix::read_text_file(mmdb_directory / "ipv6.mmdb", 1 << 20);
  const std::filesystem::path path = write_file("prefixes.mmdb", content);
  const std::jthread writer{[&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      std::ofstream{path} << content;
      std::this_thread::sleep_for(100us);
    }
  }};
  for (int success_count = 0; success_count < 2000;) {
    try {
      ASSERT_EQ(read_prefix_file(path)->get_prefix_count(), 4);
      ++success_count;
    } catch (const std::runtime_error& error) {
      ASSERT_THAT(error.what(), HasSubstr("prefixes.mmdb"));
    }
  }
}

TEST_F(PrefixFileTest, ReloadsOnlyAFileThatHasStoppedChangingAndKeepsTheTableOnAnError) {
  const auto write_site = [&](const std::string& site) {
    return write_file("prefixes.csv", "prefix,site\n10.0.0.0/8," + site);
  };
  PrefixFile file{write_site("1")};
  const auto get_site_id = [&] { return find_location(*file.get_table(), "10.0.0.1").site_id; };
  EXPECT_FALSE(file.poll_file());
  write_site("22");
  EXPECT_FALSE(file.poll_file());
  write_site("333");
  EXPECT_FALSE(file.poll_file());
  EXPECT_EQ(get_site_id(), 1);
  EXPECT_TRUE(file.poll_file());

  write_site("north");
  EXPECT_FALSE(file.poll_file());
  EXPECT_THROW(file.poll_file(), std::runtime_error);
  EXPECT_FALSE(file.poll_file());
  EXPECT_EQ(get_site_id(), 333);
}

}  // namespace
}  // namespace fogrelay::prefix_file
