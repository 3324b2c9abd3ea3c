// Keeps each track's encoder and codec headers across a restart, and shares them with the other
// origins.
#pragma once

#include "apps/server/codec_header_file.h"
#include "apps/server/server_config.h"
#include "media/ingest/encoder_choice.h"
#include "media/ingest/ingest.h"

namespace fogrelay::server {

struct StoredEncoder {
  ingest::EncoderChoice choice;
  std::string local_host;  // See EncoderChoiceTracker::get_local_host.

  bool operator==(const StoredEncoder&) const = default;
};

class InputKeeper {
 public:
  // Adds the stored state to `file.inputs`. The references must outlive *this. An unreadable file
  // is logged and ignored.
  InputKeeper(OriginFile& file, StateFileWriter& writer, TimePoint now);

  // Call it several times a second.
  void exchange_state(TimePoint now, ingest::Ingest& ingest, origin::Origin& origin);

 private:
  void exchange_track_state(TimePoint now, std::size_t track_index, ingest::Ingest& ingest,
                            origin::Origin& origin);
  void store_choices();

  const origin::OriginConfig& config_;
  StateFileWriter& writer_;
  std::filesystem::path choices_path_;
  // These three are by track index.
  std::vector<CodecHeaderFile> header_files_;
  std::vector<ingest::EncoderChoiceTracker> trackers_;
  std::vector<StoredEncoder> stored_choices_;
};

}  // namespace fogrelay::server
