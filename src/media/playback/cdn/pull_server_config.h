// Where a PullServer listens, and whom it answers.
#pragma once

#include <string>

#include "base/address.h"
#include "drivers/http/tls_context.h"

namespace fogrelay::playback {

struct PullServerConfig {
  Address address;
  std::shared_ptr<http::TlsContext> tls_context;  // Null: no TLS.
  std::string pull_secret;                        // Requests must have it in X-Pull-Secret.
  std::string allowed_origin;                     // For CORS.
  bool allows_unsigned_paths = false;  // For a CDN that authenticates its clients itself.
};

}  // namespace fogrelay::playback
