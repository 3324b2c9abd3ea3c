// What several senders of one input relay: which sender, which program, and with which headers.
#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "media/ingest/input_pipeline.h"
#include "unit/media/containers/ts_builder.h"
#include "unit/media/ingest/recorded_input.h"

namespace fogrelay::ingest {
namespace {

using containers::join_bytes;
using containers::TsBuilder;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr Duration frame_interval = 40ms;

// Program N has the video PID 0xN00 and the audio PID 0xN01.
TsBuilder create_program(std::uint16_t number, std::vector<std::uint16_t> listed_numbers = {1, 2}) {
  return {.video_pid = static_cast<std::uint16_t>(number << 8),
          .audio_pid = static_cast<std::uint16_t>((number << 8) + 1),
          .program_number = number,
          .listed_program_numbers = std::move(listed_numbers)};
}

class SenderSelectionTest : public testing::Test {
 protected:
  [[nodiscard]] std::int64_t get_pts() const { return now.time_since_epoch() / 1ms * 90; }
  Bytes build_frame(TsBuilder& builder, const Bytes& units = containers::h264_keyframe) const {
    return builder.build_video(get_pts(), join_bytes({units, Bytes(900, 1)}));
  }
  // Calls `send_frame` for each frame, and polls in between, as a network source does.
  void run_for(Duration duration, const std::function<void()>& send_frame) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      send_frame();
      for (int index = 0; index < 2; ++index) pipeline.handle_timeout(now += frame_interval / 2);
    }
  }
  // The tables list all `programs`, of which the first `absent_count` have no other packet.
  void send_multiplex(const std::string& sender_name, Duration duration, std::size_t absent_count) {
    run_for(duration, [&] {
      for (std::size_t index = 0; index < programs.size(); ++index) {
        pipeline.add_bytes(now, sender_name, programs[index].build_tables());
        if (index >= absent_count)
          pipeline.add_bytes(now, sender_name, build_frame(programs[index]));
      }
    });
  }
  void send_stream(const std::string& sender_name, TsBuilder& builder) {
    pipeline.add_bytes(now, sender_name, builder.build_tables());
    pipeline.add_bytes(now, sender_name, build_frame(builder));
  }
  [[nodiscard]] std::set<std::uint16_t> list_output_pids() const {
    std::set<std::uint16_t> pids;
    containers::for_each_packet(output.bytes, [&](ByteView packet) {
      pids.insert(containers::parse_ts_packet(packet).pid);
    });
    return pids;
  }

  TimePoint now;
  std::vector<TsBuilder> programs{create_program(1), create_program(2)};
  TsBuilder primary = create_program(1, {1});
  TsBuilder backup = create_program(2, {2});
  RecordedInput output;
  InputPipeline pipeline{output.get_handler()};
};

TEST_F(SenderSelectionTest, ASenderThatConnectsDuringAnOutageKeepsTheProgram) {
  send_multiplex("first", 2s, 0);
  pipeline.remove_sender("first");
  send_multiplex("second", 3s, 1);
  const std::size_t keyframe_count = output.preambles.size();
  send_multiplex("second", 1s, 0);
  EXPECT_THAT(list_output_pids(), Not(Contains(0x200)));
  EXPECT_EQ(output.preambles.size(), keyframe_count + 25);
}

TEST_F(SenderSelectionTest, FollowsAnEarlierChoiceUnlessThePatOmitsIt) {
  pipeline.set_chosen_programs({1});
  send_multiplex("encoder", 3s, 1);
  EXPECT_THAT(list_output_pids(), Not(Contains(0x200)));

  programs = {create_program(2, {2, 3}), create_program(3, {2, 3})};
  send_multiplex("encoder", 2s, 0);
  EXPECT_THAT(pipeline.get_chosen_programs(), ElementsAre(1, 2));

  pipeline.set_chosen_programs({3});
  output = {};
  send_multiplex("encoder", 1s, 0);
  EXPECT_THAT(list_output_pids(), ElementsAre(containers::pat_pid, 0x300, 0x1000));
}

