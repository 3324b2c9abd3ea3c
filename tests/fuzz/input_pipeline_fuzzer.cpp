// Feeds the input pipeline a series of datagrams. Each record of the input is a selector byte, a
// size byte and a payload, which is wrapped so that it passes the checksums of the outer layers.
#include <spdlog/spdlog.h>

#include "media/containers/ts/program_clock.h"
#include "media/ingest/input_pipeline.h"
#include "unit/media/containers/ts_builder.h"
#include "wire/coding/chunk.h"

namespace fogrelay {
namespace {

Bytes build_datagram(containers::TsBuilder& builder, std::uint8_t selector, const Bytes& payload) {
  const std::int64_t pts = selector * 900;
  switch (selector % 8) {
    case 0:
      builder.video_stream_type = std::array{0x1b, 0x24, 0x02, 0}[selector / 8 % 4];
      return containers::join_bytes({builder.build_tables(), containers::build_null_packets(3)});
    case 1:
      return builder.build_section(containers::pat_pid, 0, payload);
    case 2:
      return builder.build_section(builder.pmt_pid, 2, payload);
    case 3:
      return builder.build_video(pts, payload);
    case 4:
      return builder.build_video(pts, containers::join_bytes({payload, containers::h264_keyframe}));
    case 5:
      return builder.build_audio(pts, payload);
    case 6:
      return containers::join_bytes(
          {{0x80, 33}, payload, builder.build_video(pts, containers::h264_idr_slice)});
    default:
      return payload;
  }
}

}  // namespace
}  // namespace fogrelay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  spdlog::set_level(spdlog::level::off);
  containers::ProgramClock clock;
  ingest::InputPipeline pipeline([&clock](const InputData& input) {
    if (input.preamble.size() > max_preamble_size ||
        input.bytes.size() % containers::ts_packet_size != 0)
      std::abort();
    containers::for_each_packet(input.bytes, [&](ByteView packet) {
      std::ignore = clock.read_packet(containers::parse_ts_packet(packet));
    });
  });
  if (size % 2 == 1) pipeline.enable_aac_insertion();
  containers::TsBuilder builder;
  TimePoint now;
  for (ByteView records(data, size); records.size() >= 2; now += 70ms) {
    const ByteView payload =
        records.subspan(2, std::min<std::size_t>(records[1], records.size() - 2));
    pipeline.add_datagram(
        now, records[0] < 0xc0 ? "first" : "second",
        build_datagram(builder, records[0], Bytes(payload.begin(), payload.end())));
    pipeline.handle_timeout(now);
    records = records.subspan(2 + payload.size());
  }
  return 0;
}
