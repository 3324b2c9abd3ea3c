// The one TOML reader. It accepts a byte order mark, CRLF and any letter case in keys and
// choices, and each error names the file, the line, the key and the value.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/settings.h"

namespace fogrelay::config_file {

inline constexpr std::size_t max_config_size = 1 << 20;

class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A handle to one table of a parsed document; copies share the document. Pass keys in lower case.
// find_* returns nullopt for an absent key and get_* throws, except that an absent array is empty.
// All methods throw ConfigError for a value of the wrong type or outside [minimum, maximum].
// Several threads may call find_* and get_* at once.
class ConfigTable {
 public:
  [[nodiscard]] static ConfigTable read_file(const std::filesystem::path& path);
  // `source_path` appears in errors, and relative paths in the text start at its directory.
  [[nodiscard]] static ConfigTable parse_text(std::string_view text,
                                              const std::filesystem::path& source_path);

  // Replaces a top-level key with the value of a command-line flag. Call it before any read.
  void override_string(std::string_view key, const std::string& value);
  void override_number(std::string_view key, double value);
  // Adds `key`, which this table must lack.
  void add_integer(std::string_view key, std::int64_t value);

  [[nodiscard]] bool has_key(std::string_view key) const;
  [[nodiscard]] bool is_string(std::string_view key) const;
  [[nodiscard]] bool is_array(std::string_view key) const;
  [[nodiscard]] std::vector<std::string> get_keys() const;  // In lower case.

  [[nodiscard]] std::optional<std::string> find_string(std::string_view key) const;
  [[nodiscard]] std::string get_string(std::string_view key) const;
  [[nodiscard]] std::optional<bool> find_boolean(std::string_view key) const;
  [[nodiscard]] std::optional<std::int64_t> find_integer(std::string_view key, std::int64_t minimum,
                                                         std::int64_t maximum) const;
  [[nodiscard]] std::int64_t get_integer(std::string_view key, std::int64_t minimum,
                                         std::int64_t maximum) const;
  // Accepts an integer or a finite float.
  [[nodiscard]] std::optional<double> find_number(std::string_view key, double minimum,
                                                  double maximum) const;
  [[nodiscard]] double get_number(std::string_view key, double minimum, double maximum) const;
  // Returns the index of the value in `choices`, which are in lower case.
  [[nodiscard]] std::optional<std::size_t> find_choice(
      std::string_view key, const std::vector<std::string_view>& choices) const;
  [[nodiscard]] std::size_t get_choice(std::string_view key,
                                       const std::vector<std::string_view>& choices) const;
  [[nodiscard]] std::optional<Address> find_address(std::string_view key) const;
  [[nodiscard]] Address get_address(std::string_view key) const;
  [[nodiscard]] std::filesystem::path get_directory() const;  // Of the file.
  // A relative path starts at the directory of the file.
  [[nodiscard]] std::optional<std::filesystem::path> find_path(std::string_view key) const;
  [[nodiscard]] std::filesystem::path get_path(std::string_view key) const;
  // The value of `key`, or the trimmed content of the file that `<key>_file` names.
  // Errors never quote the value of a key that contains "token", "secret", "_seed" or "pass".
  [[nodiscard]] std::optional<std::string> find_secret(std::string_view key) const;
  [[nodiscard]] std::string get_secret(std::string_view key) const;
  // A string, number or Boolean as text.
  [[nodiscard]] std::string get_scalar_text(std::string_view key) const;

  [[nodiscard]] std::vector<std::string> get_strings(std::string_view key) const;
  [[nodiscard]] std::vector<double> get_numbers(std::string_view key, double minimum,
                                                double maximum) const;
  [[nodiscard]] std::vector<Address> get_addresses(std::string_view key) const;

  [[nodiscard]] std::optional<ConfigTable> find_table(std::string_view key) const;
  [[nodiscard]] ConfigTable get_table(std::string_view key) const;
  [[nodiscard]] std::vector<ConfigTable> get_tables(std::string_view key) const;  // [[key]]

  // Returns the table as the text of a TOML file, and counts all its keys as read.
  [[nodiscard]] std::string format_entries() const;

  // Throws for the first key, in this table or below, that no find_* or get_* call has read.
  void reject_unknown_keys() const;
  // Throws "<file>:<line>: <key> = <value> is invalid: <reason>".
  [[noreturn]] void reject_value(std::string_view key, std::string_view reason) const;

 private:
  struct Implementation;
  explicit ConfigTable(std::shared_ptr<const Implementation> implementation);
  std::shared_ptr<const Implementation> implementation_;
};

// Passes each entry of the table [settings] in `parent`, if there is one, to apply_setting.
void read_settings(const ConfigTable& parent, Settings& settings);
// Applies "KEY=VALUE" from a --set flag. Throws std::invalid_argument.
void apply_setting_assignment(Settings& settings, std::string_view assignment);

}  // namespace fogrelay::config_file
