#include "apps/fleet/delivery_copier.h"

#include <gmock/gmock.h>

#include <fstream>

#include "apps/fleet/delivery_export.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::fleet {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t site_count = 3;
constexpr const char* file_name = "2020-01-08.main@2020-01-08T20:00:00Z.0.json";

// Several pages.
std::string make_content(std::uint64_t byte_count) {
  DeliveryTotals totals;
  for (std::uint64_t node_id = 0; node_id < 500; ++node_id) totals[{node_id, "North"}] = byte_count;
  return format_totals(totals).dump();
}

bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

struct Site {
  Site(const fs::path& directory, const CopierConfig& config)
      : store({directory, config.site_id, 1h, true}),
        copies(directory),
        copier(config, store, copies,
               SiteNeighbors{(config.site_id + site_count - 1) % site_count,
                             (config.site_id + 1) % site_count}) {}

  DeliveryStore store;
  CopyStore copies;
  DeliveryCopier copier;
};

// The network loses every fifth message, and repeats the others.
class DeliveryCopierTest : public testing::Test {
 protected:
  void TearDown() override {
    for (std::uint32_t id = 0; id < site_count; ++id) stop_site(id);
    fs::remove_all(root);
  }
  void start_site(std::uint32_t id) {
    const std::scoped_lock lock{mutex};
    const auto restore_state = [this](const nlohmann::json& state, bool is_trusted) {
      (is_trusted ? restored_count : untrusted_count) = state.value("count", 0);
    };
    sites.at(id) = std::make_unique<Site>(
        root / std::to_string(id),
        CopierConfig{id, 20ms, 100ms, 50ms,
                     std::bind_front(&DeliveryCopierTest::send_message, this), restore_state,
                     adopted_copy_retention});
  }
  void start_sites() {
    for (std::uint32_t id = 0; id < site_count; ++id) start_site(id);
  }
  void stop_site(std::uint32_t id) {
    std::unique_lock lock{mutex};
    const std::unique_ptr<Site> site = std::move(sites.at(id));
    lock.unlock();
  }
  void send_message(std::uint32_t id, const ControlMessage& message) {
    const auto* request = std::get_if<FileRequest>(&message);
    if (const auto* page = std::get_if<FilePage>(&message); page != nullptr && page->nonce < 10)
      answered_nonce_mask |= 1U << page->nonce;
    const std::scoped_lock lock{mutex};
    if (++message_count % 5 == 0 || !sites.at(id) || is_partitioned ||
        (drops_file_requests && request != nullptr && !request->name.empty())) {
      return;
    }
    for (int count = 0; count < 2; ++count) sites.at(id)->copier.handle_message(message);
  }
  void write_file(const fs::path& path, const std::string& content) const {
    fs::create_directories((root / path).parent_path());
    posix::write_text_file(root / path, content, posix::FileAccess::owner_only);
  }
  [[nodiscard]] bool wait_for_content(const fs::path& path, const std::string& content) const {
    return wait_until([&] { return has_content(path, content); });
  }
  [[nodiscard]] std::optional<DayFile> read_file(const fs::path& path) const {
    return DeliveryDirectory{root / path.parent_path()}.read_file(path.filename());
  }
  [[nodiscard]] bool has_content(const fs::path& path, const std::string& content) const {
    const std::optional<DayFile> file = read_file(path);
    return file && format_totals(file->totals).dump() == content;
  }
  // Credits `byte_count` at the site, with a checkpoint that has the same count.
  void add_credit(std::uint32_t id, std::uint64_t byte_count) {
    sites.at(id)->store.add_batch("2020-01-08", {{"", {{{1, ""}, byte_count}}}},
                                  {[=] {
                                     return nlohmann::json{{"count", byte_count}};
                                   },
                                   [] {}, [=, this] { copied_count = byte_count; }});
    sites.at(id)->store.flush_files();
  }
  void add_copied_credit(std::uint32_t id, std::uint64_t byte_count) {
    add_credit(id, byte_count);
    ASSERT_TRUE(wait_until([&] { return copied_count == byte_count; }));
  }
  // Exports from the running sites.
  std::uint64_t export_bytes(const std::set<std::uint32_t>& excluded_ids = {}) {
    const auto query_site = [&](std::uint32_t id, std::map<std::string, std::string> query) {
      query["period"] = "2020-01";
      return answer_delivery_query(sites.at(id)->store, sites.at(id)->copies, query, false);
    };
    DeliveryExport files{excluded_ids};
    for (std::uint32_t id = 0; id < site_count; ++id) {
      if (sites.at(id)) files.add_answer(id, query_site(id, {}));
    }
    gaps = files.list_gaps();
    return get_version({files.sum_files([&](std::uint32_t id, const std::string& paths) {
             return query_site(id, {{"paths", paths}});
           })})
        .byte_count;
  }
  // Sites 1 and 2 remain, and site 2 gets a copy of what site 1 adopts.
  void remove_first_site() {
    stop_site(0);
    sites[1]->copier.set_neighbors(SiteNeighbors{2, 2});
    sites[2]->copier.set_neighbors(SiteNeighbors{1, 1});
    ASSERT_TRUE(wait_until([&] {
      return !fs::exists(root / "1/copies/0") && !list_day_files(root / "2/copies/1").empty();
    }));
  }

