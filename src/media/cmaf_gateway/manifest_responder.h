// Keeps a manifest's URLs below the secret path at which a CMAF stream is served.
#pragma once

#include "drivers/http/http_server.h"

namespace fogrelay::cmaf_gateway {

// If `request` is for a manifest, replaces `responder` with one that inserts `base_path` into each
// URL that would otherwise replace it. `request.target` does not include `base_path`.
void rebase_manifest_response(const std::string& base_path, http::HttpRequest& request,
                              std::shared_ptr<http::HttpResponder>& responder);

}  // namespace fogrelay::cmaf_gateway
