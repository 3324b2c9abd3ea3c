#include "config/config_table.h"

#include <fmt/format.h>

// Compiled into this file, so that the static fog node needs no further library.
#define TOML_HEADER_ONLY 1
#define TOML_ENABLE_FORMATTERS 0
#define TOML_MAX_NESTED_VALUES 16
#include <toml++/toml.h>

#include <algorithm>
#include <unordered_set>

#include "config/text_file.h"

namespace fogrelay {
namespace {

constexpr std::size_t max_key_depth = 16;

struct Document {
  std::filesystem::path path;
  toml::table root;
  std::unordered_set<const toml::node*> read_nodes;
};

std::string to_lowercase(std::string_view text) {
  std::string result{text};
  for (char& character : result) {
    if (character >= 'A' && character <= 'Z') character += 'a' - 'A';
  }
  return result;
}

// Shortens `text` and escapes control characters, for an error message.
std::string escape_text(std::string_view text) {
  constexpr std::size_t max_size = 120;
  std::string result;
  for (const char character : text.substr(0, max_size)) {
    const auto code = static_cast<unsigned char>(character);
    result += code < 0x20 || code == 0x7f ? fmt::format("\\x{:02x}", code) : std::string{character};
  }
  return text.size() > max_size ? result + "..." : result;
}

bool is_secret_key(std::string_view key) {
  const std::string name = to_lowercase(key);
  if (name.ends_with("_file")) return false;
  return std::ranges::any_of(std::array{"token", "secret", "_seed", "pass"}, [&](const char* word) {
    return name.find(word) != std::string::npos;
  });
}

std::optional<std::string> format_scalar(const toml::node& node) {
  if (const auto* value = node.as_string()) return value->get();
  if (const auto* value = node.as_integer()) return fmt::to_string(value->get());
  if (const auto* value = node.as_floating_point()) return fmt::to_string(value->get());
  if (const auto* value = node.as_boolean()) return fmt::to_string(value->get());
  return std::nullopt;
}

std::string describe_value(std::string_view key, const toml::node& node) {
  if (node.is_table()) return "(a table)";
  if (node.is_array()) return "(an array)";
  if (is_secret_key(key)) return "(not shown)";
  const std::string text = escape_text(format_scalar(node).value_or("(a date or time)"));
  return node.is_string() ? '"' + text + '"' : text;
}

// toml++ limits the nesting of values, but recurses without a limit over dotted keys.
void check_key_depth(std::string_view text, const std::filesystem::path& path) {
  std::size_t line_number = 1;
  std::size_t dot_count = 0;
  char quote = 0;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '\n') {
      ++line_number;
      dot_count = 0;
      quote = 0;
    } else if (quote != 0) {
      if (character == '\\' && quote == '"' && text.substr(index + 1, 1) != "\n") ++index;
      if (character == quote && quote != '#') quote = 0;
    } else if (character == '"' || character == '\'' || character == '#') {
      quote = character;
    } else if (character == ',' || character == '=') {
      dot_count = 0;
    } else if (character == '.' && ++dot_count >= max_key_depth) {
      throw ConfigError(fmt::format("{}:{}: a key has more than {} parts", path.string(),
                                    line_number, max_key_depth));
    }
  }
}

template <typename Number>
std::optional<Number> convert_number(const toml::node& node, Number minimum, Number maximum) {
  const std::optional<Number> value = node.is_number() ? node.value<Number>() : std::nullopt;
  return value && *value >= minimum && *value <= maximum ? value : std::nullopt;
}

std::optional<std::string> convert_string(const toml::node& node) {
  return node.value_exact<std::string>();
}

std::optional<Address> convert_address(const toml::node& node) {
  return parse_address(convert_string(node).value_or(""));
}

constexpr std::string_view address_description =
    R"(an IP address and port such as "192.0.2.1:7000" or "[2001:db8::1]:7000")";

}  // namespace

struct ConfigTable::Implementation {
  std::shared_ptr<Document> document;
  const toml::table* table = nullptr;
  std::string prefix;  // The path of this table, with a trailing dot.

  [[nodiscard]] std::string format_position(const toml::node& node) const {
    if (!node.source().begin) return "command line";
    return fmt::format("{}:{}", document->path.string(), node.source().begin.line);
  }

