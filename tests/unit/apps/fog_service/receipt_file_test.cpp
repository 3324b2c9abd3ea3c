#include "apps/fog_service/receipt_file.h"

#include <gtest/gtest.h>

#include "drivers/posix/text_file.h"

namespace fogrelay::fog_service {
namespace {

constexpr std::uint64_t node_id = 7;

class ReceiptFileTest : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directories(directory);
    collector.restore_receipts(now, {{3, {.serial = 5, .byte_count = 1000, .mac = 9}}});
  }
  void TearDown() override { std::filesystem::remove_all(directory); }

  std::filesystem::path directory = testing::TempDir() + "receipts-" + std::to_string(getpid());
  TimePoint now{1h};
  fog::ReceiptCollector collector{{}, {}};
};

TEST_F(ReceiptFileTest, KeepsTheReceiptsOfAnExitForTheSameNode) {
  ReceiptFile{directory, node_id}.store_receipts(now + 2s, collector);
  const std::vector<fog::HeldReceipt> receipts = ReceiptFile{directory, node_id}.read_receipts();
  ASSERT_EQ(receipts.size(), 1);
  EXPECT_EQ(receipts[0].site_id, 3);
  EXPECT_EQ(receipts[0].receipt.mac, 9);
  EXPECT_EQ(receipts[0].age, 2s);
  EXPECT_TRUE(ReceiptFile(directory, node_id + 1).read_receipts().empty());
}

TEST_F(ReceiptFileTest, WritesOnlyOverdueReceiptsAndRemovesConfirmedOnes) {
  ReceiptFile{directory, node_id}.update_file(now + 30s, collector);
  EXPECT_TRUE(std::filesystem::is_empty(directory));
  ReceiptFile{directory, node_id}.update_file(now + 40s, collector);
  {
    ReceiptFile file{directory, node_id};
    EXPECT_EQ(file.read_receipts().size(), 1);
    collector.handle_status(now, 3, {.stored_ranges = {{5, 1}}});
    file.update_file(now + 50s, collector);
  }
  EXPECT_TRUE(std::filesystem::is_empty(directory));
}

TEST_F(ReceiptFileTest, IgnoresATruncatedOrAlteredFile) {
  ReceiptFile{directory, node_id}.store_receipts(now, collector);
  const std::string content = posix::read_text_file(directory / "receipts", 1000);
  for (const std::string& damaged : {std::string{}, content.substr(0, 40), content + "x"}) {
    posix::write_text_file(directory / "receipts", damaged, posix::FileAccess::owner_only);
    EXPECT_TRUE(ReceiptFile(directory, node_id).read_receipts().empty());
  }
}

}  // namespace
}  // namespace fogrelay::fog_service
