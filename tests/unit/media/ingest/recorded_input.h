// Records the InputData that a scanner or a pipeline delivers.
#pragma once

#include <map>

#include "media/ingest/ingest.h"

namespace fogrelay::ingest {

struct RecordedInput {
  Bytes bytes;
  std::vector<std::size_t> random_access_offsets;
  std::vector<std::size_t> discontinuity_offsets;
  std::vector<Bytes> preambles;
  std::map<std::size_t, std::optional<MediaTime>> media_times;  // By the offset of each run.
  std::vector<std::size_t> damage_offsets;
  bool has_video = false;  // In any input.

  std::function<void(const InputData&)> get_handler() {
    return [this](const InputData& input) {
      if (input.is_random_access) {
        random_access_offsets.push_back(bytes.size());
        preambles.emplace_back(input.preamble.begin(), input.preamble.end());
      }
      if (input.is_discontinuity) discontinuity_offsets.push_back(bytes.size());
      if (input.is_damaged) damage_offsets.push_back(bytes.size());
      media_times[bytes.size()] = input.media_time;
      has_video |= input.has_video;
      containers::append_bytes(bytes, input.bytes);
    };
  }
};

}  // namespace fogrelay::ingest
