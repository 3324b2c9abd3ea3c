// The messages that copy delivery files between sites. The rules of messages.h apply.
#pragma once

#include <string>

#include "base/bytes.h"

namespace fogrelay::inline wire {

// Any server can claim any site id, so the answer goes to the address of `requester_site_id`, on
// the answering server's own channel.
struct FileRequest {
  std::uint64_t nonce = 0;  // Random. Only the addressed server learns it.
  std::uint32_t requester_site_id = 0;
  std::uint32_t owner_site_id = 0;  // Of the server whose directory has the file.
  std::string name;                 // Empty for the snapshot of the owner's directory.
  std::uint32_t offset = 0;
  std::uint64_t copied_hash = 0;  // The content_hash of the last snapshot that is fully copied.
};

struct FilePage {
  std::uint64_t nonce = 0;         // Of the request.
  std::uint64_t content_hash = 0;  // Of the whole file, which may change between two pages.
  Bytes bytes;
  bool is_last = false;
};

}  // namespace fogrelay::inline wire
