#include "apps/server/viewer_state_file.h"

#include <gtest/gtest.h>

#include <fstream>

namespace fogrelay::server {
namespace {

TEST(ViewerStateFileTest, AnUpgradedEdgeWithoutAnyViewerHasLostNoRecords) {
  const std::filesystem::path directory =
      testing::TempDir() + "viewer-state-" + std::to_string(getpid());
  std::filesystem::create_directories(directory);
  EXPECT_EQ(read_viewer_state(directory / "viewers", 100).coverage.start_time_s, 100);
  std::ofstream{directory / "default-stream"} << "main";
  EXPECT_EQ(read_viewer_state(directory / "viewers", 100).coverage.start_time_s, 0);
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace fogrelay::server
