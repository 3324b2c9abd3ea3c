#include "media/cmaf_gateway/url_rewrite.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <optional>
#include <span>
#include <vector>

namespace fogrelay::cmaf_gateway {
namespace {

constexpr std::string_view whitespace = " \t\r\n";
constexpr std::array<std::string_view, 5> segment_url_attributes{"media", "initialization", "index",
                                                                 "bitstreamSwitching", "sourceURL"};

// Replaces `size` bytes at `offset`, with the gateway's URL or with nothing.
struct Edit {
  std::size_t offset = 0;
  std::size_t size = 0;
  bool is_removal = false;
};

bool starts_with_ignoring_case(std::string_view text, std::string_view prefix) {
  const auto to_lower = [](unsigned char character) { return std::tolower(character); };
  return std::ranges::equal(text.substr(0, prefix.size()), prefix, {}, to_lower, to_lower);
}

// RFC 3986, 4.2: a colon in the first segment ends a scheme.
bool has_own_host(std::string_view url) {
  const std::size_t index = url.find_first_of(":/?#<\"' \r\n");
  return url.starts_with("//") || (index != std::string_view::npos && url[index] == ':');
}

// The size of the scheme and the authority of `url`, if they name one of the rewrite's origins.
std::optional<std::size_t> match_origin(const UrlRewrite& rewrite, std::string_view url) {
  for (std::string_view origin :
       {std::string_view{rewrite.source_origin}, std::string_view{rewrite.gateway_origin}}) {
    if (url.starts_with("//")) origin.remove_prefix(origin.find(':') + 1);
    if (!origin.empty() && starts_with_ignoring_case(url, origin) &&
        url.substr(origin.size()).starts_with('/'))
      return origin.size();
  }
  return std::nullopt;
}

// `has_local_base`: the URL's base is on the gateway.
void add_url_edit(const UrlRewrite& rewrite, std::string_view text, std::size_t offset,
                  bool has_local_base, std::vector<Edit>& edits) {
  const std::string_view url = text.substr(offset);
  if (const std::optional<std::size_t> size = match_origin(rewrite, url)) {
    edits.push_back({offset, *size});
  } else if (url.starts_with('/') && !has_own_host(url) && has_local_base &&
             !rewrite.base_path.empty()) {
    edits.push_back({offset, 0});
  }
}

std::vector<Edit> list_playlist_edits(const UrlRewrite& rewrite, std::string_view text) {
  std::vector<Edit> edits;
  for (std::size_t offset = 0;
       (offset = text.find_first_not_of(whitespace, offset)) != std::string_view::npos;) {
    const std::string_view line = text.substr(offset, text.find('\n', offset) - offset);
    if (!line.starts_with('#')) {
      add_url_edit(rewrite, text, offset, true, edits);
    } else if (line.starts_with("#EXT-X-CONTENT-STEERING") && !rewrite.base_path.empty()) {
      edits.push_back({offset, line.size(), /*is_removal=*/true});
    } else if (line.starts_with("#EXT-X-")) {
      // A quoted string has no escapes, so the quotes alternate.
      bool is_opening = false;
      for (std::size_t index = 0; (index = line.find('"', index)) != std::string_view::npos;) {
        const std::string_view head = line.substr(0, index++);
        is_opening = !is_opening;
        if (is_opening && (head.ends_with("URI=") || head.ends_with("X-ASSET-LIST=")))
          add_url_edit(rewrite, text, offset + index, true, edits);
      }
    }
    offset += line.size();
  }
  return edits;
}

// Finds the URLs of an MPD without an XML library, which the portable library and the pages lack.
// It needs offsets, and accepts any bytes.
class MpdScanner {
 public:
  MpdScanner(const UrlRewrite& rewrite, std::string_view text) : rewrite_{rewrite}, text_{text} {}

  std::vector<Edit> list_edits() {
    while (skip_past("<")) {
      if (const std::string_view rest = text_.substr(offset_); rest.starts_with("!--")) {
        skip_past("-->");
      } else if (rest.starts_with("![CDATA[")) {
        skip_past("]]>");
      } else if (rest.starts_with('/')) {
        skip_past(">");
        close_element();
      } else if (!rest.starts_with('?') && !rest.starts_with('!')) {
        read_start_tag();
      }
    }
    resolve_bases();
    for (const Reference& reference : references_) {
      const Element& scope = elements_[reference.scope_index];
      add_url_edit(rewrite_, text_, reference.offset,
                   reference.is_segment_url ? scope.has_local_segments : scope.has_local_base,
                   edits_);
    }
    std::ranges::stable_sort(edits_, {}, &Edit::offset);
    return std::move(edits_);
  }

