#include "media/cmaf_gateway/object_response.h"

#include <fmt/format.h>

#include <utility>

#include "media/cmaf_gateway/cors.h"

namespace fogrelay::cmaf_gateway {
namespace {

// RFC 8673 ends the range of a growing object with a very large value.
constexpr std::uint64_t unknown_end_offset = std::uint64_t{1} << 53;

struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t end_offset = 0;
};

// A suffix range needs `size`.
Extent resolve_range(const std::optional<RequestedRange>& range,
                     std::optional<std::uint64_t> size) {
  const std::uint64_t limit = size.value_or(unknown_end_offset);
  if (!range) return {0, limit};
  if (!range->first) return {limit - std::min(limit, range->last.value_or(0)), limit};
  return {*range->first, std::min(limit, range->last.value_or(limit) + 1)};
}

}  // namespace

http::HttpResponse create_range_head(const ObjectRequest& request, std::uint64_t offset,
                                     std::uint64_t end_offset, std::optional<std::uint64_t> size) {
  http::HttpResponse head = add_cors_headers(
      {.content_type = request.get_content_type(), .headers = {{"Accept-Ranges", "bytes"}}});
  if (!request.range || (offset == 0 && !request.range->last && !size)) return head;
  head.status = offset < end_offset ? 206 : 416;
  head.headers.emplace_back(
      "Content-Range",
      fmt::format("bytes {}/{}",
                  offset < end_offset ? fmt::format("{}-{}", offset, end_offset - 1) : "*",
                  size ? std::to_string(*size) : "*"));
  return head;
}

http::HttpResponse create_content_response(const ObjectRequest& request, std::string content) {
  const auto [offset, end_offset] = resolve_range(request.range, content.size());
  http::HttpResponse response = create_range_head(request, offset, end_offset, content.size());
  if (offset < end_offset) response.body = std::move(content.erase(end_offset).erase(0, offset));
  return response;
}

ResponseState ObjectResponse::send_bytes(const ObjectRequest& request,
                                         const cmaf::StoredObject& object,
                                         http::HttpResponder& responder) {
  std::shared_ptr<http::HttpStream>& stream = prefix_.stream;
  if (std::exchange(version_, object.get_version()) != object.get_version() && stream)
    return ResponseState::missing;
  const auto [offset, end_offset] = resolve_range(request.range, object.get_size());
  std::uint64_t position = offset + prefix_.body.size;
  std::vector<ByteView> blocks;
  while (position < end_offset) {
    const cmaf::ReadResult result = object.read_bytes(position);
    if (result.status == cmaf::ReadStatus::missing) return ResponseState::missing;
    if (result.status != cmaf::ReadStatus::available) break;
    blocks.push_back(
        result.bytes.first(std::min<std::uint64_t>(result.bytes.size(), end_offset - position)));
    position += blocks.back().size();
  }
  const bool is_complete = position >= end_offset;
  sent_size_ = position - offset;
  if (!stream) {
    // The head of a closed range must state where the object really ends.
    if (!is_complete && (blocks.empty() || end_offset <= max_object_size))
      return ResponseState::waiting;
    http::HttpResponse head = create_range_head(request, offset, end_offset, object.get_size());
    if (is_complete) {
      std::ranges::transform(blocks, std::back_inserter(head.body_blocks),
                             http::copy_to_shared_bytes);
      responder.send(std::move(head));
      return ResponseState::complete;
    }
    head.is_chunked = true;
    prefix_.offset = offset;
    stream = responder.start_stream(std::move(head), response_queue_limits);
  }
  for (const ByteView block : blocks) {
    if (!stream->write(http::copy_to_shared_bytes(block))) return ResponseState::failed;
    prefix_.body.add_bytes(block);
  }
  if (!is_complete && stream->is_open()) return ResponseState::waiting;
  stream->finish();
  return ResponseState::complete;
}

}  // namespace fogrelay::cmaf_gateway
