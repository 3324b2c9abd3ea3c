// Measures what packing saves and costs on MPEG-TS files: packing_benchmark FILE...
// Each file passes through the origin's scanner, chunker and sealer. Prints a Markdown table.
#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>

#include "base/stripes.h"
#include "media/ingest/ts_scanner.h"
#include "roles/origin/chunk_sealer.h"
#include "wire/credentials.h"
#include "wire/stripe_packet.h"

namespace fogrelay {
namespace {

constexpr std::size_t window_chunk_count = 37;  // 2 s at 4 Mbit/s: the playout deadline.
constexpr int repetition_count = 5;

struct ChunkSizes {
  std::size_t payload_size;
  std::size_t wire_size;  // Of its 20 stripes, with all headers.
};

struct Measurement {
  std::vector<ChunkSizes> chunks;
  double origin_seconds = 0;  // CPU time to scan, pack, cut and seal.
  double player_seconds = 0;  // CPU time to decrypt and unpack.
};

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

Measurement relay_stream(ByteView packets, bool pack_chunks) {
  origin::OriginConfig config;
  config.cluster =
      std::make_shared<ClusterInfo>(ClusterInfo{.settings = {.pack_chunks = pack_chunks}});
  config.payload_alignment = containers::ts_packet_size;
  const Settings& settings = config.cluster->settings;
  origin::Chunker chunker(settings, config.payload_alignment, 1, settings.max_chunk_duration);
  origin::ChunkSealer sealer(config);
  Measurement measurement;
  Bytes buffer;
  ByteView unplayed_packets = packets;
  double resume_time = get_cpu_seconds();
  const auto handle_draft = [&](const origin::ChunkDraft& draft) {
    ChunkHeader header;
    const Bytes chunk = sealer.seal_draft({}, draft, {}, header);
    measurement.origin_seconds += get_cpu_seconds() - resume_time;
    const auto key = config.keys->derive_content_key(header.track_id, header.key_id);
    const double open_time = get_cpu_seconds();
    const ByteView payload = open_chunk(chunk, key, buffer).value().payload;
    measurement.player_seconds += get_cpu_seconds() - open_time;
    if (!std::ranges::equal(payload, unplayed_packets.first(payload.size()))) {
      throw std::runtime_error(
          fmt::format("chunk {} was not restored", draft.sequence.get_index()));
    }
    unplayed_packets = unplayed_packets.subspan(payload.size());
    // The first chunks of an epoch have longer headers, which a match amortizes.
    if (draft.sequence.get_index() >= long_header_chunk_count) {
      const std::size_t stripe_wire_size = get_stripe_wire_size(
          settings, draft.sequence, chunk.size() / data_stripe_count, ipv4_udp_overhead);
      measurement.chunks.push_back({payload.size(), data_stripe_count * stripe_wire_size});
    }
    resume_time = get_cpu_seconds();
  };
  ingest::TsScanner([&](const InputData& input) {
    chunker.add_input({}, input, handle_draft);
  }).scan_packets(packets);
  return measurement;
}

// Has the least CPU times of several runs.
Measurement measure_stream(ByteView packets, bool pack_chunks) {
  Measurement best = relay_stream(packets, pack_chunks);
  for (int index = 1; index < repetition_count; ++index) {
    const Measurement next = relay_stream(packets, pack_chunks);
    best.origin_seconds = std::min(best.origin_seconds, next.origin_seconds);
    best.player_seconds = std::min(best.player_seconds, next.player_seconds);
  }
  return best;
}

double get_wire_ratio(std::span<const ChunkSizes> chunks) {
  double payload_size = 0;
  double wire_size = 0;
  for (const ChunkSizes& chunk : chunks) {
    payload_size += static_cast<double>(chunk.payload_size);
    wire_size += static_cast<double>(chunk.wire_size);
  }
  return wire_size / payload_size;
}

void print_row(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  const Bytes packets{std::istreambuf_iterator<char>(file), {}};
  const Measurement plain = measure_stream(packets, false);
  const Measurement packed = measure_stream(packets, true);
  if (packed.chunks.size() < window_chunk_count) {
    throw std::runtime_error(fmt::format("{} is too short: expected at least {} chunks",
                                         path.string(),
                                         long_header_chunk_count + window_chunk_count));
  }
  double worst_ratio = 0;
  for (std::size_t index = 0; index + window_chunk_count <= packed.chunks.size(); ++index) {
    worst_ratio = std::max(
        worst_ratio, get_wire_ratio(std::span{packed.chunks}.subspan(index, window_chunk_count)));
  }
  const double scale = 1e12 / static_cast<double>(packets.size());
  fmt::print("| {} | {:.4f} | {:.4f} | {:.4f} | {:.0f} / {:.0f} | {:.0f} / {:.0f} |\n",
             path.stem().string(), get_wire_ratio(plain.chunks), get_wire_ratio(packed.chunks),
             worst_ratio, plain.origin_seconds * scale, packed.origin_seconds * scale,
             plain.player_seconds * scale, packed.player_seconds * scale);
}

}  // namespace
}  // namespace fogrelay

int main(int argument_count, char** arguments) {
  fmt::print(
      "| Stream | Wire bytes per byte, plain | Packed | Worst {} chunks "
      "| Origin µs per MB, plain / packed | Player µs per MB |\n|---|---|---|---|---|---|\n",
      fogrelay::window_chunk_count);
  try {
    for (int index = 1; index < argument_count; ++index) {
      fogrelay::print_row(arguments[index]);
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}
