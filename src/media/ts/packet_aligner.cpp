#include "media/ts/packet_aligner.h"

#include <fmt/format.h>

#include <algorithm>

namespace fogrelay {
namespace {

// Random bytes pass this many header checks with a probability below 2^-40.
constexpr std::size_t synchronization_packet_count = 5;
constexpr std::size_t synchronization_size = synchronization_packet_count * ts_packet_size;

bool has_packet_headers(ByteView bytes, std::size_t stride) {
  for (std::size_t index = 0; index < synchronization_packet_count; ++index) {
    const std::size_t offset = index * stride;
    // An adaptation_field_control of 0 is reserved.
    if (offset + 4 > bytes.size() || bytes[offset] != ts_sync_byte ||
        (bytes[offset + 3] & 0x30) == 0) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::vector<PacketRun> PacketAligner::align_bytes(ByteView bytes) {
  append_bytes(buffer_, bytes);
  std::vector<PacketRun> runs;
  ByteView remaining = buffer_;
  while (remaining.size() >= (is_synchronized_ ? ts_packet_size : synchronization_size)) {
    if (is_synchronized_ && remaining[0] != ts_sync_byte) {
      is_synchronized_ = false;
    } else if (is_synchronized_ || has_packet_headers(remaining, ts_packet_size)) {
      if (runs.empty() || !is_synchronized_) {
        runs.push_back({.follows_loss = discarded_size_ > 0});
      }
      is_synchronized_ = true;
      discarded_size_ = 0;
      append_bytes(runs.back().packets, remaining.first(ts_packet_size));
      remaining = remaining.subspan(ts_packet_size);
    } else {
      ++discarded_size_;
      remaining = remaining.subspan(1);
    }
  }
  buffer_.erase(buffer_.begin(), buffer_.end() - static_cast<std::ptrdiff_t>(remaining.size()));
  return runs;
}

std::string describe_invalid_input(ByteView first_bytes) {
  using namespace std::string_view_literals;
  struct Signature {
    std::size_t offset;
    std::string_view bytes;
    std::string_view format;
  };
  constexpr std::array<Signature, 8> signatures{{
      {4, "ftyp", "an MP4 or QuickTime file"},
      {0, "FLV", "FLV"},
      {0, "\x1a\x45\xdf\xa3", "Matroska or WebM"},
      {0, "RIFF", "AVI or WAV"},
      {0, "#EXTM3U", "an HLS playlist"},
      {0, "\0\0\1\xba"sv, "an MPEG program stream"},
      {0, "\0\0\0\1"sv, "a raw H.264 or HEVC stream"},
      {0, "\x80\0\0\0\0\0\0\0"sv, "an SRT handshake, which needs an srt:// source"},
  }};
  if (first_bytes.empty()) {
    return "it is empty";
  }
  const std::string_view text = to_string_view(first_bytes);
  for (const Signature& signature : signatures) {
    if (text.size() > signature.offset &&
        text.substr(signature.offset).starts_with(signature.bytes)) {
      return fmt::format("it looks like {}", signature.format);
    }
  }
  for (const std::size_t stride : {192, 204}) {
    for (std::size_t offset = 0; offset < std::min(stride, first_bytes.size()); ++offset) {
      if (has_packet_headers(first_bytes.subspan(offset), stride)) {
        return fmt::format("its packets have {} bytes instead of 188", stride);
      }
    }
  }
  return fmt::format(
      "it has no {} consecutive 188-byte packets with the sync byte 0x47, and starts "
      "with {:02x}",
      synchronization_packet_count,
      fmt::join(first_bytes.first(std::min<std::size_t>(8, first_bytes.size())), " "));
}

}  // namespace fogrelay
