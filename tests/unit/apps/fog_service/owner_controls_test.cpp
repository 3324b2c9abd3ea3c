#include "apps/fog_service/owner_controls.h"

#include <gmock/gmock.h>

#include "drivers/config_file/config_table.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::fog_service {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t gigabyte = 1'000'000'000;
constexpr Duration january_end = std::chrono::seconds{1'801'439'999};  // 2027-01-31 23:59:59.

struct FakeFogNode final : fog::FogNode {
  [[nodiscard]] const fog::ReceiptCollector& get_receipts() const override { return receipts; }
  fog::ReceiptCollector receipts{{}, {}};
  void handle_datagram(TimePoint /*now*/, const Address& /*source*/, ByteView /*data*/) override {}
  void handle_timeout(TimePoint /*now*/) override {}
  [[nodiscard]] TimePoint get_next_timeout() const override { return infinite_future; }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}
  void set_upload_cap(Bitrate value) override { upload_cap = value; }
  void set_mapped_address(std::optional<Address> /*address*/) override {}
  void set_paused(bool value) override { is_paused = value; }
  [[nodiscard]] std::uint64_t get_sent_byte_count() const override { return sent_byte_count; }
  [[nodiscard]] BoxState get_state() const override { return BoxState::ready; }
  [[nodiscard]] bool has_subscribers() const override { return false; }

  Bitrate upload_cap;
  bool is_paused = false;
  std::uint64_t sent_byte_count = 0;
};

class OwnerControlsTest : public testing::Test {
 public:
  OwnerControlsTest() {
    std::string pattern = testing::TempDir() + "owner_controls_XXXXXX";
    directory = mkdtemp(pattern.data());
    restart_node(january_end);
  }
  ~OwnerControlsTest() override { std::filesystem::remove_all(directory); }

  // Without store_exact_usage(), as after a power cut.
  void restart_node(Duration wall_time) {
    node = {};
    controls.emplace(OwnerOptions{directory / "owner.toml", Bitrate::from_mbps(8), quota}, node,
                     wall_time);
  }
  void send_bytes(std::uint64_t byte_count) {
    node.sent_byte_count += byte_count;
    controls->update_usage(january_end);
  }

  std::filesystem::path directory;
  std::optional<std::uint64_t> quota = 10 * gigabyte;
  FakeFogNode node;
  std::optional<OwnerControls> controls;
};

TEST_F(OwnerControlsTest, PowerCutsLoseNoUsage) {
  for (int count = 0; count < 9; ++count) {
    for (int step = 0; step < 100; ++step) send_bytes(gigabyte / 100);
    restart_node(january_end);
  }
  EXPECT_FALSE(node.is_paused);
  send_bytes(gigabyte);
  EXPECT_TRUE(node.is_paused);
}

TEST_F(OwnerControlsTest, APowerCutWithoutAQuotaOverstatesTheUsageLittle) {
  quota.reset();
  restart_node(january_end);
  send_bytes(gigabyte);
  restart_node(january_end);
  EXPECT_THAT(controls->format_status(), HasSubstr("used_gb: 1.1"));
}

TEST_F(OwnerControlsTest, PausesAheadOfTheQuotaUntilALaterMonth) {
  send_bytes(10 * gigabyte - 5'000'000);
  EXPECT_THAT(controls->format_status(), HasSubstr("state: quota_exhausted"));
  restart_node(Duration{0});  // The clock is not set yet.
  controls->set_paused(false);
  controls->update_usage(january_end);
  EXPECT_TRUE(node.is_paused);
  controls->update_usage(january_end + 1s);
  EXPECT_FALSE(node.is_paused);
  EXPECT_THAT(controls->format_status(), HasSubstr("month: 2027-02\nused_gb: 0.000000"));
}

TEST_F(OwnerControlsTest, AWrongDateAtOneStartNeitherRenewsTheQuotaNorStopsItsRenewal) {
  for (const Duration error : {3000 * 24h, 15 * 24h, -40 * 24h, -3000 * 24h}) {
    std::filesystem::remove(directory / "owner.toml");
    restart_node(january_end);
    send_bytes(6 * gigabyte);
    restart_node(january_end + error);
    node.sent_byte_count += gigabyte;
    controls->update_usage(january_end + error);
    restart_node(january_end);
    EXPECT_FALSE(node.is_paused);
    send_bytes(3 * gigabyte);
    EXPECT_TRUE(node.is_paused);
    restart_node(january_end + 1s);
    EXPECT_THAT(controls->format_status(), HasSubstr("month: 2027-02\nused_gb: 0.000000"));
  }
}

TEST_F(OwnerControlsTest, RenewsTheQuotaAfterAFirstStartInTheFuture) {
  std::filesystem::remove(directory / "owner.toml");
  restart_node(january_end + 400 * 24h);
  restart_node(january_end);
  send_bytes(10 * gigabyte);
  EXPECT_TRUE(node.is_paused);
  restart_node(january_end + 1s);
  EXPECT_FALSE(node.is_paused);
}

TEST_F(OwnerControlsTest, ADistantMonthRenewsTheQuotaOnlyAfterTenMinutes) {
  send_bytes(10 * gigabyte);
  restart_node(january_end + 100 * 24h);
  controls->update_usage(january_end + 100 * 24h + 9min);
  EXPECT_TRUE(node.is_paused);
  controls->update_usage(january_end + 100 * 24h + 10min);
  EXPECT_FALSE(node.is_paused);
}

TEST_F(OwnerControlsTest, ReadsTheStateOfEarlierReleases) {
  posix::write_text_file(directory / "owner.toml",
                         "month = 202701\nused_bytes = 5000000\npaused = true\n",
                         posix::FileAccess::owner_only);
  restart_node(Duration{0});
  restart_node(january_end);
  EXPECT_TRUE(node.is_paused);
  EXPECT_THAT(controls->format_status(), HasSubstr("month: 2027-01\nused_gb: 0.025000"));
}

TEST_F(OwnerControlsTest, PauseCapAndExactUsageSurviveARestart) {
  send_bytes(1'000'000);
  controls->set_paused(true);
  controls->set_upload_cap(Bitrate::from_mbps(2.5));
  controls->store_exact_usage();
  restart_node(january_end);
  EXPECT_TRUE(node.is_paused);
  EXPECT_EQ(node.upload_cap, Bitrate::from_mbps(2.5));
  EXPECT_THAT(controls->format_status(), HasSubstr("used_gb: 0.001000"));
  controls->set_upload_cap(std::nullopt);
  EXPECT_EQ(node.upload_cap, Bitrate::from_mbps(8));
}

TEST_F(OwnerControlsTest, PausesWhileTheUsageCannotBeStored) {
  std::filesystem::remove_all(directory);
  send_bytes(gigabyte);
  EXPECT_THAT(controls->format_status(), HasSubstr("state: storage_error"));
  std::filesystem::create_directory(directory);
  send_bytes(0);
  EXPECT_FALSE(node.is_paused);
}

TEST_F(OwnerControlsTest, RefusesADamagedStateFile) {
  posix::write_text_file(directory / "owner.toml", "month = 202701\n",
                         posix::FileAccess::owner_only);
  EXPECT_THROW(restart_node(january_end), config_file::ConfigError);
}

}  // namespace
}  // namespace fogrelay::fog_service