TEST_F(SenderSelectionTest, ABackupWithOtherProgramNumbersKeepsTheProgramOfThePrimary) {
  std::vector<TsBuilder> other_programs{create_program(2, {2, 3}), create_program(3, {2, 3})};
  send_multiplex("primary", 2s, 0);
  for (const bool is_disconnected : {false, true}) {
    if (is_disconnected) pipeline.remove_sender("primary");
    programs.swap(other_programs);
    send_multiplex("backup", 2s, 0);
    EXPECT_THAT(list_output_pids(), Contains(0x200));
    EXPECT_THAT(pipeline.get_chosen_programs(), ElementsAre(1, 2));

    programs.swap(other_programs);
    pipeline.remove_sender("backup");
    output = {};
    send_multiplex("primary", 2s, 0);
    EXPECT_THAT(list_output_pids(), Contains(0x100));
    EXPECT_THAT(list_output_pids(), Not(Contains(0x200)));
    EXPECT_THAT(pipeline.get_chosen_programs(), ElementsAre(1, 2));
  }
}

TEST_F(SenderSelectionTest, APrimaryThatReturnsAfterAFallbackKeepsItsFirstDatagram) {
  std::vector<TsBuilder> other_programs{create_program(2, {2, 3}), create_program(3, {2, 3})};
  send_multiplex("primary", 2s, 0);
  pipeline.remove_sender("primary");
  programs.swap(other_programs);
  send_multiplex("backup", 2s, 0);
  pipeline.remove_sender("backup");
  output = {};
  TsBuilder& primary = other_programs.front();
  pipeline.add_bytes(now, "primary", join_bytes({primary.build_tables(), build_frame(primary)}));
  EXPECT_EQ(output.preambles.size(), 1U);
}

TEST_F(SenderSelectionTest, ARestartWithOnlyTheBackupConnectedKeepsTheProgramOfThePrimary) {
  std::vector<TsBuilder> other_programs{create_program(2, {2, 3}), create_program(3, {2, 3})};
  send_multiplex("primary", 2s, 0);
  pipeline.remove_sender("primary");
  programs.swap(other_programs);
  send_multiplex("backup", 2s, 0);

  InputPipeline restarted_pipeline{output.get_handler()};
  restarted_pipeline.set_chosen_programs(pipeline.get_chosen_programs());
  output = {};
  run_for(2s, [&] {
    for (TsBuilder& program : other_programs) {
      restarted_pipeline.add_bytes(now, "primary", program.build_tables());
      restarted_pipeline.add_bytes(now, "primary", build_frame(program));
    }
  });
  EXPECT_THAT(list_output_pids(), Contains(0x100));
  EXPECT_THAT(list_output_pids(), Not(Contains(0x200)));
}

TEST_F(SenderSelectionTest, AnEarlierChoiceThatIsListedAgainDoesNotStopThePlayingProgram) {
  send_multiplex("encoder", 2s, 0);
  programs = {create_program(3, {2, 3}), create_program(2, {2, 3})};
  send_multiplex("encoder", 2s, 0);
  programs = {create_program(1), create_program(2)};
  output = {};
  send_multiplex("encoder", 2s, 1);
  EXPECT_EQ(output.preambles.size(), 50U);
  EXPECT_THAT(pipeline.get_chosen_programs(), ElementsAre(2, 1));
}

TEST_F(SenderSelectionTest, ABackupMultiplexRelaysTheOnlyProgramOfThePrimary) {
  primary = create_program(2, {2});
  run_for(1s, [&] { send_stream("primary", primary); });
  output = {};
  send_multiplex("backup", 2s, 0);
  EXPECT_THAT(list_output_pids(), Contains(0x200));
  EXPECT_THAT(list_output_pids(), Not(Contains(0x100)));
}

TEST_F(SenderSelectionTest, ATestSignalThatHasEndedSelectsNoProgram) {
  primary = create_program(2, {2});
  run_for(1s, [&] { send_stream("test signal", primary); });
  run_for(3s, [] {});
  output = {};
  send_multiplex("encoder", 2s, 0);
  EXPECT_THAT(list_output_pids(), Contains(0x100));
  EXPECT_THAT(list_output_pids(), Not(Contains(0x200)));
}

TEST_F(SenderSelectionTest, ARenditionReturnsToItsDefaultEncoderLaterAfterEachFailure) {
  const auto send_both_streams = [&] {
    send_stream("192.0.2.1:1", primary);
    send_stream("192.0.2.2:1", backup);
  };
  pipeline.set_default_encoder("192.0.2.1");
  run_for(2s, send_both_streams);
  for (const Duration recovery_duration : {10s, 20s, 40s}) {
    run_for(2s, [&] { send_stream("192.0.2.2:1", backup); });
    run_for(recovery_duration, send_both_streams);
    EXPECT_FALSE(pipeline.list_encoders(now).at(0).is_active);
    run_for(5s, send_both_streams);
    EXPECT_TRUE(pipeline.list_encoders(now).at(0).is_active);
  }
}

