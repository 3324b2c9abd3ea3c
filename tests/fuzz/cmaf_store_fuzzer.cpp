// Records, documents and gateway requests: no input crashes a parser, and a document round-trips.
#include <cstdlib>

#include "media/cmaf_gateway/object_response.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  using namespace fogrelay::cmaf;
  const ByteView bytes{data, size};
  const std::string text{to_string_view(bytes)};
  ObjectStore store{{.max_size = 256}};
  store.add_chunk({}, {.payload = bytes});
  for (const auto& [id, object] : store.get_objects()) std::ignore = object.read_bytes(size);
  if (const auto encoded = parse_document(bytes)) std::ignore = decode_content(*encoded, "");
  std::ignore = decode_content({.base_hash = derive_object_id(""), .operations = bytes}, "");
  if (const auto source = parse_source_description(text)) std::ignore = source->find_track(text);

  const std::string previous = text.substr(size / 3, size / 2);
  const Bytes difference = encode_document({"/name", text}, previous);
  if (decode_content(parse_document(difference).value(), previous) != text) std::abort();
  const Bytes compact = encode_compact_document({"/name", text});
  if (decode_content(parse_document(compact).value(), "") != text) std::abort();

  const http::HttpRequest request{.headers = {{"range", "bytes=" + text}}, .target = text};
  std::ignore = create_content_response(cmaf_gateway::parse_object_request(request), "content");
  return 0;
}
