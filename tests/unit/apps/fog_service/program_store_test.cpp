#include "apps/fog_service/program_store.h"

#include <gmock/gmock.h>

#include "drivers/posix/text_file.h"
#include "wire/credentials.h"

namespace fogrelay::fog_service {
namespace {

using config::hash_program;

class ProgramStoreTest : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directory(directory); }
  void TearDown() override { std::filesystem::remove_all(directory); }

  [[nodiscard]] ProgramStore open_store(std::string_view installed_program = "installed") const {
    return {directory, hash_program(installed_program)};
  }
  void install_program(std::string_view program, std::int64_t serial) const {
    ProgramStore store = open_store();
    store.accept_manifest({.serial = serial});
    store.add_program(program);
    store.select_program(hash_program(program), 2min);
  }
  // Returns the content of the program that a new supervisor starts.
  [[nodiscard]] std::string start_program() const {
    const auto path = open_store().record_start();
    return path ? posix::read_text_file(*path, 100) : "installed";
  }

  std::filesystem::path directory =
      std::filesystem::path{testing::TempDir()} / ("programs-" + std::to_string(getpid()));
};

TEST_F(ProgramStoreTest, ProgramThatCrashesTheSystemIsRolledBackAndNeedsANewManifest) {
  install_program("bad", 1);
  for (int index = 0; index < 3; ++index) EXPECT_EQ(start_program(), "bad");
  EXPECT_EQ(start_program(), "installed");
  ProgramStore store = open_store();
  EXPECT_FALSE(store.needs_program(hash_program("bad")));
  store.accept_manifest({.serial = 2});
  EXPECT_TRUE(store.needs_program(hash_program("bad")));
}

TEST_F(ProgramStoreTest, CleanStopsCauseNoRollback) {
  install_program("good", 1);
  for (int index = 0; index < 5; ++index) {
    EXPECT_EQ(start_program(), "good");
    open_store().clear_start_count();
  }
}

TEST_F(ProgramStoreTest, RollbackPassesOverAnUnconfirmedProgram) {
  install_program("confirmed", 1);
  open_store().confirm_program();
  install_program("unconfirmed", 2);
  install_program("bad", 3);
  EXPECT_FALSE(open_store().has_program(hash_program("unconfirmed")));
  open_store().roll_back("test");
  EXPECT_EQ(start_program(), "confirmed");
  open_store().roll_back("test");
  EXPECT_EQ(start_program(), "installed");
}

TEST_F(ProgramStoreTest, PowerCutBeforeTheSelectionLeavesNoFile) {
  open_store().add_program("new");
  posix::write_text_file(directory / "state.toml.a1b2c3", "sel", posix::FileAccess::owner_only);
  EXPECT_EQ(start_program(), "installed");
  EXPECT_TRUE(std::filesystem::is_empty(directory));
}

TEST_F(ProgramStoreTest, DamagedStateSelectsTheInstalledProgram) {
  install_program("new", 1);
  std::filesystem::resize_file(directory / "state.toml", 100);
  EXPECT_EQ(start_program(), "installed");
}

TEST_F(ProgramStoreTest, NewFirmwareDiscardsDownloadsAndKeepsTheSerial) {
  install_program("new", 5);
  ProgramStore store = open_store("firmware");
  EXPECT_EQ(store.record_start(), std::nullopt);
  EXPECT_THROW(store.accept_manifest({.serial = 4}), std::runtime_error);
}

TEST_F(ProgramStoreTest, NewFirmwareWaitsForALaterManifest) {
  install_program("old", 5);
  ProgramStore store = open_store("firmware");
  store.accept_manifest({.serial = 5});
  EXPECT_FALSE(store.needs_program(hash_program("old")));
  store.accept_manifest({.serial = 6});
  EXPECT_TRUE(store.needs_program(hash_program("old")));
}

TEST_F(ProgramStoreTest, RollbackBlocksOnlyTheFailedProgram) {
  install_program("bad", 1);
  open_store().accept_manifest({.serial = 2});
  open_store().roll_back("test");
  EXPECT_TRUE(open_store().needs_program(hash_program("fix")));
  EXPECT_FALSE(open_store().needs_program(hash_program("bad")));
}

TEST_F(ProgramStoreTest, UndoneUpdateKeepsTheLastConfirmedProgram) {
  install_program("confirmed", 1);
  open_store().confirm_program();
  install_program("undone", 2);
  install_program("confirmed", 3);
  install_program("bad", 4);
  open_store().roll_back("test");
  EXPECT_EQ(start_program(), "confirmed");
  install_program("undone", 5);
  install_program("confirmed", 6);
  open_store().roll_back("test");
  EXPECT_EQ(start_program(), "installed");
}

TEST_F(ProgramStoreTest, FullDiskRollsBackNoConfirmedProgram) {
  install_program("confirmed", 1);
  open_store().confirm_program();
  ProgramStore store = open_store();
  std::filesystem::remove(directory / "state.toml");
  std::filesystem::create_directory(directory / "state.toml");  // Each write of it fails.
  EXPECT_TRUE(store.record_start());
}

TEST(UpdateManifestTest, EachChangedByteIsRefused) {
  const config::UpdateManifest manifest{7, 0.5, 30s, {{"mips", hash_program("new")}}};
  const Key256 public_key = derive_origin_public_key({1});
  const std::string text = config::sign_update_manifest(manifest, {1});
  EXPECT_EQ(config::open_update_manifest(text, public_key), manifest);
  for (std::size_t index = 0; index < text.size(); ++index) {
    std::string changed_text = text;
    changed_text[index] ^= 1;
    EXPECT_THROW(std::ignore = config::open_update_manifest(changed_text, public_key),
                 std::runtime_error)
        << index;
  }
}

TEST(UpdateManifestTest, StagesAreNestedAndHaveTheirShareOfAnyRange) {
  for (const std::uint64_t first_id : {1ULL, 700'001ULL, 1ULL << 62}) {
    int selected_count = 0;
    for (std::uint64_t node_id = first_id; node_id < first_id + 1000; ++node_id) {
      const bool is_selected = config::UpdateManifest{.percent = 10}.selects_node(node_id);
      selected_count += is_selected ? 1 : 0;
      EXPECT_LE(config::UpdateManifest{.percent = 1}.selects_node(node_id), is_selected);
      EXPECT_TRUE(config::UpdateManifest{.percent = 100}.selects_node(node_id));
      EXPECT_FALSE(config::UpdateManifest{}.selects_node(node_id));
    }
    EXPECT_NEAR(selected_count, 100, 2);
  }
}

}  // namespace
}  // namespace fogrelay::fog_service