  const fs::path root = testing::TempDir() + "delivery-copies-" + std::to_string(getpid());
  const fs::path own_path = fs::path{"0"} / file_name;
  const fs::path copy_path = fs::path{"1/copies/0"} / file_name;
  Duration adopted_copy_retention{};
  std::mutex mutex;
  std::array<std::unique_ptr<Site>, site_count> sites;
  std::atomic<std::uint64_t> copied_count = 0;
  std::atomic<int> restored_count = 0;
  std::atomic<int> untrusted_count = 0;
  std::vector<std::string> gaps;
  int message_count = 0;
  std::atomic<bool> drops_file_requests = false;
  std::atomic<bool> is_partitioned = false;
  std::atomic<std::uint32_t> answered_nonce_mask = 0;
};

TEST_F(DeliveryCopierTest, CopiesEachVersionToTheNextSite) {
  start_sites();
  for (const std::uint64_t byte_count : {1, 2}) {
    write_file(own_path, make_content(byte_count));
    EXPECT_TRUE(wait_for_content(copy_path, make_content(byte_count)));
  }
  EXPECT_FALSE(fs::exists(root / "2/copies/0"));
}

TEST_F(DeliveryCopierTest, RestoresAnAbsentDamagedOrOldFile) {
  write_file(copy_path, make_content(2));
  start_sites();
  ASSERT_TRUE(wait_for_content(own_path, make_content(2)));
  ASSERT_TRUE(wait_until([&] { return read_file(copy_path).value().mac != 0; }));
  for (const std::string& content : {std::string{"[[1,"}, make_content(1)}) {
    stop_site(0);
    write_file(own_path, content);
    start_site(0);
    EXPECT_TRUE(wait_for_content(own_path, make_content(2)));
  }
}

TEST_F(DeliveryCopierTest, ExportCountsAFileThatIsNotYetRestored) {
  write_file(copy_path, make_content(2));
  drops_file_requests = true;
  start_sites();
  EXPECT_EQ(export_bytes(), 1000);
  EXPECT_FALSE(fs::exists(root / own_path));
  drops_file_requests = false;
  ASSERT_TRUE(wait_for_content(own_path, make_content(2)));
  EXPECT_EQ(export_bytes(), 1000);
}

TEST_F(DeliveryCopierTest, EmptyDiskGetsTheCheckpointAndDoesNotReplaceItsCopy) {
  start_sites();
  add_copied_credit(0, 7);
  stop_site(1);
  stop_site(0);
  fs::remove_all(root / "0");
  start_site(0);
  add_credit(0, 1);
  ASSERT_TRUE(wait_until([&] { return sites[0]->copier.has_restore_failed(); }));
  EXPECT_FALSE(sites[0]->copier.has_restored_state());
  start_site(1);
  ASSERT_TRUE(wait_until([&] { return sites[0]->copier.has_restored_state(); }));
  EXPECT_EQ(restored_count, 7);
  EXPECT_EQ(export_bytes(), 8);
}

