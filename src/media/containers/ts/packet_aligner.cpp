#include "media/containers/ts/packet_aligner.h"

#include <fmt/format.h>

#include <algorithm>

namespace fogrelay::containers {
namespace {

// Random bytes pass this many header checks with a probability below 2^-40.
constexpr std::size_t synchronization_packet_count = 5;
constexpr std::size_t m2ts_header_size = 4;
constexpr std::size_t m2ts_packet_size = m2ts_header_size + ts_packet_size;
constexpr std::array<std::size_t, 3> packet_sizes = {ts_packet_size, m2ts_packet_size, 204};
constexpr std::size_t synchronization_size = synchronization_packet_count * packet_sizes.back();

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

std::optional<std::size_t> detect_stride(ByteView bytes) {
  for (const std::size_t stride : packet_sizes) {
    if (bytes.size() < synchronization_packet_count * stride ||
        !has_packet_headers(bytes, stride)) {
      continue;
    }
    // The first two bytes of an M2TS timestamp change slowly, and can equal the sync byte.
    const bool is_timestamp = stride == m2ts_packet_size &&
                              (has_packet_headers(bytes.subspan(m2ts_header_size), stride) ||
                               has_packet_headers(bytes.subspan(m2ts_header_size - 1), stride));
    return is_timestamp ? std::nullopt : std::optional(stride);
  }
  return std::nullopt;
}

}  // namespace

Bytes PacketAligner::align_bytes(ByteView bytes) {
  append_bytes(buffer_, bytes);
  Bytes packets;
  ByteView remaining = buffer_;
  while (true) {
    const std::size_t skipped_size = std::min(skip_size_, remaining.size());
    remaining = remaining.subspan(skipped_size);
    skip_size_ -= skipped_size;
    if (remaining.size() < ts_packet_size) {
      break;
    }
    if (!stride_ || remaining[0] != ts_sync_byte) {
      stride_ = detect_stride(remaining);
    }
    if (stride_) {
      append_bytes(packets, remaining.first(ts_packet_size));
      skip_size_ = *stride_;
    } else if (remaining.size() >= synchronization_size) {
      ++discarded_size_;
      skip_size_ = 1;
    } else {
      break;
    }
  }
  erase_prefix(buffer_, buffer_.size() - remaining.size());
  return packets;
}

bool PacketAligner::is_continuation(ByteView bytes) const {
  const std::size_t boundary_skip_size = stride_ == m2ts_packet_size ? m2ts_header_size : 0;
  return stride_ && (!buffer_.empty() || skip_size_ != boundary_skip_size ||
                     bytes.size() <= skip_size_ || bytes[skip_size_] == ts_sync_byte);
}

void PacketAligner::discard_partial_packet() {
  if (stride_) {
    discarded_size_ += buffer_.size();
    buffer_.clear();
  }
}

bool is_packet_sequence(ByteView bytes) {
  return !bytes.empty() && std::ranges::any_of(packet_sizes, [bytes](std::size_t size) {
    return bytes.size() % size == 0 &&
           bytes[size == m2ts_packet_size ? m2ts_header_size : 0] == ts_sync_byte;
  });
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
  return fmt::format(
      "it has no {} consecutive packets of 188, 192 or 204 bytes with the sync byte 0x47, "
      "and starts with {:02x}",
      synchronization_packet_count,
      fmt::join(first_bytes.first(std::min<std::size_t>(8, first_bytes.size())), " "));
}

}  // namespace fogrelay::containers
