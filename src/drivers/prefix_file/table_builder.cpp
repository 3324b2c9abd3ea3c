#include "drivers/prefix_file/table_builder.h"

#include <fmt/format.h>
#include <uninorm.h>

#include <boost/locale/encoding_utf.hpp>
#include <cctype>
#include <charconv>
#include <memory>
#include <stdexcept>

#include "base/printable_text.h"

namespace fogrelay::prefix_file {
namespace {

constexpr std::size_t max_isp_name_size = 200;

// A column of integers that has empty cells is often saved as decimals. Three zeros could also be a
// group of thousands.
std::string_view remove_zero_fraction(std::string_view text) {
  const std::size_t size = text.find_first_not_of("0123456789");
  if (size == 0 || size == std::string_view::npos) return text;
  const std::string_view rest = text.substr(size);
  return rest == ".0" || rest == ".00" || rest == ",0" || rest == ",00" ? text.substr(0, size)
                                                                        : text;
}

// Returns UTF-8 in Unicode's form NFC, because programs differ in how they store an accent. Other
// encodings stay unchanged.
std::string normalize_name(std::string_view text) {
  std::string name{remove_zero_fraction(text)};
  if (std::ranges::all_of(name, [](unsigned char code) { return code < 0x80; }) ||
      boost::locale::conv::utf_to_utf<char>(name) != name) {
    return name;
  }
  std::size_t size = 0;
  const std::unique_ptr<std::uint8_t, decltype(&std::free)> bytes{
      u8_normalize(UNINORM_NFC, to_byte_view(name).data(), name.size(), nullptr, &size), std::free};
  if (!bytes) throw std::bad_alloc{};
  return {bytes.get(), bytes.get() + size};
}

std::uint32_t parse_site_id(std::string_view text) {
  const std::string_view digits = remove_zero_fraction(text);
  std::uint32_t site_id = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), site_id);
  if (error != std::errc{} || end != digits.data() + digits.size()) {
    reject_value("site_id", text, "expected an integer from 0 to 4294967295, or nothing");
  }
  return site_id;
}

// The name becomes a label of metrics.
void check_isp_name(const std::string& name) {
  if (boost::locale::conv::utf_to_utf<char>(name) != name) {
    reject_value("isp", name, "it is not UTF-8; save the file as CSV UTF-8");
  }
  if (name.size() > max_isp_name_size ||
      std::ranges::any_of(name, [](unsigned char code) { return std::iscntrl(code) != 0; })) {
    reject_value(
        "isp", name,
        fmt::format("expected at most {} bytes and no control character", max_isp_name_size));
  }
}

}  // namespace

void reject_value(std::string_view column, std::string_view value, std::string_view cause) {
  throw std::invalid_argument(
      fmt::format("{} \"{}\" is invalid: {}", column, make_printable(value), cause));
}

Location TableBuilder::parse_location(std::string_view site_id, std::string_view isp,
                                      std::string_view domain) {
  Location location;
  if (!site_id.empty()) location.site_id = parse_site_id(site_id);
  if (!domain.empty()) location.domain_id = derive_name_id(normalize_name(domain));
  if (!isp.empty()) {
    const std::string name = normalize_name(isp);
    location.isp_id = derive_name_id(name);
    const auto [entry, is_new] = isp_names_.try_emplace(*location.isp_id, name);
    if (is_new) check_isp_name(entry->second);
  }
  return location;
}

void TableBuilder::add_row(const PrefixTable::Row& row) {
  if (rows_.size() == max_prefix_count) {
    throw std::invalid_argument(fmt::format("the limit is {} prefixes", max_prefix_count));
  }
  rows_.push_back(row);
}

}  // namespace fogrelay::prefix_file