TEST_F(DeliveryCopierTest, FilesOfAnEarlierProcessCountAsCopiedOnlyOnceTheNextSiteHasThem) {
  const auto get_copy_time_s = [&] {
    const std::map<std::uint32_t, std::int64_t> times_s =
        sites[1]->copier.get_copy_times().format_times()["times_s"];
    return times_s.contains(0) ? times_s.at(0) : -1;
  };
  write_file(own_path, make_content(5));
  drops_file_requests = true;
  start_sites();
  ASSERT_TRUE(wait_until([&] { return get_copy_time_s() == 0; }));
  EXPECT_FALSE(sites[0]->store.is_copied());
  drops_file_requests = false;
  ASSERT_TRUE(wait_until([&] { return sites[0]->store.is_copied() && get_copy_time_s() > 0; }));
  EXPECT_TRUE(has_content(copy_path, make_content(5)));

  sites[0]->copier.set_neighbors(SiteNeighbors{2, 2});
  EXPECT_FALSE(sites[0]->store.is_copied());
  stop_site(0);
  stop_site(1);
  start_site(1);
  EXPECT_GT(get_copy_time_s(), 0);
}

TEST_F(DeliveryCopierTest, CopyOfASilentSiteStaysCompleteOnlyIfThatWasDrained) {
  start_sites();
  sites[1]->store.set_drained(true);
  ASSERT_TRUE(
      wait_until([&] { return sites[0]->store.is_copied() && sites[1]->store.is_copied(); }));
  is_partitioned = true;
  const auto get_copy_time_s = [&](std::uint32_t id) {
    DeliveryCopier& copier = sites.at(id + 1)->copier;
    copier.set_neighbors(SiteNeighbors{id, (id + 2) % site_count});
    const std::map<std::uint32_t, std::int64_t> times_s =
        copier.get_copy_times().format_times()["times_s"];
    return times_s.at(id);
  };
  // A copy that has failed is no longer in progress.
  ASSERT_TRUE(wait_until([&] { return sites[1]->copier.has_copy_failed(); }));
  const std::int64_t failure_time_s = posix::get_wall_time() / 1s;
  EXPECT_TRUE(wait_until([&] { return get_copy_time_s(1) > failure_time_s; }));
  EXPECT_LE(get_copy_time_s(0), failure_time_s);
}

TEST_F(DeliveryCopierTest, NewDiskGetsTheHistoryTimeOfItsCopy) {
  write_file("0/history_times", "[[0,100]]");
  start_sites();
  const auto has_first_time = [&](std::uint32_t holder_id) {
    return sites.at(holder_id)->copier.get_history_times().find_stored_time_s(0) == 100;
  };
  ASSERT_TRUE(wait_until([&] { return has_first_time(1); }));
  stop_site(0);
  fs::remove_all(root / "0");
  start_site(0);
  EXPECT_TRUE(wait_until([&] { return has_first_time(0); }));
  EXPECT_FALSE(has_first_time(2));
}

TEST_F(DeliveryCopierTest, RemovedSiteKeepsItsCreditAlsoIfTheNextSiteLosesItsDisk) {
  start_sites();
  add_credit(0, 7);
  sites[0]->store.close_files();
  ASSERT_TRUE(wait_until([&] { return sites[0]->store.is_copied(); }));
  stop_site(0);
  EXPECT_EQ(export_bytes(), 7);
  remove_first_site();
  stop_site(1);
  fs::remove_all(root / "1");
  start_site(1);
  EXPECT_EQ(export_bytes(), 7);
  EXPECT_THAT(gaps, testing::IsEmpty());
  EXPECT_EQ(export_bytes({0}), 0);
}

