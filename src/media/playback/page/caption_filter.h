// Selects the first caption channel of a CEA-608 field. FFmpeg's decoder would mix it with the
// second channel, the text services and the extended data services (XDS).
#pragma once

#include <cstdint>

namespace fogrelay::playback {

class CaptionFilter {
 public:
  // Takes the field's byte pairs in order, without their parity bits.
  bool accept_pair(std::uint8_t first, std::uint8_t second) {
    if (first == 0 || first >= 0x20) return is_selected_;
    if (first < 0x10 || first >= 0x18) return is_selected_ = false;  // XDS, or the second channel.
    const std::uint8_t command = first == 0x14 || first == 0x15 ? second : 0;
    switch (command) {
      case 0x20:  // Resume caption loading.
      case 0x25:  // Roll-up with 2, 3 and 4 rows.
      case 0x26:
      case 0x27:
      case 0x29:  // Resume direct captioning.
      case 0x2f:  // End of caption.
        is_text_mode_ = false;
        break;
      case 0x2a:  // Text restart.
      case 0x2b:  // Resume text display.
        is_text_mode_ = true;
        break;
      default:
        break;
    }
    is_selected_ = !is_text_mode_;
    // The two erase commands apply to the captions in either mode.
    return is_selected_ || command == 0x2c || command == 0x2e;
  }

 private:
  bool is_text_mode_ = false;
  bool is_selected_ = false;  // Characters belong to the service of the last control code.
};

}  // namespace fogrelay::playback
