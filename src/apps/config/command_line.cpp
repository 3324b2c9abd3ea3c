#include "apps/config/command_line.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <cmath>

namespace fogrelay::config {
namespace {

// CLI11 expands "[a,b]" into a list, unless another character follows. No argument contains this
// one.
constexpr char bracket_guard = '\0';

// CLI11 converts with base 0, wraps a negative number into an unsigned one, and saturates.
template <typename Integer>
std::string normalize_integer(std::string& text, std::string_view expected) {
  const char* end = text.data() + text.size();
  Integer value = 0;
  const auto result = std::from_chars(text.data() + (text.starts_with('+') ? 1 : 0), end, value);
  if (result.ec != std::errc{} || result.ptr != end) {
    return fmt::format("\"{}\" is not {}", text, expected);
  }
  text = std::to_string(value);
  return "";
}

std::string check_decimal_number(const std::string& text) {
  char* end = nullptr;
  const bool is_valid = text.find_first_not_of("0123456789+-.eE") == std::string::npos &&
                        std::isfinite(std::strtod(text.c_str(), &end)) && *end == '\0';
  return is_valid ? "" : fmt::format("\"{}\" is not a number in decimal notation", text);
}

// Returns the error, or an empty text.
std::string normalize_value(const std::string& type_name, std::string& text) {
  if (text.ends_with(bracket_guard)) text.pop_back();
  if (text.empty()) return type_name == optional_text_type ? "" : "the value is empty";
  if (type_name == "INT") return normalize_integer<std::int64_t>(text, "a decimal integer");
  if (type_name == "UINT") {
    return normalize_integer<std::uint64_t>(text, "a non-negative decimal integer");
  }
  return type_name == "FLOAT" || type_name == "NUMBER" ? check_decimal_number(text) : "";
}

void add_validators(CLI::App& root) {
  for (std::vector<CLI::App*> commands{&root}; !commands.empty();) {
    CLI::App* command = commands.back();
    commands.pop_back();
    for (CLI::App* subcommand : command->get_subcommands({})) commands.push_back(subcommand);
    for (CLI::Option* option : command->get_options()) {
      if (option->get_expected_min() == 0) continue;  // A flag.
      const std::string description = option->get_type_name();
      option->transform(CLI::Validator{
          std::bind_front(normalize_value, description.substr(0, description.find(':'))), ""});
    }
  }
}

// CLI11 reads "-hK2" as the flags -h and -K2, and a request for help hides all errors.
void check_help_request(const std::vector<std::string>& texts) {
  if (std::ranges::count(texts, "-h") + std::ranges::count(texts, "--help") > 0) return;
  const auto text = std::ranges::find_if(
      texts, [](const std::string& candidate) { return candidate.starts_with("-h"); });
  if (text == texts.end()) return;
  throw CLI::ValidationError(
      *text, "unknown option; if it is a name, put -- before the first name of the list");
}

}  // namespace

void parse_command_line(CLI::App& app, int argument_count, const char* const* arguments) {
  add_validators(app);
  std::vector<std::string> texts;
  bool are_options_ended = false;
  for (int index = 1; index < argument_count; ++index) {
    std::string& text = texts.emplace_back(arguments[index]);
    are_options_ended |= text == "--";
    const bool is_option = !are_options_ended && text.starts_with("--");
    const std::string value = is_option ? text.substr(text.find('=') + 1) : text;
    // CLI11 would take the next argument for the value of "--name=".
    if (is_option && value.empty()) throw CLI::ValidationError(text, "the value is empty");
    if (value.starts_with('[') && value.ends_with(']')) text += bracket_guard;
  }
  const std::vector<std::string> original_texts = texts;
  std::ranges::reverse(texts);
  try {
    app.parse(texts);
  } catch (const CLI::CallForHelp&) {
    check_help_request(original_texts);
    throw;
  }
}

}  // namespace fogrelay::config
