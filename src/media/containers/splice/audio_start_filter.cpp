#include "media/containers/splice/audio_start_filter.h"

#include <utility>

#include "media/containers/audio/frame_size.h"
#include "media/containers/ts/pes_reader.h"

namespace fogrelay::containers {
namespace {

// A stream without two headers in this much has another format, and passes unchanged. It holds two
// frames of the largest size, in half-filled packets.
constexpr std::size_t max_held_size = 192 * ts_packet_size;

// The elementary stream in the held packets of one PID.
class HeldAudio {
 public:
  HeldAudio(Codec codec, ByteView packets) : codec_(codec), packets_(packets) {
    PesReader reader;
    for (std::size_t offset = 0; offset < packets.size(); offset += ts_packet_size) {
      const TsPacket packet = parse_ts_packet(packets.subspan(offset, ts_packet_size));
      if (packet.payload.empty()) continue;
      const PesFragment fragment = reader.read_packet(packet);
      if (fragment.header) {
        pes_starts_.push_back({bytes_.size(), fragment.header->packet_size,
                               Bytes(fragment.header_bytes.begin(), fragment.header_bytes.end())});
      }
      if (!pes_starts_.empty()) append_bytes(bytes_, fragment.stream_bytes);
      payloads_.push_back({offset, bytes_.size()});
    }
  }

  // A header whose frame fits into the PES packet suffices while the next one has not arrived.
  [[nodiscard]] bool starts_with_frame() const {
    const std::size_t size = bytes_.size() < audio_header_size ? 0 : read_start_frame_size(0);
    if (size == 0) return false;
    if (size + audio_header_size <= bytes_.size()) return are_headers_alike(0, size);
    const PesStart& pes = pes_starts_.front();
    return pes.packet_size == 0 || pes.header.size() + size <= pes.packet_size;
  }

  // Returns the offset of the first header that the next one confirms, or nullopt if that needs
  // more bytes.
  [[nodiscard]] std::optional<std::size_t> find_first_frame() const {
    for (std::size_t offset = 0; offset + audio_header_size <= bytes_.size(); ++offset) {
      const std::size_t size = read_start_frame_size(offset);
      if (size == 0) continue;
      if (offset + size + audio_header_size > bytes_.size()) break;
      if (are_headers_alike(offset, offset + size)) return offset;
    }
    return std::nullopt;
  }

  // Returns the packets with a first PES packet that starts at `frame_offset`. Its timestamps stay,
  // because they belong to that frame. With `keeps_packet_count`, the earlier packets stay too, but
  // start no PES packet, so that a demuxer ignores them.
  [[nodiscard]] Bytes trim_packets(std::size_t frame_offset, bool keeps_packet_count) const {
    Bytes packets(packets_.begin(), packets_.end());
    if (frame_offset == 0) return packets;
    const PesStart& pes =
        *std::prev(std::ranges::upper_bound(pes_starts_, frame_offset, {}, &PesStart::offset));
    auto payload = std::ranges::upper_bound(payloads_, frame_offset, {}, &Payload::end_offset);
    Bytes pes_start = pes.header;
    append_bytes(pes_start, ByteView{bytes_}.first(payload->end_offset).subspan(frame_offset));
    const std::size_t removed_size = frame_offset - pes.offset;
    write_big_endian<std::uint16_t>(
        &pes_start[4], pes.packet_size > removed_size + 6 ? pes.packet_size - removed_size - 6 : 0);

    const TsPacket last = parse_ts_packet(packets_.subspan(payload->packet_offset, ts_packet_size));
    Bytes new_packets;
    append_pes_packets(new_packets, last.pid, last.continuity_counter, pes_start);
    for (std::size_t end = new_packets.size(); end > 0; end -= ts_packet_size) {
      copy_bytes(ByteView{new_packets}.first(end).last(ts_packet_size),
                 &packets[payload->packet_offset]);
      if (end > ts_packet_size) --payload;
    }
    for (std::size_t offset = 0; offset < payload->packet_offset; offset += ts_packet_size) {
      packets[offset + 1] &= 0xbf;  // payload_unit_start_indicator
    }
    if (!keeps_packet_count) erase_prefix(packets, payload->packet_offset);
    return packets;
  }

