// Downloads over plain HTTP, for documents that authenticate themselves.
#pragma once

#include "apps/fog_service/limited_process.h"

namespace fogrelay::fog_service {

// Blocks. Throws std::runtime_error unless the server answers with status 200 within `limits`.
[[nodiscard]] std::string download_document(const std::string& url, const ProcessLimits& limits);

}  // namespace fogrelay::fog_service
