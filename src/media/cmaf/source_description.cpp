#include "media/cmaf/source_description.h"

#include "wire/codec.h"

namespace fogrelay::cmaf {
namespace {

using DescriptionMessage = std::variant<SourceDescription>;

bool matches_pattern(std::string_view pattern, std::string_view name) {
  for (const char character : pattern) {
    const std::size_t size = character == '*'
                                 ? std::min(name.find_first_not_of("0123456789"), name.size())
                                 : (name.starts_with(character) ? 1 : 0);
    if (size == 0) return false;
    name.remove_prefix(size);
  }
  return name.empty();
}

}  // namespace

std::optional<TrackId> SourceDescription::find_track(std::string_view object_name) const {
  for (const RenditionPattern& rendition : renditions) {
    if (matches_pattern(rendition.pattern, object_name)) return rendition.track_id;
  }
  return std::nullopt;
}

std::string encode_source_description(const SourceDescription& description) {
  return std::string{to_string_view(encode_message<DescriptionMessage>(description))};
}

std::optional<SourceDescription> parse_source_description(std::string_view content) {
  auto message = decode_message<DescriptionMessage>(to_byte_view(content));
  if (!message) return std::nullopt;
  return std::move(*std::get_if<SourceDescription>(&*message));
}

}  // namespace fogrelay::cmaf
