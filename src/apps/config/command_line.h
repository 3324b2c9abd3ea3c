// Parses a command line so that each argument means what was typed.
#pragma once

namespace CLI {
class App;
}  // namespace CLI

namespace fogrelay::config {

// The type name of an option whose value may be empty.
inline constexpr const char* optional_text_type = "TEXT-OR-EMPTY";

// Like app.parse(), but for each option of `app` and its subcommands, a number is decimal and
// finite, an empty value is an error, and brackets are text. An option is numeric if its type name
// is INT, UINT, FLOAT or NUMBER.
void parse_command_line(CLI::App& app, int argument_count, const char* const* arguments);

}  // namespace fogrelay::config
