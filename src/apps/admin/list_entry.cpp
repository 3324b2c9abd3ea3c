#include "apps/admin/list_entry.h"

#include <fmt/format.h>

#include <array>
#include <boost/locale/utf.hpp>
#include <stdexcept>

#include "base/printable_text.h"

namespace fogrelay::admin {
namespace {

namespace utf = boost::locale::utf;

enum class Scope : std::uint8_t { anywhere, at_either_end, without_brackets };

struct CharacterRange {
  utf::code_point first = 0;
  utf::code_point last = 0;
  std::string_view description;
  Scope scope = Scope::anywhere;
};

// The first range that contains a character describes it.
constexpr auto refused_ranges = std::to_array<CharacterRange>({
    {'\t', '\t', "a tab"},
    {'\n', '\n', "a line feed"},
    {'\r', '\r', "a carriage return"},
    {0x00, 0x1F, "a control character"},
    {0x7F, 0x9F, "a control character"},
    {' ', ' ', "a leading or trailing space", Scope::at_either_end},
    {'"', '"', "a quotation mark"},
    {'\'', '\'', "a quotation mark", Scope::at_either_end},
    {0x2018, 0x201F, "a quotation mark", Scope::at_either_end},
    {',', ',', "a comma", Scope::without_brackets},
    {';', ';', "a semicolon", Scope::without_brackets},
    {0xA0, 0xA0, "a no-break space"},
    {0xFEFF, 0xFEFF, "a byte order mark"},
    {0xAD, 0xAD, "an invisible character"},
    {0x2000, 0x200F, "an invisible character"},
    {0x2028, 0x202F, "an invisible character"},
    {0x205F, 0x206F, "an invisible character"},
    {0x3000, 0x3000, "an ideographic space"},
});

// Returns an empty text if `text` is valid.
std::string describe_defect(std::string_view text) {
  const bool has_brackets = text.starts_with('[') && text.ends_with(']');
  for (const auto* cursor = text.begin(); cursor != text.end();) {
    const bool is_first = cursor == text.begin();
    const utf::code_point character = utf::utf_traits<char>::decode(cursor, text.end());
    if (character == utf::illegal || character == utf::incomplete) return "is not UTF-8";
    for (const CharacterRange& range : refused_ranges) {
      const bool is_in_scope = range.scope == Scope::at_either_end
                                   ? is_first || cursor == text.end()
                                   : range.scope == Scope::anywhere || !has_brackets;
      if (is_in_scope && character >= range.first && character <= range.last)
        return fmt::format("contains {} (U+{:04X})", range.description, character);
    }
  }
  return "";
}

}  // namespace

void validate_list_entry(std::string_view text, std::string_view advice) {
  const std::string defect = describe_defect(text);
  if (defect.empty()) return;
  throw std::invalid_argument(fmt::format("the argument <{}> {}; nothing was changed{}",
                                          make_printable(text), defect, advice));
}

}  // namespace fogrelay::admin
