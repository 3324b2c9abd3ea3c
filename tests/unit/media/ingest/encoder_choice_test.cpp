// Which of two encoders an origin relays after a restart.
#include "media/ingest/encoder_choice.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "media/ingest/input_pipeline.h"
#include "unit/media/containers/ts_builder.h"

namespace fogrelay::ingest {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

const std::string primary_host = "192.0.2.1";
const std::string backup_host = "192.0.2.2";

class EncoderChoiceTest : public testing::Test {
 protected:
  void start_origin(const EncoderChoice& stored_choice, bool uses_connections) {
    tracker.emplace(now, stored_choice, uses_connections);
    pipeline.set_chosen_encoder("", true);
  }

  // Returns the hosts that were relayed. The packets of `hosts` arrive in that order.
  std::set<std::string> send_frames(Duration duration, const std::vector<std::string>& hosts) {
    std::set<std::string> relayed_hosts;
    for (const TimePoint end_time = now + duration; now < end_time; now += 100ms) {
      for (const std::string& host : hosts) {
        containers::TsBuilder& builder = builders[host];
        pipeline.add_bytes(now, host + ":1", builder.build_tables());
        pipeline.add_bytes(
            now, host + ":1",
            builder.build_video(now.time_since_epoch() / 1ms * 90, containers::h264_keyframe));
      }
      const std::vector<EncoderStatus> encoders = pipeline.list_encoders(now);
      for (const EncoderStatus& encoder : encoders) {
        if (encoder.is_active) relayed_hosts.insert(encoder.get_host());
      }
      tracker.value().update_choice(now, origin, encoders, peer_reports);
      pipeline.set_chosen_encoder(tracker->get_chosen_host(), tracker->is_required());
    }
    return relayed_hosts;
  }

