#include "media/remux/ac3_frames.h"

#include "media/containers/audio/frame_size.h"
#include "media/containers/ts/bit_writer.h"
#include "media/containers/ts/nal_unit.h"
#include "media/containers/ts/ts_packet.h"

namespace fogrelay::remux {
namespace {

using containers::ac3_bitrates_kbps;
using containers::AudioConfig;
using containers::BitWriter;
using containers::Codec;

constexpr unsigned sync_word = 0x0b77;
constexpr unsigned ac3_version = 8;  // These two are values of bsid.
constexpr unsigned eac3_version = 16;
constexpr unsigned first_sample_rate_index = 3;  // That of the fscod 0.
constexpr unsigned six_blocks_code = 3;
constexpr unsigned dual_mono_mode = 0;  // These two are values of acmod.
constexpr unsigned stereo_mode = 2;

// The size of cmixlev, surmixlev and dsurmod, which AC-3 has between acmod and lfeon.
unsigned count_mix_level_bits(unsigned mode) {
  return (mode % 2 == 1 && mode != 1 ? 2 : 0) + (mode >= 4 ? 2 : 0) + (mode == stereo_mode ? 2 : 0);
}

// Appends two bytes that make the CRC of everything after the sync word 0.
void append_crc(Bytes& frame) {
  unsigned crc = 0;
  for (const std::uint8_t byte : ByteView(frame).subspan(2)) {
    crc ^= byte << 8U;
    for (int index = 0; index < 8; ++index) crc = (crc << 1) ^ ((crc & 0x8000) != 0 ? 0x18005 : 0);
  }
  containers::append_bytes(frame, to_big_endian(static_cast<std::uint16_t>(crc)));
}

// Writes the fields of a frame up to the last one that is not 0. With all SNR offsets 0, no bits
// are allocated to mantissas, and without dither these decode to 0. Later blocks reuse the first
// one's parameters.
class SilenceWriter {
 public:
  explicit SilenceWriter(const AudioConfig& config)
      : rate_code_(config.sample_rate_index - first_sample_rate_index),
        mode_(config.channel_configuration / 2),
        lfe_count_(config.channel_configuration % 2),
        channel_count_(config.get_channel_count() - lfe_count_),
        program_count_(mode_ == dual_mono_mode ? 2 : 1) {
    writer_.write_bits(sync_word, 16);
  }

  // Section 4.3.
  Bytes write_ac3_fields() {
    constexpr unsigned frame_size_code = 20;  // 192 kbit/s.
    writer_.write_bits(rate_code_, 18);       // After crc1.
    writer_.write_bits(frame_size_code, 6);
    writer_.write_bits(ac3_version, 5);
    writer_.write_bits(mode_, 6);  // After bsmod.
    writer_.write_bits(lfe_count_, count_mix_level_bits(mode_) + 1);
    write_dialogue_levels(3);
    writer_.write_zeros(5);                                      // From copyrightb to addbsie.
    writer_.write_zeros((2 * channel_count_) + program_count_);  // blksw, dithflag and dynrnge.
    writer_.write_bits(0b10, 2);                                 // No coupling.
    if (mode_ == stereo_mode) writer_.write_bits(0b10000, 5);    // No rematrixing.
    write_first_channel_strategies();
    writer_.write_bits(1, lfe_count_);
    write_exponents();
    writer_.write_bits(0x1001, 13);  // baie, its parameters, and snroffste.
    return writer_.take_bytes();
  }

  // Section E.1.2.
  Bytes write_eac3_fields() {
    constexpr unsigned word_count = 384;
    constexpr unsigned later_block_count = 5;
    writer_.write_bits(word_count - 1, 16);  // After strmtyp and substreamid.
    writer_.write_bits(rate_code_, 2);
    writer_.write_bits(six_blocks_code, 2);
    writer_.write_bits(mode_, 3);
    writer_.write_bits(lfe_count_, 1);
    writer_.write_bits(eac3_version, 5);
    write_dialogue_levels(1);
    writer_.write_zeros(3);                    // mixmdate, infomdate and addbsie.
    writer_.write_bits(0b1000'0010'0000, 12);  // Of the syntax flags, expstre and dithflage.
    writer_.write_zeros(mode_ > 1 ? 1 + later_block_count : 0);  // No coupling.
    write_first_channel_strategies();
    writer_.write_zeros(2 * channel_count_ * later_block_count);
    writer_.write_bits(1 << later_block_count, lfe_count_ * (1 + later_block_count));
    writer_.write_zeros((5 * channel_count_) + 11);  // convexpstr, the SNR offsets, blkstrtinfoe.
    writer_.write_zeros(channel_count_ + program_count_ + 1);  // dithflag, dynrnge and spxinu.
    writer_.write_zeros(mode_ == stereo_mode ? 4 : 0);         // No rematrixing.
    write_exponents();
    return writer_.take_bytes();
  }