 private:
  struct Element {
    std::size_t parent_index = 0;
    std::size_t offset = 0;
    std::string_view name;
    bool has_base_url = false;  // These three concern its BaseURL children.
    bool has_relative_base_url = false;
    bool has_local_base_url = false;
    bool has_local_base = true;       // One of its resolved base URLs is on the gateway.
    bool has_representation = false;  // It is a Representation, or has one below it.
    bool has_local_segments = false;  // A Representation that inherits its URLs has a local base.
  };
  struct Reference {
    std::size_t offset = 0;
    std::size_t scope_index = 0;  // The element whose base applies. 0: the MPD's own URL.
    bool is_segment_url = false;
  };

  bool skip_past(std::string_view delimiter) {
    const std::size_t index = text_.find(delimiter, offset_);
    offset_ = index == std::string_view::npos ? text_.size() : index + delimiter.size();
    return offset_ < text_.size();
  }

  [[nodiscard]] std::size_t find_non_space(std::size_t offset) const {
    return std::min(text_.find_first_not_of(whitespace, offset), text_.size());
  }

  // Without its namespace prefix.
  std::string_view read_name() {
    const std::size_t start = find_non_space(offset_);
    offset_ = std::min(text_.find_first_of(" \t\r\n=/>\"'", start), text_.size());
    const std::string_view name = text_.substr(start, offset_ - start);
    return name.substr(name.find(':') + 1);
  }

  void read_start_tag() {
    elements_.push_back({open_index_, offset_ - 1, read_name()});
    open_index_ = elements_.size() - 1;
    const std::string_view element_name = elements_.back().name;
    for (std::string_view name; !(name = read_name()).empty() && skip_past("=");) {
      offset_ = find_non_space(offset_);
      const std::string_view quote = text_.substr(offset_, 1);
      if (quote != "\"" && quote != "'") break;
      if (std::ranges::count(segment_url_attributes, name) > 0) {
        references_.push_back({offset_ + 1, open_index_, /*is_segment_url=*/true});
      } else if (name == "href" || (name == "value" && element_name == "UTCTiming")) {
        references_.push_back({offset_ + 1});
      }
      ++offset_;
      skip_past(quote);
    }
    skip_past(">");
    text_.substr(0, offset_).ends_with("/>") ? close_element() : read_content();
  }

  void read_content() {
    constexpr std::string_view cdata_start = "<![CDATA[";
    std::size_t offset = find_non_space(offset_);
    if (text_.substr(offset).starts_with(cdata_start))
      offset = find_non_space(offset + cdata_start.size());
    const Element& element = elements_[open_index_];
    if (element.name == "Location" || element.name == "PatchLocation") {
      references_.push_back({offset});
    } else if (element.name == "BaseURL") {
      Element& owner = elements_[element.parent_index];
      owner.has_base_url = true;
      owner.has_relative_base_url |= !has_own_host(text_.substr(offset));
      owner.has_local_base_url |= match_origin(rewrite_, text_.substr(offset)).has_value();
      references_.push_back({offset, owner.parent_index});
    }
  }

  void close_element() {
    const Element& element = elements_[open_index_];
    if (element.name == "ContentSteering" && !rewrite_.base_path.empty())
      edits_.push_back({element.offset, offset_ - element.offset, /*is_removal=*/true});
    open_index_ = element.parent_index;
  }

  // Each element follows its parent in elements_.
  void resolve_bases() {
    for (Element& element : std::span{elements_}.subspan(1)) {
      element.has_local_base =
          element.has_local_base_url || (elements_[element.parent_index].has_local_base &&
                                         (!element.has_base_url || element.has_relative_base_url));
      element.has_representation = element.name == "Representation";
      element.has_local_segments = element.has_representation && element.has_local_base;
    }
    for (std::size_t index = elements_.size() - 1; index > 0; --index) {
      Element& parent = elements_[elements_[index].parent_index];
      parent.has_representation |= elements_[index].has_representation;
      parent.has_local_segments |= elements_[index].has_local_segments;
    }
    for (Element& element : elements_) {
      if (!element.has_representation)
        element.has_local_segments = elements_[element.parent_index].has_local_segments;
    }
  }

  const UrlRewrite& rewrite_;
  std::string_view text_;
  std::size_t offset_ = 0;
  std::vector<Element> elements_{1};  // The first stands for the document.
  std::size_t open_index_ = 0;
  std::vector<Reference> references_;
  std::vector<Edit> edits_;
};

}  // namespace

std::string UrlRewrite::rewrite_urls(std::string_view manifest) const {
  const std::size_t start = manifest.find_first_of("<#");
  const bool is_mpd = start != std::string_view::npos && manifest[start] == '<';
  std::string result;
  std::size_t offset = 0;
  for (const Edit& edit :
       is_mpd ? MpdScanner{*this, manifest}.list_edits() : list_playlist_edits(*this, manifest)) {
    if (edit.offset < offset) continue;  // It is inside a removed element.
    result.append(manifest.substr(offset, edit.offset - offset));
    if (!edit.is_removal) result.append(gateway_origin).append(base_path);
    offset = edit.offset + edit.size;
  }
  return result.append(manifest.substr(offset));
}

}  // namespace fogrelay::cmaf_gateway
