#include "media/cmaf_ingest/push_url.h"

#include "media/cmaf_ingest/source_puller.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr std::size_t min_key_size = 16;

bool is_key_character(unsigned char character) {
  return std::isalnum(character) != 0 || character == '-' || character == '_';
}

}  // namespace

PushUrl parse_push_url(std::string_view source) {
  source.remove_prefix(source.find("://") + 3);
  const std::size_t key_start = source.find('/') + 1;
  const std::size_t path_start = source.find('/', key_start);
  const std::optional<Address> address = parse_address(source.substr(0, key_start - 1));
  if (!address || address->port == 0 || path_start == std::string_view::npos ||
      source.find_first_of("?#") != std::string_view::npos) {
    throw SourceError{"the input is invalid: expected push://IP:PORT/KEY/PATH, without a query"};
  }
  const std::string_view key = source.substr(key_start, path_start - key_start);
  if (key.size() < min_key_size || !std::ranges::all_of(key, is_key_character)) {
    throw SourceError{
        "the key in push://IP:PORT/KEY/PATH must have at least {} letters, digits, "
        "'-' or '_'",
        min_key_size};
  }
  return {*address, std::string{key},
          parse_manifest_url(
              fmt::format("http://{}{}", format_address(*address), source.substr(path_start)))};
}

}  // namespace fogrelay::cmaf_ingest