TEST_F(SenderSelectionTest, ARenditionDoesNotReturnToADefaultEncoderWithShortOutages) {
  pipeline.set_default_encoder("192.0.2.1");
  run_for(2s, [&] { send_stream("192.0.2.1:1", primary); });
  for (int outage_index = 0; outage_index < 10; ++outage_index) {
    run_for(500ms, [&] { send_stream("192.0.2.2:1", backup); });
    run_for(5500ms, [&] {
      send_stream("192.0.2.1:1", primary);
      send_stream("192.0.2.2:1", backup);
    });
    ASSERT_FALSE(pipeline.list_encoders(now).at(0).is_active) << "outage_index " << outage_index;
  }
}

TEST_F(SenderSelectionTest, ASwitchWaitsForTheKeyframeOfALongGop) {
  pipeline.set_preferred_encoder("192.0.2.2");
  run_for(9s, [&] {
    send_stream("192.0.2.1:1", primary);
    pipeline.add_bytes(
        now, "192.0.2.2:1",
        join_bytes({backup.build_tables(), build_frame(backup, containers::h264_predicted_slice)}));
  });
  EXPECT_TRUE(pipeline.list_encoders(now).at(0).is_active);
  Bytes keyframe = backup.build_video(get_pts(), containers::h264_keyframe);
  ASSERT_NE(keyframe[3] & 0x20, 0);  // The stuffing of a short packet is an adaptation field.
  keyframe[5] |= 0x40;               // random_access_indicator
  pipeline.add_bytes(now, "192.0.2.2:1", keyframe);
  EXPECT_TRUE(pipeline.list_encoders(now).at(1).is_active);
}

TEST_F(SenderSelectionTest, AnotherAddressGetsCodecHeadersOnlyIfItSendsTheSameFrames) {
  const Bytes& slice = containers::h264_idr_slice;
  send_stream("192.0.2.1:1", primary);
  TsBuilder second_path = primary;
  const auto send_frame = [&](const std::string& name, TsBuilder& builder, std::uint8_t value) {
    pipeline.add_bytes(
        now, name,
        join_bytes({builder.build_tables(),
                    builder.build_video(get_pts(), join_bytes({slice, Bytes(900, value)}))}));
  };
  run_for(2s, [&] {
    send_frame("192.0.2.1:1", primary, 1);
    send_frame("192.0.2.2:1", backup, 2);
    send_frame("192.0.2.3:1", second_path, 1);
  });
  run_for(1s, [&] { send_frame("192.0.2.2:1", backup, 2); });
  output = {};
  run_for(1s, [&] { send_frame("192.0.2.2:1", backup, 2); });
  EXPECT_FALSE(output.bytes.empty());
  EXPECT_EQ(output.preambles.size(), 0U);

  run_for(2s, [&] { send_frame("192.0.2.3:1", second_path, 1); });
  EXPECT_GT(output.preambles.size(), 0U);
}

TEST_F(SenderSelectionTest, ASenderWithoutCodecHeadersGetsOnlyThoseOfItsOwnEncoder) {
  Bytes backup_parameter_sets = containers::h264_parameter_sets;
  backup_parameter_sets[7] = 0x0b;  // level_idc
  const auto send_backup_frame = [&](const std::string& name, const Bytes& parameter_sets) {
    pipeline.add_bytes(now, name, backup.build_tables());
    pipeline.add_bytes(
        now, name, build_frame(backup, join_bytes({parameter_sets, containers::h264_idr_slice})));
  };
  run_for(2s, [&] {
    send_stream("192.0.2.1:1", primary);
    send_backup_frame("192.0.2.2:1", backup_parameter_sets);
  });
  output = {};
  run_for(1s, [&] { send_backup_frame("192.0.2.2:2", {}); });
  ASSERT_FALSE(output.preambles.empty());
  EXPECT_THAT(to_string_view(output.preambles.back()),
              HasSubstr(to_string_view(backup_parameter_sets)));

  output = {};
  run_for(1s, [&] {
    const Bytes frame = backup.build_video(get_pts() + 9'000'000,
                                           join_bytes({containers::h264_idr_slice, Bytes(900, 1)}));
    pipeline.add_bytes(now, "192.0.2.3:1", join_bytes({backup.build_tables(), frame}));
  });
  EXPECT_FALSE(output.bytes.empty());
  EXPECT_TRUE(output.preambles.empty());
}