  TimePoint now;
  OriginState origin{.is_active = true};
  std::vector<EncoderReport> peer_reports;
  std::map<std::string, containers::TsBuilder> builders;
  InputPipeline pipeline{[](const InputData&) {}};
  std::optional<EncoderChoiceTracker> tracker;
};

TEST_F(EncoderChoiceTest, TheFirstEncoderIsChosenAndATakeoverReplacesIt) {
  start_origin({}, false);
  EXPECT_THAT(send_frames(200ms, {primary_host, backup_host}), ElementsAre(primary_host));
  EXPECT_THAT(tracker->get_report().choice, FieldsAre(1, primary_host));
  send_frames(1s, {backup_host});
  EXPECT_THAT(send_frames(60s, {primary_host, backup_host}), ElementsAre(backup_host));
  EXPECT_THAT(tracker->get_report().choice, FieldsAre(2, backup_host));
}

TEST_F(EncoderChoiceTest, ALoneOriginWaitsForItsEncoderToReconnect) {
  start_origin({1, primary_host}, true);
  EXPECT_THAT(send_frames(6s, {backup_host}), IsEmpty());
  EXPECT_THAT(send_frames(5s, {backup_host, primary_host}), ElementsAre(primary_host));
}

TEST_F(EncoderChoiceTest, TheBackupReplacesALateEncoderOnlyUntilItArrives) {
  start_origin({1, primary_host}, false);
  EXPECT_THAT(send_frames(2s, {backup_host}), ElementsAre(backup_host));
  send_frames(13s, {backup_host, primary_host});
  EXPECT_THAT(send_frames(30s, {backup_host, primary_host}), ElementsAre(primary_host));
  EXPECT_THAT(tracker->get_report().choice, FieldsAre(1, primary_host));
}

TEST_F(EncoderChoiceTest, TheBackupWaitsWhileTheChosenEncoderSendsOnlyAudio) {
  start_origin({1, primary_host}, true);
  containers::TsBuilder& builder = builders[primary_host];
  for (int index = 0; index < 9; ++index) {
    send_frames(100ms, {backup_host});
    pipeline.add_bytes(now, primary_host + ":1", builder.build_tables());
  }
  EXPECT_THAT(send_frames(15s, {primary_host, backup_host}), ElementsAre(primary_host));
}

TEST_F(EncoderChoiceTest, AnEncoderThatNeverArrivesIsReplaced) {
  start_origin({1, primary_host}, false);
  send_frames(31s, {backup_host});
  EXPECT_THAT(tracker->get_report().choice, FieldsAre(2, backup_host));
}

TEST_F(EncoderChoiceTest, AStandbyWithAnOldChoiceStartsWithTheEncoderOfTheActiveOrigin) {
  origin = {.awaits_peers = true};
  start_origin({1, backup_host}, false);
  EXPECT_THAT(send_frames(500ms, {backup_host}), IsEmpty());
  peer_reports = {{{2, primary_host}, true}};
  EXPECT_THAT(send_frames(10s, {backup_host}), IsEmpty());
  EXPECT_THAT(send_frames(1s, {backup_host, primary_host}), ElementsAre(primary_host));
}

TEST_F(EncoderChoiceTest, AStandbyReturnsToTheEncoderOfTheActiveOriginAfterALoss) {
  origin = {};
  peer_reports = {{{1, primary_host}, true}};
  start_origin({}, false);
  send_frames(2s, {backup_host, primary_host});
  send_frames(1s, {backup_host});
  EXPECT_THAT(send_frames(1s, {backup_host, primary_host}), ElementsAre(backup_host));
  send_frames(15s, {backup_host, primary_host});
  EXPECT_THAT(send_frames(1s, {backup_host, primary_host}), ElementsAre(primary_host));
}

TEST_F(EncoderChoiceTest, ARestartedStandbyRelaysItsOwnAddressOfTheChosenEncoderAtOnce) {
  const std::string local_host = "198.51.100.1";
  origin = {};
  peer_reports = {{{1, primary_host}, true}};
  EncoderChoiceTracker previous_tracker{now, {}, false};
  previous_tracker.update_choice(now, origin, {{{local_host + ":1", true, true}}}, peer_reports);
  tracker.emplace(now, previous_tracker.get_report().choice, false,
                  previous_tracker.get_local_host());
  pipeline.set_chosen_encoder("", true);
  EXPECT_THAT(send_frames(300ms, {backup_host, local_host}), ElementsAre(local_host));
  origin = {.is_active = true};
  send_frames(31s, {backup_host, local_host});
  EXPECT_THAT(tracker->get_report().choice, FieldsAre(1, primary_host));
}

TEST_F(EncoderChoiceTest, OpenBugAStandbyWithAnEmptyDiskRelaysItsOwnAddressOfTheEncoderAtOnce) {
  origin = {};
  peer_reports = {{{1, primary_host}, true}};
  start_origin({}, false);
  const std::set<std::string> hosts = send_frames(5s, {"198.51.100.1"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hosts.size(), 1), "hosts.size()");
}

TEST_F(EncoderChoiceTest, TheChosenHostReplacesALocalHostWhenItArrives) {
  origin = {};
  peer_reports = {{{1, primary_host}, true}};
  start_origin({}, false);
  EXPECT_THAT(send_frames(31s, {backup_host}), ElementsAre(backup_host));
  send_frames(15s, {backup_host, primary_host});
  EXPECT_THAT(send_frames(1s, {backup_host, primary_host}), ElementsAre(primary_host));
  EXPECT_THAT(tracker->get_local_host(), IsEmpty());
}

TEST_F(EncoderChoiceTest, TheReportOfADeadLeaderDoesNotDelayItsSuccessor) {
  peer_reports = {{{1, primary_host}, true}};
  start_origin({1, primary_host}, false);
  EXPECT_THAT(send_frames(2s, {backup_host}), ElementsAre(backup_host));
}

}  // namespace
}  // namespace fogrelay::ingest
