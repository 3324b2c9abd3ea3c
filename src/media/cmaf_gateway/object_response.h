// Answers one request for a segment or a part, while its bytes arrive.
#pragma once

#include "media/cmaf/object_store.h"
#include "media/cmaf_gateway/object_request.h"
#include "media/cmaf_gateway/response_prefix.h"

namespace fogrelay::cmaf_gateway {

enum class ResponseState : std::uint8_t {
  waiting,
  complete,
  missing,  // The store cannot complete the response.
  failed,   // The player reads too slowly, and bytes were discarded.
};

class ObjectResponse {
 public:
  // Call it with the same request after each change of the store, while it returns `waiting`.
  [[nodiscard]] ResponseState send_bytes(const ObjectRequest& request,
                                         const cmaf::StoredObject& object,
                                         http::HttpResponder& responder);
  [[nodiscard]] const ResponsePrefix& get_prefix() const { return prefix_; }
  [[nodiscard]] std::uint64_t get_sent_size() const { return sent_size_; }

 private:
  ResponsePrefix prefix_;
  std::uint64_t sent_size_ = 0;
  std::uint64_t version_ = 0;  // Of the object in prefix_.
};

// A response with `content`, or with the requested range of it.
[[nodiscard]] http::HttpResponse create_content_response(const ObjectRequest& request,
                                                         std::string content);
// The head for the bytes from `offset` to `end_offset` of an object that has `size` bytes.
[[nodiscard]] http::HttpResponse create_range_head(const ObjectRequest& request,
                                                   std::uint64_t offset, std::uint64_t end_offset,
                                                   std::optional<std::uint64_t> size);

}  // namespace fogrelay::cmaf_gateway