TEST_F(DeliveryCopierTest, ExportNamesASiteThatHasDiedDuringDeliveries) {
  start_sites();
  add_copied_credit(0, 7);
  remove_first_site();
  EXPECT_EQ(export_bytes(), 7);
  EXPECT_THAT(gaps, testing::ElementsAre(testing::HasSubstr("site 0 has stopped")));
}

// journal/bugs/reused-site-id-doubles-credit.md
TEST_F(DeliveryCopierTest, RemovedSiteThatReturnsWithAnEmptyDiskGetsItsState) {
  adopted_copy_retention = 1h;
  start_sites();
  add_copied_credit(0, 7);
  stop_site(0);
  fs::remove_all(root / "0");
  sites[1]->copier.set_neighbors(SiteNeighbors{2, 2});
  sites[2]->copier.set_neighbors(SiteNeighbors{1, 1});
  ASSERT_TRUE(wait_until([&] { return !list_day_files(root / "2/copies/1").empty(); }));
  EXPECT_EQ(export_bytes(), 7);
  sites[1]->copier.set_neighbors(SiteNeighbors{0, 2});
  sites[2]->copier.set_neighbors(SiteNeighbors{1, 0});
  start_site(0);
  ASSERT_TRUE(
      wait_until([&] { return restored_count == 7 && !list_day_files(root / "0").empty(); }));
  EXPECT_EQ(export_bytes(), 7);
}

// Fog nodes repeat the receipts of the 2 bytes without a copy at the site's new machine.
TEST_F(DeliveryCopierTest, FormerMachineOfASiteAddsNothing) {
  start_site(0);
  start_site(1);
  add_copied_credit(0, 7);
  stop_site(1);
  add_credit(0, 2);
  stop_site(0);
  fs::rename(root / "0", root / "2");
  start_sites();
  ASSERT_TRUE(wait_until([&] { return !list_day_files(root / "0").empty(); }));
  add_credit(0, 2);
  EXPECT_EQ(export_bytes(), 9);
}

TEST_F(DeliveryCopierTest, CopyOfAFormerNextSiteHidesNoLaterVersion) {
  start_sites();
  add_copied_credit(0, 7);
  stop_site(1);
  sites[0]->copier.set_neighbors(SiteNeighbors{2, 2, 1});
  sites[2]->copier.set_neighbors(SiteNeighbors{0, 0, 1});
  add_copied_credit(0, 2);
  stop_site(0);
  fs::remove_all(root / "0");
  start_site(1);
  for (const std::uint32_t id : {1, 2})
    sites.at(id)->copier.set_neighbors(SiteNeighbors{id - 1, (id + 1) % site_count, 2});
  start_site(0);
  ASSERT_TRUE(wait_until([&] { return !list_day_files(root / "0").empty(); }));
  EXPECT_EQ(export_bytes(), 9);
}

TEST_F(DeliveryCopierTest, ExportNamesAFileOfAFormerMachineThatWasNeverCopied) {
  start_site(0);
  add_credit(0, 2);
  stop_site(0);
  fs::rename(root / "0", root / "2");
  start_sites();
  std::ignore = export_bytes();
  EXPECT_THAT(gaps, testing::ElementsAre(testing::HasSubstr("may count twice")));
}

TEST_F(DeliveryCopierTest, OldCopyOnTheNewMachineOfASiteHidesNoLaterVersion) {
  write_file(fs::path{"0/copies/0"} / file_name, make_content(1));
  write_file(copy_path, make_content(2));
  start_sites();
  ASSERT_TRUE(wait_until([&] { return !fs::exists(root / "0/copies/0"); }));
  EXPECT_EQ(export_bytes(), 1000);
}

TEST_F(DeliveryCopierTest, CopyOutlivesARestartWithAFullDisk) {
  std::filesystem::create_directories(root / "0/checkpoint");  // Each write of it fails.
  start_sites();
  add_copied_credit(0, 7);
  ASSERT_TRUE(sites[0]->store.has_write_failed());
  stop_site(0);
  fs::remove(root / "0/checkpoint");
  start_site(0);
  EXPECT_EQ(export_bytes(), 7);
}

