#include "apps/fleet/delivery_copier.h"

#include <gmock/gmock.h>

#include <fstream>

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
  return format_totals(totals);
}

bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

// The network loses every fifth message, and repeats the others.
class DeliveryCopierTest : public testing::Test {
 protected:
  void TearDown() override {
    for (std::uint32_t id = 0; id < site_count; ++id) stop_site(id);
    fs::remove_all(root);
  }
  void start_site(std::uint32_t id) {
    const std::scoped_lock lock{mutex};
    copiers.at(id) = std::make_unique<DeliveryCopier>(
        CopierConfig{root / std::to_string(id), id, 20ms, 50ms,
                     std::bind_front(&DeliveryCopierTest::send_message, this)},
        SiteNeighbors{(id + site_count - 1) % site_count, (id + 1) % site_count});
  }
  void start_sites() {
    for (std::uint32_t id = 0; id < site_count; ++id) start_site(id);
  }
  void stop_site(std::uint32_t id) {
    std::unique_lock lock{mutex};
    const std::unique_ptr<DeliveryCopier> copier = std::move(copiers.at(id));
    lock.unlock();
  }
  void send_message(std::uint32_t id, const ControlMessage& message) {
    const auto* request = std::get_if<FileRequest>(&message);
    if (const auto* page = std::get_if<FilePage>(&message); page != nullptr && page->nonce < 10)
      answered_nonce_mask |= 1U << page->nonce;
    const std::scoped_lock lock{mutex};
    if (++message_count % 5 == 0 || !copiers.at(id) ||
        (drops_file_requests && request != nullptr && !request->name.empty())) {
      return;
    }
    for (int count = 0; count < 2; ++count) copiers.at(id)->handle_message(message);
  }
  void write_file(const fs::path& path, const std::string& content) const {
    fs::create_directories((root / path).parent_path());
    posix::write_text_file(root / path, content, posix::FileAccess::owner_only);
  }
  [[nodiscard]] bool wait_for_content(const fs::path& path, const std::string& content) const {
    return wait_until([&] {
      return fs::exists(root / path) &&
             posix::read_text_file(root / path, max_day_file_size) == content;
    });
  }

  const fs::path root = testing::TempDir() + "delivery-copies-" + std::to_string(getpid());
  const fs::path own_path = fs::path{"0"} / file_name;
  const fs::path copy_path = fs::path{"1/copies/0"} / file_name;
  std::mutex mutex;
  std::array<std::unique_ptr<DeliveryCopier>, site_count> copiers;
  int message_count = 0;
  std::atomic<bool> drops_file_requests = false;
  std::atomic<std::uint32_t> answered_nonce_mask = 0;
};

TEST_F(DeliveryCopierTest, CopiesEachVersionToTheNextSite) {
  start_sites();
  for (const std::uint64_t byte_count : {1, 2}) {
    write_file(own_path, make_content(byte_count));
    EXPECT_TRUE(wait_for_content(copy_path, make_content(byte_count)));
  }
  EXPECT_FALSE(fs::exists(root / "2/copies"));
}

TEST_F(DeliveryCopierTest, RestoresAnAbsentDamagedOrOldFile) {
  write_file(copy_path, make_content(2));
  start_sites();
  ASSERT_TRUE(wait_for_content(own_path, make_content(2)));
  for (const std::string& content : {std::string{"[[1,"}, make_content(1)}) {
    stop_site(0);
    write_file(own_path, content);
    start_site(0);
    EXPECT_TRUE(wait_for_content(own_path, make_content(2)));
  }
}

TEST_F(DeliveryCopierTest, RefusesEveryPeriodUntilTheNextSiteHasAnswered) {
  write_file(copy_path, make_content(2));
  start_site(0);
  EXPECT_THROW(copiers[0]->check_restored("2020-01"), std::runtime_error);
  start_site(1);
  ASSERT_TRUE(wait_for_content(own_path, make_content(2)));
  EXPECT_NO_THROW(copiers[0]->check_restored("2020-02"));
}

TEST_F(DeliveryCopierTest, RefusesAPeriodUntilItsFilesAreRestored) {
  write_file(copy_path, make_content(2));
  drops_file_requests = true;
  start_sites();
  const auto is_refused = [&](const std::string& period) {
    try {
      copiers[0]->check_restored(period);
      return false;
    } catch (const std::runtime_error&) {
      return true;
    }
  };
  EXPECT_TRUE(wait_until([&] { return is_refused("2020-01"); }));
  EXPECT_FALSE(is_refused("2020-02"));
  drops_file_requests = false;
  EXPECT_TRUE(wait_until([&] { return !is_refused("2020-01"); }));
  EXPECT_TRUE(fs::exists(root / own_path));
}

TEST_F(DeliveryCopierTest, NextSiteCanNeitherLowerARowNorMakeFilesExpire) {
  write_file(own_path, make_content(1));
  write_file(copy_path, R"([[1,"North",1000000]])");
  const std::string future_name = format_day(posix::get_wall_time() + 72h) + ".0.json";
  write_file("1/copies/0/" + future_name, make_content(1));
  write_file("1/copies/0/2020-01-01.0.json", make_content(1));  // The oldest is restored last.
  start_sites();
  ASSERT_TRUE(wait_for_content("0/2020-01-01.0.json", make_content(1)));
  EXPECT_EQ(posix::read_text_file(root / own_path, max_day_file_size), make_content(1));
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
  EXPECT_NO_THROW(copiers[0]->check_restored("1970-01-01"));
  EXPECT_FALSE(fs::exists(root / "0/1970-01-01.0.json"));
}

TEST_F(DeliveryCopierTest, SendsOnlyDayFilesAndOnlyToTheirOwnerOrItsNextSite) {
  write_file(own_path, make_content(1));
  write_file("0/checkpoint", "{}");
  write_file(fs::path{"0/copies/2"} / file_name, make_content(1));
  start_site(0);
  copiers[0]->handle_message(FileRequest{1, 2, 0, file_name});
  copiers[0]->handle_message(FileRequest{2, 1, 2, file_name});
  copiers[0]->handle_message(FileRequest{3, 1, 0, "checkpoint"});
  copiers[0]->handle_message(FileRequest{4, 1, 0, std::string{"copies/2/"} + file_name});
  copiers[0]->handle_message(FileRequest{5, 1, 0, file_name, UINT32_MAX});
  EXPECT_TRUE(wait_until([&] { return answered_nonce_mask >= 1U << 5; }));
  EXPECT_EQ(answered_nonce_mask, 1U << 5);
}

TEST_F(DeliveryCopierTest, ReportsAFailureUntilThePreviousSiteAnswers) {
  start_site(1);
  EXPECT_TRUE(wait_until([&] { return copiers[1]->has_copy_failed(); }));
  start_site(0);
  EXPECT_TRUE(wait_until([&] { return !copiers[1]->has_copy_failed(); }));
}

}  // namespace
}  // namespace fogrelay::fleet