  [[nodiscard]] const toml::node* find_node(std::string_view key) const {
    const toml::node* result = nullptr;
    for (const auto& [name, node] : *table) {
      if (name.length() != key.size() || to_lowercase(name.str()) != key) continue;
      if (result != nullptr) {
        throw ConfigError(fmt::format("{}: the key {}{} appears twice, in different letter case",
                                      format_position(node), prefix, escape_text(key)));
      }
      result = &node;
    }
    return result;
  }

  [[nodiscard]] const toml::node* read_node(std::string_view key) const {
    const toml::node* node = find_node(key);
    if (node != nullptr) document->read_nodes.insert(node);
    return node;
  }

  template <typename Value>
  void override_value(std::string_view key, Value value) const {
    toml::table& root = document->root;
    for (auto entry = root.begin(); entry != root.end();) {
      entry = to_lowercase(entry->first.str()) == key ? root.erase(entry) : std::next(entry);
    }
    root.insert(key, std::move(value));
  }

  [[noreturn]] void reject_node(std::string_view key, const toml::node& node,
                                std::string_view reason) const {
    throw ConfigError(fmt::format("{}: {}{} = {} is invalid: {}", format_position(node), prefix,
                                  escape_text(key), describe_value(key, node), reason));
  }

  [[noreturn]] void reject_absence(std::string_view key, std::string_view reason) const {
    throw ConfigError(
        fmt::format("{}: the key {}{} is missing{}{}",
                    prefix.empty() ? document->path.string() : format_position(*table), prefix, key,
                    reason.empty() ? "" : ": ", reason));
  }

  template <typename Value>
  [[nodiscard]] Value require_value(std::string_view key, std::optional<Value> value) const {
    if (!value) reject_absence(key, "");
    return std::move(*value);
  }

  // `convert` returns an optional, which is empty if the node does not match `description`.
  template <typename Converter>
  [[nodiscard]] auto find_value(std::string_view key, std::string_view description,
                                Converter convert) const {
    const toml::node* node = read_node(key);
    if (node == nullptr) return decltype(convert(*node)){};
    auto value = convert(*node);
    if (!value) reject_node(key, *node, fmt::format("expected {}", description));
    return value;
  }

  template <typename Converter>
  [[nodiscard]] auto get_values(std::string_view key, std::string_view description,
                                Converter convert) const {
    std::vector<typename std::invoke_result_t<Converter, const toml::node&>::value_type> values;
    const toml::node* node = read_node(key);
    if (node == nullptr) return values;
    if (!node->is_array()) {
      reject_node(key, *node, fmt::format("expected an array, each element {}", description));
    }
    for (const toml::node& element : *node->as_array()) {
      auto value = convert(element);
      if (!value) {
        reject_node(fmt::format("{}[{}]", key, values.size()), element,
                    fmt::format("expected {}", description));
      }
      values.push_back(std::move(*value));
    }
    return values;
  }

  [[nodiscard]] std::optional<ConfigTable> convert_table(const toml::node& node,
                                                         std::string_view name) const {
    if (!node.is_table()) return std::nullopt;
    return ConfigTable{std::make_shared<Implementation>(
        Implementation{document, node.as_table(), fmt::format("{}{}.", prefix, name)})};
  }
};

ConfigTable::ConfigTable(std::shared_ptr<const Implementation> implementation)
    : implementation_(std::move(implementation)) {}

ConfigTable ConfigTable::read_file(const std::filesystem::path& path) {
  std::string text;
  try {
    text = read_text_file(path, max_config_size);
  } catch (const std::runtime_error& error) {
    throw ConfigError(error.what());
  }
  return parse_text(text, path);
}

ConfigTable ConfigTable::parse_text(std::string_view text,
                                    const std::filesystem::path& source_path) {
  if (text.size() > max_config_size) {
    throw ConfigError(fmt::format("{} exceeds {} bytes", source_path.string(), max_config_size));
  }
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    throw ConfigError(source_path.string() + " is UTF-16: save it as UTF-8");
  }
  check_key_depth(text, source_path);
  auto document = std::make_shared<Document>();
  document->path = source_path;
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw ConfigError(fmt::format("{}:{}:{}: invalid TOML: {}", source_path.string(),
                                  error.source().begin.line, error.source().begin.column,
                                  escape_text(error.description())));
  }
  return ConfigTable{
      std::make_shared<Implementation>(Implementation{document, &document->root, ""})};
}

