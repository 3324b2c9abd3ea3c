// Splices arbitrary packets, with switches and skips that the packets' last bytes select.
#include "media/containers/splice/audio_overlap.h"
#include "media/containers/splice/audio_start_filter.h"
#include "media/containers/splice/rendition_splicer.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  using containers::ts_packet_size;
  containers::AudioStartFilter filter;
  containers::RenditionSplicer splicer([&](const PlayedChunk& chunk) {
    if (chunk.is_discontinuity || chunk.precedes_skip) filter.restart_streams();
    if (filter.filter_packets(chunk.payload).size() % ts_packet_size != 0) __builtin_trap();
    if (chunk.payload.size() % ts_packet_size != 0 || chunk.preamble.size() % ts_packet_size != 0 ||
        chunk.random_access_offset.value_or(0) > chunk.payload.size()) {
      __builtin_trap();
    }
  });
  constexpr std::size_t chunk_size = 3 * ts_packet_size;
  containers::AudioOverlap overlap(8 * ts_packet_size);
  PlayedChunk chunk{.can_switch = true};
  for (ByteView bytes{data, size}; bytes.size() >= chunk_size; bytes = bytes.subspan(chunk_size)) {
    const std::uint8_t selector = bytes[chunk_size - 1];
    chunk.sequence = chunk.sequence.get_next();
    chunk.payload = bytes.first(chunk_size);
    chunk.preamble = selector % 2 == 0 ? chunk.payload : ByteView{data, chunk_size};
    chunk.random_access_offset = selector % 3 == 0 ? std::optional(0U) : std::nullopt;
    chunk.is_discontinuity = selector % 31 == 0;
    chunk.frame_end_mask = bytes[chunk_size - 2];
    if (selector % 7 == 0) ++chunk.track_id.value;
    chunk.preamble = overlap
                         .extend_preamble(chunk.track_id.value % 2, {.bytes = chunk.payload,
                                                                     .preamble = chunk.preamble,
                                                                     .switch_point = selector % 4})
                         .preamble;
    if (selector % 13 == 1) {
      splicer.handle_skip(chunk.sequence);
    } else {
      splicer.add_chunk(chunk);
    }
  }
  splicer.flush_packets();
  return 0;
}