TEST_F(DeliveryCopierTest, StolenNextSiteChangesNoFileOfAnIntactDisk) {
  start_sites();
  add_copied_credit(0, 7);
  const fs::path name = list_day_files(root / "0").at(0).path().filename();
  ASSERT_TRUE(wait_until([&] {
    return posix::read_text_file(root / "0/identity", 1000).find("false") != std::string::npos;
  }));
  for (std::uint32_t id = 0; id < site_count; ++id) stop_site(id);
  write_file("1/copies/0" / name, R"([[1,"",1000]])");
  write_file(copy_path, make_content(1));
  write_file("1/copies/0/checkpoint", R"({"state":{"count":99},"files":{}})");
  start_sites();
  // The next site adopts a copy once the owner has completed its restore without it.
  ASSERT_TRUE(wait_until([&] { return list_day_files(root / "2/copies/1").size() == 2; }));
  EXPECT_NE(restored_count, 99);
  EXPECT_EQ(untrusted_count, 99);
  EXPECT_EQ(export_bytes({1}), 7);
  stop_site(1);
  EXPECT_EQ(export_bytes({1}), 7);
}

TEST_F(DeliveryCopierTest, NextSiteCanNeitherLowerARowNorMakeFilesExpire) {
  write_file(own_path, make_content(1));
  write_file(copy_path, R"([[1,"North",1000000]])");
  const std::string future_name = format_day(posix::get_wall_time() + 72h) + ".0.json";
  write_file("1/copies/0/" + future_name, make_content(1));
  write_file("1/copies/0/2020-01-01.0.json", make_content(1));  // The oldest is restored last.
  start_sites();
  ASSERT_TRUE(wait_for_content("0/2020-01-01.0.json", make_content(1)));
  EXPECT_TRUE(has_content(own_path, make_content(1)));
  EXPECT_FALSE(fs::exists(root / "0" / future_name));
}

TEST_F(DeliveryCopierTest, DoesNotRestoreAnExpiredDay) {
  for (std::size_t index = 1; index <= retained_day_count; ++index) {
    fs::create_directories(root / "0");
    std::ofstream{root / "0" / (format_day(24h * index) + ".0.json")} << R"([[1,"",1]])";
  }
  write_file("1/copies/0/1970-01-01.0.json", make_content(1));
  write_file("1/copies/0/1970-01-02.1.json", make_content(1));
  start_sites();
  ASSERT_TRUE(wait_for_content("0/1970-01-02.1.json", make_content(1)));
  ASSERT_TRUE(wait_until([&] { return sites[0]->copier.has_restored_state(); }));
  EXPECT_FALSE(fs::exists(root / "0/1970-01-01.0.json"));
}

TEST_F(DeliveryCopierTest, SendsOnlyDayFilesAndOnlyToTheirOwnerOrItsNextSite) {
  write_file(own_path, make_content(1));
  write_file("0/checkpoint", "{}");
  write_file(fs::path{"0/copies/2"} / file_name, make_content(1));
  start_site(0);
  sites[0]->copier.handle_message(FileRequest{1, 2, 0, file_name});
  sites[0]->copier.handle_message(FileRequest{2, 1, 2, file_name});
  sites[0]->copier.handle_message(FileRequest{3, 1, 0, "checkpoint"});
  sites[0]->copier.handle_message(FileRequest{4, 1, 0, std::string{"copies/2/"} + file_name});
  sites[0]->copier.handle_message(FileRequest{5, 1, 0, file_name, UINT32_MAX});
  EXPECT_TRUE(wait_until([&] { return answered_nonce_mask >= 1U << 5; }));
  EXPECT_EQ(answered_nonce_mask, 1U << 5);
}

TEST_F(DeliveryCopierTest, ReportsAFailureUntilThePreviousSiteAnswers) {
  start_site(1);
  EXPECT_TRUE(wait_until([&] { return sites[1]->copier.has_copy_failed(); }));
  start_site(0);
  EXPECT_TRUE(wait_until([&] { return !sites[1]->copier.has_copy_failed(); }));
}

}  // namespace
}  // namespace fogrelay::fleet
