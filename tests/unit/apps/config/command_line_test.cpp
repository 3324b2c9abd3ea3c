#include "apps/config/command_line.h"

#include <gmock/gmock.h>

#include <CLI/CLI.hpp>

namespace fogrelay::config {
namespace {

using testing::ElementsAre;

struct ParsedOptions {
  explicit ParsedOptions(std::vector<const char*> arguments) {
    CLI::App app;
    CLI::App* command = app.add_subcommand("command");
    command->add_option("--id", id)->check(CLI::Range(std::uint64_t{0}, UINT64_MAX));
    command->add_option("--count", count)->check(CLI::Range(-5, 9));
    command->add_option_group("group")->add_option("--fraction", fraction);
    command->add_option("--path", path);
    command->add_option("--url", url)->type_name(optional_text_type);
    command->add_option("--stream", streams);
    command->add_option("names", names);
    arguments.insert(arguments.begin(), {"program", "command"});
    parse_command_line(app, static_cast<int>(arguments.size()), arguments.data());
  }

  std::uint64_t id = 0;
  std::optional<int> count;
  double fraction = 0;
  std::string path;
  std::string url = "default";
  std::vector<std::string> streams;
  std::vector<std::string> names;
};

TEST(CommandLineTest, NumbersWithLeadingZerosAreDecimal) {
  const ParsedOptions options{{"--id", "000017", "--count=09", "--fraction", "010.5"}};
  EXPECT_EQ(options.id, 17);
  EXPECT_EQ(options.count, 9);
  EXPECT_EQ(options.fraction, 10.5);
}

TEST(CommandLineTest, RejectsEmptyValuesAndOtherNotations) {
  const std::vector<std::vector<const char*>> cases{
      {"--id", ""},          {"--id", "0x10"},
      {"--id", "-1"},        {"--id", "99999999999999999999"},
      {"--count", "010"},    {"--fraction", ""},
      {"--fraction", "nan"}, {"--fraction", "1e999"},
      {"--fraction", "0x1"}, {"--path", ""},
      {"--path=", "name"},   {"first", ""}};
  for (const std::vector<const char*>& arguments : cases) {
    EXPECT_THROW(ParsedOptions{arguments}, CLI::ParseError) << arguments[0] << " " << arguments[1];
  }
  EXPECT_EQ(ParsedOptions({"--url", ""}).url, "");
}

TEST(CommandLineTest, BracketsAreText) {
  const ParsedOptions options{{"--path", "[::1]", "[a,b]", "[]", "--stream=[c]"}};
  EXPECT_EQ(options.path, "[::1]");
  EXPECT_THAT(options.names, ElementsAre("[a,b]", "[]"));
  EXPECT_THAT(options.streams, ElementsAre("[c]"));
  EXPECT_THAT(ParsedOptions({"--", "[a]", "--b="}).names, ElementsAre("[a]", "--b="));
}

TEST(CommandLineTest, OnlyAWholeArgumentRequestsHelp) {
  EXPECT_THROW(ParsedOptions({"first", "-hK2v", "last"}), CLI::ValidationError);
  EXPECT_THROW(ParsedOptions({"first", "-h"}), CLI::CallForHelp);
  EXPECT_THAT(ParsedOptions({"--", "first", "-hK2v"}).names, ElementsAre("first", "-hK2v"));
  EXPECT_EQ(ParsedOptions({"--path", "-hK2v"}).path, "-hK2v");
}

}  // namespace
}  // namespace fogrelay::config