TEST_F(SenderSelectionTest, StoredCodecHeadersApplyOnlyToTheSameAddressAndTimeBase) {
  const CodecHeaders stored{"192.0.2.1", containers::Codec::h264, containers::h264_parameter_sets};
  CodecHeaderCache cache;
  cache.restore_headers(stored);
  now += 60s;
  const auto get_parameter_sets = [&](const std::string& host, std::int64_t dts) {
    return cache.update_sender(host, {host, stored.codec, {}, dts, now, now}).parameter_sets;
  };
  EXPECT_EQ(get_parameter_sets("192.0.2.2", get_pts()), Bytes{});
  EXPECT_EQ(get_parameter_sets(stored.host, 0), Bytes{});
  EXPECT_EQ(get_parameter_sets(stored.host, get_pts()), stored.parameter_sets);
}

TEST_F(SenderSelectionTest, SelectsTheFirstProgramAtEachPhaseOfSlowTablesEvenIfOnePmtIsLost) {
  constexpr int table_interval = 12;  // In frames: 0.48 s.
  for (int phase = 0; phase < 2 * table_interval; ++phase) {
    containers::ProgramFilter filter;
    bool has_pat = false;
    bool loses_pmt = phase >= table_interval;
    for (int index = phase; index < phase + 50; ++index, now += frame_interval) {
      Bytes packets = join_bytes({build_frame(programs[0]), build_frame(programs[1])});
      const Bytes tables = programs[index % table_interval == 8 ? 0 : 1].build_tables();
      if (index % table_interval == 0) {
        has_pat = true;
        append_bytes(packets, ByteView(tables).first(containers::ts_packet_size));
      } else if (index % 4 == 0 &&
                 !(has_pat && index % table_interval == 8 && std::exchange(loses_pmt, false))) {
        append_bytes(packets, ByteView(tables).last(containers::ts_packet_size));
      }
      std::ignore = filter.filter_packets(packets);
    }
    EXPECT_EQ(filter.get_selected_number(), 1) << phase;
  }
}

TEST_F(SenderSelectionTest, APauseOfTheReaderOrOfBothSendersKeepsThePrimary) {
  const auto send_backup_first = [this] {
    send_stream("backup", backup);
    send_stream("primary", primary);
  };
  run_for(1s, [this] { send_stream("primary", primary); });
  for (const Duration pause : {300ms, 500ms, 5000ms}) {
    run_for(1s, send_backup_first);
    now += pause;
    for (int index = 0; index < 12; ++index) send_stream("backup", backup);
    run_for(1s, send_backup_first);
    run_for(pause, [] {});
  }
  run_for(1s, send_backup_first);
  EXPECT_THAT(list_output_pids(), Not(Contains(backup.video_pid)));

  run_for(InputPipeline::takeover_timeout, [this] { send_stream("backup", backup); });
  EXPECT_THAT(list_output_pids(), Contains(backup.video_pid));
}

TEST_F(SenderSelectionTest, ASenderThatStartsWithItsTablesGetsTimeForItsFirstFrame) {
  for (int index = 0; index < 5; ++index)
    pipeline.add_bytes(now, "primary", primary.build_tables());
  run_for(200ms, [this] { send_stream("backup", backup); });
  EXPECT_THAT(list_output_pids(), Not(Contains(backup.video_pid)));
  run_for(200ms, [this] {
    pipeline.add_bytes(now, "primary", primary.build_tables());
    send_stream("backup", backup);
  });
  EXPECT_THAT(list_output_pids(), Contains(backup.video_pid));
}

TEST_F(SenderSelectionTest, ABackupThatSendsInBurstsStillTakesOver) {
  for (int index = 0; index < 6; ++index) {
    run_for(1s, [] {});
    send_stream("primary", primary);
    send_stream("backup", backup);
  }
  output = {};
  for (int index = 0; index < 3; ++index) {
    run_for(1s, [] {});
    send_stream("backup", backup);
  }
  EXPECT_THAT(list_output_pids(), Contains(backup.video_pid));
}

TEST_F(SenderSelectionTest, ASenderThatReconnectsWithoutVideoReplacesItsPredecessor) {
  run_for(1s, [this] { send_stream("first", primary); });
  run_for(1200ms, [this] {
    pipeline.add_bytes(now, "second",
                       join_bytes({primary.build_tables(), primary.build_audio(get_pts())}));
  });
  EXPECT_THAT(list_output_pids(), Contains(primary.audio_pid));
}

