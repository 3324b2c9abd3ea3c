#include "media/playback/ts_broadcaster.h"

#include <gtest/gtest.h>

#include "unit/media/containers/ts_builder.h"

namespace fogrelay::playback {
namespace {

struct RecordingStream final : http::HttpStream {
  bool write(http::SharedBytes block) override {
    append_bytes(bytes, *block);
    return true;
  }
  void finish() override {}
  [[nodiscard]] bool is_open() const override { return true; }

  Bytes bytes;
};

struct StreamResponder final : http::HttpResponder {
  void send(http::HttpResponse /*response*/) override {}
  std::shared_ptr<http::HttpStream> start_stream(http::HttpResponse /*head*/,
                                                 http::QueueLimits /*limits*/) override {
    return stream;
  }

  std::shared_ptr<RecordingStream> stream = std::make_shared<RecordingStream>();
};

TEST(TsBroadcasterTest, AMatchEndsOnAWholeFrameAndTheNextStartsAtItsKeyframe) {
  containers::TsBuilder builder;
  const Bytes keyframe = builder.build_video(0, containers::h264_keyframe);
  const Bytes frame = builder.build_video(3000, containers::h264_predicted_slice);
  const Bytes payload = containers::join_bytes({frame, keyframe, frame});
  const auto chunk = std::make_shared<const OwnedChunk>(
      PlayedChunk{.payload = payload, .random_access_offset = frame.size()}, false);
  TsBroadcaster broadcaster;
  StreamResponder responder;
  broadcaster.add_reader({}, responder, /*ends_at_gap=*/false);
  broadcaster.add_chunk({}, chunk);
  broadcaster.end_match();
  broadcaster.add_chunk({}, chunk);
  broadcaster.handle_timeout(TimePoint{10s});
  EXPECT_EQ(responder.stream->bytes, containers::join_bytes({keyframe, keyframe, frame}));
}

}  // namespace
}  // namespace fogrelay::playback