void ConfigTable::override_string(std::string_view key, const std::string& value) {
  implementation_->override_value(key, value);
}

void ConfigTable::override_number(std::string_view key, double value) {
  implementation_->override_value(key, value);
}

bool ConfigTable::has_key(std::string_view key) const {
  return implementation_->find_node(key) != nullptr;
}

bool ConfigTable::is_string(std::string_view key) const {
  const toml::node* node = implementation_->find_node(key);
  return node != nullptr && node->is_string();
}

bool ConfigTable::is_array(std::string_view key) const {
  const toml::node* node = implementation_->find_node(key);
  return node != nullptr && node->is_array();
}

std::vector<std::string> ConfigTable::get_keys() const {
  std::vector<std::string> keys;
  for (const auto& entry : *implementation_->table) keys.push_back(to_lowercase(entry.first.str()));
  return keys;
}

std::optional<std::string> ConfigTable::find_string(std::string_view key) const {
  return implementation_->find_value(key, "a quoted string", convert_string);
}

std::string ConfigTable::get_string(std::string_view key) const {
  return implementation_->require_value(key, find_string(key));
}

std::optional<bool> ConfigTable::find_boolean(std::string_view key) const {
  return implementation_->find_value(
      key, "true or false", [](const toml::node& node) { return node.value_exact<bool>(); });
}

std::optional<std::int64_t> ConfigTable::find_integer(std::string_view key, std::int64_t minimum,
                                                      std::int64_t maximum) const {
  return implementation_->find_value(
      key, fmt::format("an integer from {} to {}", minimum, maximum),
      [&](const toml::node& node) { return convert_number(node, minimum, maximum); });
}

std::int64_t ConfigTable::get_integer(std::string_view key, std::int64_t minimum,
                                      std::int64_t maximum) const {
  return implementation_->require_value(key, find_integer(key, minimum, maximum));
}

std::optional<double> ConfigTable::find_number(std::string_view key, double minimum,
                                               double maximum) const {
  return implementation_->find_value(
      key, fmt::format("a number from {} to {}", minimum, maximum),
      [&](const toml::node& node) { return convert_number(node, minimum, maximum); });
}

double ConfigTable::get_number(std::string_view key, double minimum, double maximum) const {
  return implementation_->require_value(key, find_number(key, minimum, maximum));
}

std::optional<std::size_t> ConfigTable::find_choice(
    std::string_view key, const std::vector<std::string_view>& choices) const {
  return implementation_->find_value(
      key, fmt::format("one of \"{}\"", fmt::join(choices, "\", \"")),
      [&](const toml::node& node) -> std::optional<std::size_t> {
        const auto choice =
            std::ranges::find(choices, to_lowercase(convert_string(node).value_or("")));
        if (choice == choices.end()) return std::nullopt;
        return static_cast<std::size_t>(choice - choices.begin());
      });
}

std::size_t ConfigTable::get_choice(std::string_view key,
                                    const std::vector<std::string_view>& choices) const {
  return implementation_->require_value(key, find_choice(key, choices));
}

std::optional<Address> ConfigTable::find_address(std::string_view key) const {
  return implementation_->find_value(key, address_description, convert_address);
}

Address ConfigTable::get_address(std::string_view key) const {
  return implementation_->require_value(key, find_address(key));
}

std::optional<std::filesystem::path> ConfigTable::find_path(std::string_view key) const {
  const std::optional<std::string> text = find_string(key);
  if (!text) return std::nullopt;
  if (text->empty() || text->find('\0') != std::string::npos) reject_value(key, "expected a path");
  return implementation_->document->path.parent_path() / *text;
}

std::filesystem::path ConfigTable::get_path(std::string_view key) const {
  return implementation_->require_value(key, find_path(key));
}

std::optional<std::string> ConfigTable::find_secret(std::string_view key) const {
  const std::string file_key = fmt::format("{}_file", key);
  const std::optional<std::filesystem::path> path = find_path(file_key);
  if (!path) return find_string(key);
  if (has_key(key)) reject_value(file_key, fmt::format("{} is set too; keep one of them", key));
  try {
    return read_secret_file(*path);
  } catch (const std::runtime_error& error) {
    reject_value(file_key, error.what());
  }
}

