#include "drivers/prefix_file/csv_reader.h"

#include <csv.h>
#include <fmt/format.h>

#include <cctype>
#include <stdexcept>

#include "drivers/prefix_file/table_builder.h"

namespace fogrelay::prefix_file {
namespace {

constexpr std::string_view delimiters = ",;\t|";
constexpr std::size_t max_preamble_size = 1 << 16;  // Title rows and the header.
constexpr std::size_t max_row_size = 1 << 16;

enum Column : std::uint8_t { prefix_column, site_column, isp_column, domain_column, column_count };
constexpr std::array<std::string_view, column_count> column_names{"prefix", "site_id", "isp",
                                                                  "domain_id"};
// In lower case, and with only letters and digits.
constexpr auto column_titles = std::to_array<std::pair<std::string_view, Column>>({
    {"prefix", prefix_column},
    {"network", prefix_column},
    {"cidr", prefix_column},
    {"subnet", prefix_column},
    {"siteid", site_column},
    {"site", site_column},
    {"isp", isp_column},
    {"ispid", isp_column},
    {"domain", domain_column},
    {"domainid", domain_column},
    {"failuredomain", domain_column},
});

using Cells = std::vector<std::string>;

// Returns the words of `text` with one space between them.
std::string normalize_spaces(std::string_view text) {
  constexpr std::string_view no_break_space = "\u00a0";
  std::string result;
  bool follows_space = false;
  while (!text.empty()) {
    const bool is_no_break_space = text.starts_with(no_break_space);
    const bool is_space =
        is_no_break_space || std::isspace(static_cast<unsigned char>(text[0])) != 0;
    if (!is_space && follows_space && !result.empty()) result += ' ';
    if (!is_space) result += text[0];
    follows_space = is_space;
    text.remove_prefix(is_no_break_space ? no_break_space.size() : 1);
  }
  return result;
}

// What spreadsheets, databases and data frames write for a missing value, in lower case.
constexpr auto missing_value_texts = std::to_array<std::string_view>(
    {"#n/a", "#ref!", "#value!", "#name?", "#null!", "#num!", "#div/0!", "n/a", "na", "nan", "null",
     "(null)", "none", "\\n", "-"});

bool is_missing_value(std::string_view cell) {
  return std::ranges::any_of(missing_value_texts, [&](std::string_view text) {
    return std::ranges::equal(cell, text, {},
                              [](unsigned char code) { return std::tolower(code); });
  });
}

class RowReader {
 public:
  RowReader(std::string_view text, char delimiter) : rest_(text), delimiter_(delimiter) {
    csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI);
    csv_set_delim(&parser_, static_cast<unsigned char>(delimiter));
  }
  RowReader(const RowReader&) = delete;
  RowReader& operator=(const RowReader&) = delete;
  ~RowReader() { csv_free(&parser_); }

  // Returns nullptr after the last row. Skips empty lines and comments.
  const Cells* read_row() {
    cells_.clear();
    is_complete_ = false;
    for (std::size_t row_size = 0; !is_complete_ && !rest_.empty();) {
      const std::string_view line = take_line();
      if (row_size == 0) {
        const bool is_comment =
            line.starts_with('#') && !is_missing_value(line.substr(0, line.find(delimiter_)));
        if (is_comment || line.find_first_not_of(" \t\r\n") == line.npos) continue;
        row_line_number_ = line_count_;
      }
      row_size += line.size();
      if (row_size > max_row_size) {
        throw std::invalid_argument(
            fmt::format("the row exceeds {} bytes, or lacks a closing quote", max_row_size));
      }
      if (csv_parse(&parser_, line.data(), line.size(), add_cell, end_row, this) != line.size()) {
        throw std::invalid_argument("a quote must enclose a whole cell, or be doubled inside one");
      }
    }
    if (!is_complete_ && csv_fini(&parser_, add_cell, end_row, this) != 0) {
      throw std::invalid_argument("the row lacks a closing quote");
    }
    return is_complete_ ? &cells_ : nullptr;
  }
  // Of the first line of the last row.
  [[nodiscard]] std::uint32_t get_line_number() const { return row_line_number_; }

 private:
  std::string_view take_line() {
    const auto* end =
        std::ranges::find_if(rest_, [](char code) { return code == '\n' || code == '\r'; });
    const auto size = static_cast<std::size_t>(end - rest_.begin());
    const std::string_view line =
        rest_.substr(0, size + (rest_.substr(size).starts_with("\r\n") ? 2 : 1));
    rest_.remove_prefix(line.size());
    ++line_count_;
    return line;
  }
  static void add_cell(void* data, std::size_t size, void* reader) {
    static_cast<RowReader*>(reader)->cells_.emplace_back(
        normalize_spaces({static_cast<const char*>(data), size}));
  }
  static void end_row(int /*terminator*/, void* reader) {
    static_cast<RowReader*>(reader)->is_complete_ = true;
  }

