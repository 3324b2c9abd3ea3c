#include "media/cmaf_gateway/object_request.h"

#include <utility>

#include "media/cmaf/decimal.h"
#include "media/cmaf/query.h"

namespace fogrelay::cmaf_gateway {
namespace {

std::optional<RequestedRange> parse_range(std::string_view text) {
  constexpr std::string_view unit = "bytes=";
  const std::size_t separator = text.find('-');
  if (!text.starts_with(unit) || separator == std::string_view::npos) return std::nullopt;
  const std::string_view first = text.substr(unit.size(), separator - unit.size());
  const std::string_view last = text.substr(separator + 1);
  const RequestedRange range{cmaf::parse_decimal(first), cmaf::parse_decimal(last)};
  const bool is_valid =
      range.first ? last.empty() || range.last >= range.first : first.empty() && range.last;
  return is_valid ? std::optional{range} : std::nullopt;
}

}  // namespace

std::string ObjectRequest::get_content_type() const {
  constexpr std::array<std::pair<std::string_view, const char*>, 8> types{
      {{".m3u8", "application/vnd.apple.mpegurl"},
       {".mpd", "application/dash+xml"},
       {".vtt", "text/vtt"},
       {".webvtt", "text/vtt"},
       {".ts", "video/mp2t"},
       {".aac", "audio/aac"},
       {".m4a", "audio/mp4"},
       {".cmfa", "audio/mp4"}}};
  for (const auto& [extension, type] : types) {
    if (path.ends_with(extension)) return type;
  }
  return "video/mp4";
}

ObjectRequest parse_object_request(const http::HttpRequest& request) {
  const std::string path = request.target.substr(0, request.target.find('?'));
  ObjectRequest result{path, path, parse_range(request.get_header("range").value_or("")),
                       cmaf::parse_decimal(request.get_query_parameter("_HLS_msn").value_or("")),
                       cmaf::parse_decimal(request.get_query_parameter("_HLS_part").value_or(""))};
  result.name = filter_query(request.target, [](const std::string& name) {
    return !name.starts_with("_HLS_") && name != "CMCD";
  });
  return result;
}

std::string filter_query(const std::string& target,
                         const std::function<bool(const std::string& name)>& is_kept) {
  std::string result = target.substr(0, target.find('?'));
  char separator = '?';
  for (const cmaf::QueryParameter& parameter : cmaf::split_query(target)) {
    if (!is_kept(std::string{parameter.name})) continue;
    result += std::exchange(separator, '&');
    result += parameter.text;
  }
  return result;
}

}  // namespace fogrelay::cmaf_gateway
