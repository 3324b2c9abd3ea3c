#include "media/remux/frame_splitters.h"

#include <utility>

#include "media/containers/audio/frame_size.h"
#include "media/containers/ts/nal_unit.h"
#include "media/containers/ts/video_headers.h"
#include "media/remux/picture_reader.h"

namespace fogrelay::remux {
namespace {

using containers::audio_header_size;
using containers::Codec;

class AccessUnitSplitter final : public containers::FrameSplitter {
 public:
  explicit AccessUnitSplitter(Codec codec) : codec_(codec), picture_reader_(codec) {}

  void split_frames(Bytes& bytes, const FrameHandler& handle_frame) override {
    containers::append_bytes(buffer_, bytes);
    for (; scan_offset_ + unit_prefix_size < buffer_.size(); ++scan_offset_) {
      const ByteView searched = ByteView(buffer_).first(buffer_.size() - unit_prefix_size);
      scan_offset_ = std::min(to_string_view(searched).find('\1', scan_offset_), searched.size());
      if (scan_offset_ == searched.size()) break;
      if (buffer_[scan_offset_ - 1] == 0 && buffer_[scan_offset_ - 2] == 0 &&
          starts_access_unit(ByteView(buffer_).subspan(scan_offset_ + 1, unit_prefix_size))) {
        const std::size_t size = scan_offset_ - (buffer_[scan_offset_ - 3] == 0 ? 3 : 2);
        frame_offset_ += static_cast<std::int64_t>(size);
        handle_frame(picture_reader_.read_picture(ByteView(buffer_).first(size)), frame_offset_);
        containers::erase_prefix(buffer_, size);
        scan_offset_ -= size;
      }
    }
  }

 private:
  // A NAL unit header and first_mb_in_slice.
  static constexpr std::size_t unit_prefix_size = 6;

  // ITU-T H.264, section 7.4.1.2.3, and H.265, section 7.4.2.4.4. The first unit starts none.
  bool starts_access_unit(ByteView unit) {
    const unsigned type = containers::get_nal_type(codec_, unit);
    std::optional<unsigned> slice_position;
    if (codec_ == Codec::h264) {
      if (type == 1 || type == 2 || type == 5) {
        slice_position = containers::BitReader(unit.subspan(1)).read_exp_golomb();
      } else if (type < 6 || type > 9) {
        return false;
      }
    } else {
      const bool is_base_layer = (read_big_endian<std::uint16_t>(unit.data()) & 0x01f8) == 0;
      if (!is_base_layer || (type > 35 && type != 39)) return false;
      const bool is_first_segment = (unit[2] & 0x80) != 0;
      if (type < 32) slice_position = is_first_segment ? 0 : slice_position_.value_or(0) + 1;
    }
    const std::optional<unsigned> previous = std::exchange(slice_position_, slice_position);
    return previous && slice_position <= previous;
  }

  Codec codec_;
  PictureReader picture_reader_;
  Bytes buffer_;                            // From the start of the current access unit.
  std::size_t scan_offset_ = 2;             // Where the next start code can end.
  std::optional<unsigned> slice_position_;  // Of the access unit's last slice.
  std::int64_t frame_offset_ = 0;
};

class AudioSplitter final : public containers::FrameSplitter {
 public:
  explicit AudioSplitter(Codec codec) : codec_(codec) {}

  void split_frames(Bytes& bytes, const FrameHandler& handle_frame) override {
    containers::append_bytes(buffer_, bytes);
    end_offset_ += std::ssize(bytes);
    ByteView unread = buffer_;
    while (unread.size() >= audio_header_size) {
      const std::size_t size = containers::read_audio_frame_size(codec_, unread);
      if (size <= audio_header_size) {
        unread = unread.subspan(1);
        continue;
      }
      if (size > unread.size()) break;
      const ByteView frame = std::exchange(unread, unread.subspan(size)).first(size);
      handle_frame({.bytes = frame}, end_offset_ - std::ssize(unread));
    }
    containers::erase_prefix(buffer_, buffer_.size() - unread.size());
  }

 private:
  Codec codec_;
  Bytes buffer_;
  std::int64_t end_offset_ = 0;
};

class DiscardingSplitter final : public containers::FrameSplitter {
 public:
  void split_frames(Bytes& /*bytes*/, const FrameHandler& /*handle_frame*/) override {}
};

}  // namespace

std::unique_ptr<containers::FrameSplitter> create_splitter(Codec codec) {
  if (has_nal_units(codec)) return std::make_unique<AccessUnitSplitter>(codec);
  if (has_audio_frame_sizes(codec)) return std::make_unique<AudioSplitter>(codec);
  return std::make_unique<DiscardingSplitter>();
}

}  // namespace fogrelay::remux