  csv_parser parser_{};
  std::string_view rest_;
  char delimiter_;
  Cells cells_;
  bool is_complete_ = false;
  std::uint32_t line_count_ = 0;
  std::uint32_t row_line_number_ = 0;
};

std::optional<Column> find_column(std::string_view cell) {
  std::string title;
  for (const unsigned char code : cell) {
    if (std::isalnum(code) != 0) title += static_cast<char>(std::tolower(code));
  }
  for (const auto& [known_title, column] : column_titles) {
    if (title == known_title) return column;
  }
  return std::nullopt;
}

// Returns the first row that names the prefix column and another one, or nullptr.
const Cells* find_header(RowReader& reader) {
  while (const Cells* cells = reader.read_row()) {
    const auto has_title = [&](auto is_match) {
      return std::ranges::any_of(*cells, is_match, find_column);
    };
    if (has_title([](auto column) { return column == prefix_column; }) &&
        has_title([](auto column) { return column > prefix_column; })) {
      return cells;
    }
  }
  return nullptr;
}

char find_delimiter(std::string_view text) {
  for (const char delimiter : delimiters) {
    try {
      RowReader reader{text.substr(0, max_preamble_size), delimiter};
      if (find_header(reader) != nullptr) return delimiter;
    } catch (const std::invalid_argument&) {
      continue;  // Quoted cells are malformed with any other delimiter than the file's.
    }
  }
  throw std::invalid_argument(
      fmt::format("expected CSV in UTF-8 with the header row {}", fmt::join(column_names, ",")));
}

class Header {
 public:
  explicit Header(Cells cells) : cells_(std::move(cells)) {
    const std::string* unknown_title = nullptr;
    for (std::size_t index = 0; index < cells_.size(); ++index) {
      const std::optional<Column> column = find_column(cells_[index]);
      if (!column) {
        if (!cells_[index].empty()) unknown_title = &cells_[index];
      } else if (std::exchange(indices_.at(*column), index)) {
        reject_value("the title", cells_[index],
                     fmt::format("an earlier column is {} too", column_names.at(*column)));
      }
    }
    const auto* missing = std::ranges::find(indices_, std::optional<std::size_t>{});
    if (unknown_title != nullptr && missing != indices_.end()) {
      reject_value("the title", *unknown_title,
                   fmt::format("rename it if it means {0}, or else add an empty column {0}",
                               column_names.at(missing - indices_.begin())));
    }
  }

  [[nodiscard]] bool is_repeated_by(const Cells& cells) const { return cells == cells_; }
  void check_size(const Cells& cells) const {
    for (std::size_t index = cells_.size(); index < cells.size(); ++index) {
      if (cells[index].empty()) continue;
      reject_value("the cell", cells[index],
                   fmt::format("the header has only {} columns", cells_.size()));
    }
  }
  [[nodiscard]] std::string_view get_cell(const Cells& cells, Column column) const {
    const std::size_t index = indices_.at(column).value_or(cells.size());
    return index < cells.size() ? cells[index] : std::string_view{};
  }

 private:
  Cells cells_;
  std::array<std::optional<std::size_t>, column_count> indices_;
};

Prefix parse_prefix_cell(std::string_view cell) {
  try {
    return parse_prefix(cell);
  } catch (const std::invalid_argument& error) {
    reject_value("prefix", cell, error.what());
  }
}

}  // namespace

PrefixTable parse_prefix_csv(std::string_view text) {
  constexpr std::string_view byte_order_mark = "\ufeff";
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  if (text.substr(0, max_preamble_size).find('\0') != std::string_view::npos) {
    throw std::invalid_argument(
        "it has null bytes, as UTF-16 and UTF-32 do; save the file as CSV UTF-8");
  }
  RowReader reader{text, find_delimiter(text)};
  TableBuilder builder;
  try {
    const Cells* cells = find_header(reader);
    const Header header{cells != nullptr ? *cells : Cells{}};
    while ((cells = reader.read_row()) != nullptr) {
      if (std::ranges::all_of(*cells, &std::string::empty) || header.is_repeated_by(*cells))
        continue;
      header.check_size(*cells);
      const auto get_cell = [&](Column column) {
        const std::string_view cell = header.get_cell(*cells, column);
        return is_missing_value(cell) ? std::string_view{} : cell;
      };
      builder.add_row({.prefix = parse_prefix_cell(header.get_cell(*cells, prefix_column)),
                       .location = builder.parse_location(
                           get_cell(site_column), get_cell(isp_column), get_cell(domain_column)),
                       .number = reader.get_line_number()});
    }
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("line {}: {}", reader.get_line_number(), error.what()));
  }
  return std::move(builder).build_table();
}

}  // namespace fogrelay::prefix_file
