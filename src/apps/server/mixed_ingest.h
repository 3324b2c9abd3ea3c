// The ingest of an origin: MPEG-TS sources and pulled CMAF sources, behind one interface.
#pragma once

#include "apps/server/server_config.h"

namespace fogrelay::server {

// These two extend ingest::validate_ingest_options and ingest::start_ingest to HTTP sources.
void validate_inputs(const std::vector<ingest::IngestOptions>& inputs);
// `is_origin_active` must be thread-safe.
[[nodiscard]] std::unique_ptr<ingest::Ingest> start_mixed_ingest(
    const OriginFile& file, const ingest::IngestCallbacks& callbacks,
    const std::function<bool()>& is_origin_active);

}  // namespace fogrelay::server