std::string ConfigTable::get_secret(std::string_view key) const {
  std::optional<std::string> secret = find_secret(key);
  if (!secret) implementation_->reject_absence(key, fmt::format("set {0} or {0}_file", key));
  return std::move(*secret);
}

std::string ConfigTable::get_scalar_text(std::string_view key) const {
  return implementation_->require_value(
      key, implementation_->find_value(key, "a string, a number, true or false", format_scalar));
}

std::vector<std::string> ConfigTable::get_strings(std::string_view key) const {
  return implementation_->get_values(key, "a quoted string", convert_string);
}

std::vector<std::int64_t> ConfigTable::get_integers(std::string_view key, std::int64_t minimum,
                                                    std::int64_t maximum) const {
  return implementation_->get_values(
      key, fmt::format("an integer from {} to {}", minimum, maximum),
      [&](const toml::node& node) { return convert_number(node, minimum, maximum); });
}

std::vector<double> ConfigTable::get_numbers(std::string_view key, double minimum,
                                             double maximum) const {
  return implementation_->get_values(
      key, fmt::format("a number from {} to {}", minimum, maximum),
      [&](const toml::node& node) { return convert_number(node, minimum, maximum); });
}

std::vector<Address> ConfigTable::get_addresses(std::string_view key) const {
  return implementation_->get_values(key, address_description, convert_address);
}

std::optional<ConfigTable> ConfigTable::find_table(std::string_view key) const {
  return implementation_->find_value(
      key, fmt::format("a table [{}]", key),
      [&](const toml::node& node) { return implementation_->convert_table(node, key); });
}

ConfigTable ConfigTable::get_table(std::string_view key) const {
  return implementation_->require_value(key, find_table(key));
}

std::vector<ConfigTable> ConfigTable::get_tables(std::string_view key) const {
  std::size_t index = 0;
  return implementation_->get_values(
      key, fmt::format("a table [[{}]]", key), [&](const toml::node& node) {
        return implementation_->convert_table(node, fmt::format("{}[{}]", key, index++));
      });
}

void ConfigTable::reject_unknown_keys() const {
  const Implementation& self = *implementation_;
  const auto check_child = [&self](const toml::node& node, std::string_view name) {
    if (const auto child = self.convert_table(node, name)) child->reject_unknown_keys();
  };
  for (const auto& [key, node] : *self.table) {
    if (!self.document->read_nodes.contains(&node)) {
      throw ConfigError(fmt::format("{}: unknown key {}{} = {}", self.format_position(node),
                                    self.prefix, escape_text(key.str()),
                                    describe_value(key.str(), node)));
    }
    check_child(node, key.str());
    if (const toml::array* array = node.as_array()) {
      for (std::size_t index = 0; index < array->size(); ++index) {
        check_child((*array)[index], fmt::format("{}[{}]", key.str(), index));
      }
    }
  }
}

void ConfigTable::reject_value(std::string_view key, std::string_view reason) const {
  const toml::node* node = implementation_->find_node(key);
  if (node == nullptr) implementation_->reject_absence(key, reason);
  implementation_->reject_node(key, *node, reason);
}

void read_settings(const ConfigTable& parent, Settings& settings) {
  const std::optional<ConfigTable> table = parent.find_table("settings");
  if (!table) return;
  const std::vector<SettingDescription> descriptions = get_setting_descriptions(settings);
  for (const std::string& key : table->get_keys()) {
    const auto description = std::ranges::find(descriptions, key, &SettingDescription::key);
    if (description == descriptions.end()) table->reject_value(key, "there is no such setting");
    try {
      apply_setting(settings, key, table->get_scalar_text(key));
    } catch (const std::invalid_argument&) {
      table->reject_value(key, "expected " + description->range);
    }
  }
}

void apply_setting_assignment(Settings& settings, std::string_view assignment) {
  const std::size_t separator_index = assignment.find('=');
  if (separator_index == std::string_view::npos) {
    throw std::invalid_argument(
        fmt::format("--set \"{}\" is invalid: expected KEY=VALUE", escape_text(assignment)));
  }
  apply_setting(settings, assignment.substr(0, separator_index),
                assignment.substr(separator_index + 1));
}

}  // namespace fogrelay