 private:
  // Except for packet_offset, offsets are in bytes_.
  struct PesStart {
    std::size_t offset;
    std::size_t packet_size;  // As in PesHeader.
    Bytes header;
  };
  struct Payload {
    std::size_t packet_offset;
    std::size_t end_offset;
  };

  // Returns 0 unless a decoder can start at `offset`, which excludes a dependent E-AC-3 substream.
  [[nodiscard]] std::size_t read_start_frame_size(std::size_t offset) const {
    const ByteView header = ByteView{bytes_}.subspan(offset);
    const std::size_t size = read_audio_frame_size(codec_, header);
    const bool is_dependent = (codec_ == Codec::ac3 || codec_ == Codec::eac3) &&
                              is_eac3_frame(header) && header[2] >> 6 == 1;
    return size <= audio_header_size || is_dependent ? 0 : size;
  }

  [[nodiscard]] bool are_headers_alike(std::size_t offset, std::size_t next_offset) const {
    // The second byte of LATM has bits of the size.
    return read_audio_frame_size(codec_, ByteView{bytes_}.subspan(next_offset)) > 0 &&
           (codec_ == Codec::aac_latm || bytes_[offset + 1] == bytes_[next_offset + 1]);
  }

  Codec codec_;
  ByteView packets_;
  Bytes bytes_;
  std::vector<PesStart> pes_starts_;
  std::vector<Payload> payloads_;
};

}  // namespace

ByteView AudioStartFilter::filter_packets(ByteView packets) {
  std::vector<std::pair<std::size_t, const Stream*>> held_offsets;
  for (std::size_t offset = 0; offset + ts_packet_size <= packets.size();
       offset += ts_packet_size) {
    const ByteView bytes = packets.subspan(offset, ts_packet_size);
    const TsPacket packet = parse_ts_packet(bytes);
    tracker_.handle_packet(packet);
    Stream* stream = find_waiting_stream(packet.pid);
    if (stream == nullptr) continue;
    if (stream->held_packets.empty() && (!packet.is_unit_start || packet.payload.empty())) {
      stream->has_output = true;
      continue;
    }
    append_bytes(stream->held_packets, bytes);
    held_offsets.emplace_back(offset, stream);
  }
  if (held_offsets.empty()) return packets;

  Bytes released_packets;
  for (auto& [pid, stream] : streams_) {
    if (stream.held_packets.empty()) continue;
    const HeldAudio audio(get_codec(pid), stream.held_packets);
    stream.is_delayed = stream.is_delayed || !audio.starts_with_frame();
    if (stream.is_delayed) {
      const std::optional<std::size_t> offset = audio.find_first_frame();
      if (!offset && stream.held_packets.size() < max_held_size) continue;
      append_bytes(released_packets, audio.trim_packets(offset.value_or(0), stream.has_output));
    }
    stream.held_packets = {};
    stream.has_started = stream.has_output = true;
  }
  output_.clear();
  std::size_t copied_size = 0;
  for (const auto& [offset, stream] : held_offsets) {
    if (!stream->is_delayed) continue;
    append_bytes(output_, packets.first(offset).subspan(copied_size));
    copied_size = offset + ts_packet_size;
  }
  const std::size_t whole_size = packets.size() - (packets.size() % ts_packet_size);
  append_bytes(output_, packets.first(whole_size).subspan(copied_size));
  append_bytes(output_, released_packets);
  append_bytes(output_, packets.subspan(whole_size));
  return output_;
}

void AudioStartFilter::restart_streams() {
  for (auto& [pid, stream] : streams_) stream = {.has_output = stream.has_output};
}

AudioStartFilter::Stream* AudioStartFilter::find_waiting_stream(std::uint16_t pid) {
  if (!streams_.contains(pid) && !has_audio_frame_sizes(get_codec(pid))) return nullptr;
  Stream& stream = streams_[pid];
  const bool is_waiting = !stream.held_packets.empty() ||
                          (!stream.has_started && has_audio_frame_sizes(get_codec(pid)));
  return is_waiting ? &stream : nullptr;
}

Codec AudioStartFilter::get_codec(std::uint16_t pid) const {
  const auto stream = std::ranges::find(tracker_.get_streams(), pid, &ElementaryStream::pid);
  return stream == tracker_.get_streams().end() ? Codec::other_data : stream->codec;
}

}  // namespace fogrelay::containers