TEST_F(SenderSelectionTest, ABackupThatSentItsHeadersOnceTakesOverWithThem) {
  Bytes backup_parameter_sets = containers::h264_parameter_sets;
  backup_parameter_sets[7] = 0x1e;  // Another level.
  send_stream("primary", primary);
  pipeline.add_bytes(now, "backup", backup.build_tables());
  pipeline.add_bytes(
      now, "backup",
      build_frame(backup, join_bytes({backup_parameter_sets, containers::h264_idr_slice})));
  const auto send_backup_frame = [this] {
    pipeline.add_bytes(now, "backup", build_frame(backup, containers::h264_idr_slice));
  };
  run_for(3s, [&] {
    send_stream("primary", primary);
    send_backup_frame();
  });
  output = {};
  run_for(1s, send_backup_frame);

  // A viewer who is playing gets no preamble, and one who joins later gets only the preamble.
  for (const Bytes& bytes : {output.bytes, output.preambles.at(5)}) {
    containers::ProgramTracker tracker;
    containers::for_each_packet(bytes, [&](ByteView packet) {
      tracker.handle_packet(containers::parse_ts_packet(packet));
    });
    EXPECT_EQ(tracker.get_program().video.value().pid, backup.video_pid);
    EXPECT_THAT(to_string_view(bytes), HasSubstr(to_string_view(backup_parameter_sets)));
  }
}

TEST_F(SenderSelectionTest, ABackupTakesOverWithoutRepeatedAudioOrUndecodableFrames) {
  backup = primary;
  std::int64_t frame_index = 0;
  const auto send_frame = [&](const std::string& name, TsBuilder& builder) {
    const Bytes& units =
        frame_index % 50 == 0 ? containers::h264_keyframe : containers::h264_predicted_slice;
    pipeline.add_bytes(
        now += 1us, name,
        join_bytes({builder.build_tables(), builder.build_video(frame_index, units),
                    builder.build_audio(frame_index), containers::build_null_packets(5)}));
  };
  run_for(4400ms, [&] {
    if (frame_index > 0) send_frame("backup", backup);
    if (frame_index < 75) send_frame("primary", primary);
    ++frame_index;
  });
  std::map<std::uint16_t, std::vector<std::int64_t>> timestamps;
  containers::for_each_packet(output.bytes, [&](ByteView bytes) {
    const containers::TsPacket packet = containers::parse_ts_packet(bytes);
    if (const auto dts = containers::read_dts(packet)) timestamps[packet.pid].push_back(*dts);
  });
  std::vector<std::int64_t> expected_timestamps(frame_index);
  std::iota(expected_timestamps.begin(), expected_timestamps.end(), 0);
  EXPECT_EQ(timestamps[primary.audio_pid], expected_timestamps);
  std::erase_if(expected_timestamps, [](std::int64_t index) { return index >= 75 && index < 100; });
  EXPECT_EQ(timestamps[primary.video_pid], expected_timestamps);
}

TEST(UnalignedDatagramTest, ParityAndTimestampsThatResembleRtpOrRtcpLoseNoPacket) {
  TsBuilder builder;
  Bytes stream = builder.build_tables();
  for (std::int64_t index = 0; index < 200; ++index) {
    append_bytes(stream, builder.build_video(
                             index, join_bytes({containers::h264_keyframe, Bytes(2000, 1)})));
  }
  for (const Bytes& header : {Bytes{0x80, 33, 0x80, 33}, Bytes{0x80, 200, 0x80, 200}}) {
    for (const bool has_parity : {false, true}) {
      Bytes input;
      containers::for_each_packet(stream, [&](ByteView packet) {
        if (!has_parity) append_bytes(input, header);
        append_bytes(input, packet);
        if (has_parity) append_bytes(input, join_bytes({header, header, header, header}));
      });
      RecordedInput output;
      InputPipeline pipeline(output.get_handler());
      std::size_t size = has_parity ? 6 * 204 : 6 * 192;
      for (ByteView remaining = input; !remaining.empty(); size = 1318) {
        size = std::min(size, remaining.size());
        pipeline.add_datagram({}, "encoder", remaining.first(size));
        remaining = remaining.subspan(size);
      }
      EXPECT_TRUE(output.bytes == stream) << int{header[1]} << " " << has_parity;
    }
  }
}

}  // namespace
}  // namespace fogrelay::ingest