 private:
  void write_dialogue_levels(unsigned flag_count) {
    for (unsigned index = 0; index < program_count_; ++index) {
      writer_.write_bits(31, 5);
      writer_.write_zeros(flag_count);
    }
  }
  void write_first_channel_strategies() {
    for (unsigned index = 0; index < channel_count_; ++index) writer_.write_bits(3, 2);  // D45.
  }
  // From chbwcod to lfeexps. The lowest bandwidth has six groups of exponents.
  void write_exponents() {
    const auto write_groups = [this](unsigned group_count) {
      constexpr unsigned constant_group = 62;
      writer_.write_bits(15, 4);
      for (; group_count > 0; --group_count) writer_.write_bits(constant_group, 7);
    };
    writer_.write_zeros(6 * channel_count_);
    for (unsigned index = 0; index < channel_count_; ++index) {
      write_groups(6);
      writer_.write_zeros(2);  // gainrng
    }
    if (lfe_count_ > 0) write_groups(2);
  }

  BitWriter writer_;
  unsigned rate_code_;
  unsigned mode_;
  unsigned lfe_count_;
  unsigned channel_count_;  // Without the LFE.
  unsigned program_count_;
};

}  // namespace

std::optional<containers::CodedAudioFrame> parse_ac3_frame(ByteView frame) {
  const bool is_eac3 = containers::is_eac3_frame(frame);
  containers::BitReader reader(frame.subspan(4));
  const unsigned rate_code = reader.read_bits(2);
  if (is_eac3) {
    const bool is_first_independent_substream = (frame[2] & 0x78) == 0;
    if (!is_first_independent_substream || reader.read_bits(2) != six_blocks_code)
      return std::nullopt;
  } else {
    reader.read_bits(14);  // frmsizecod, bsid and bsmod.
  }
  const unsigned mode = reader.read_bits(3);
  reader.read_bits(is_eac3 ? 0 : count_mix_level_bits(mode));
  if (rate_code == 3) return std::nullopt;
  return {{.config = {.codec = is_eac3 ? Codec::eac3 : Codec::ac3,
                      .sample_rate_index = first_sample_rate_index + rate_code,
                      .channel_configuration = (2 * mode) + reader.read_bits(1)},
           .bytes = Bytes(frame.begin(), frame.end())}};
}

// AC-3 also checks its first 5/8. Zeros that follow a CRC of 0 keep it 0, so one CRC serves both.
Bytes write_silent_ac3_frame(const AudioConfig& config) {
  SilenceWriter writer(config);
  Bytes frame = config.codec == Codec::ac3 ? writer.write_ac3_fields() : writer.write_eac3_fields();
  const std::size_t size = containers::read_audio_frame_size(Codec::ac3, frame);
  frame.resize(size / 2);
  append_crc(frame);
  frame.resize(size);
  return frame;
}

// Sections F.4 and F.6. The bitrate is stated as AC-3's highest, because it can change.
Bytes write_ac3_configuration(const AudioConfig& config) {
  const bool is_eac3 = config.codec == Codec::eac3;
  BitWriter writer;
  if (is_eac3) writer.write_bits(ac3_bitrates_kbps.back() << 3, 16);  // With one substream.
  writer.write_bits(config.sample_rate_index - first_sample_rate_index, 2);
  writer.write_bits(is_eac3 ? eac3_version : ac3_version, 5);
  writer.write_bits(config.channel_configuration, is_eac3 ? 9 : 7);  // After bsmod.
  is_eac3 ? writer.write_zeros(8) : writer.write_bits((ac3_bitrates_kbps.size() - 1) << 5, 10);
  return writer.take_bytes();
}

}  // namespace fogrelay::remux
