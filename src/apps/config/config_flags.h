// The command-line flags of a role: --config, --set, and flags that override keys of the file.
#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>

#include "drivers/config_file/config_table.h"

namespace fogrelay::config {

// The flag --check, after which a service only reads its configuration.
inline const CLI::Option* add_check_flag(CLI::App& command) {
  return command.add_flag("--check")->description(
      "Validate the configuration and its key files, and exit");
}

// Must outlive the parsing of `command`, and not move.
class ConfigFlags {
 public:
  explicit ConfigFlags(CLI::App& command) : command_(command) {
    command.add_option("--config", config_path_, "TOML configuration file")
        ->required()
        ->type_name("FILE");
    command.add_option("--set", setting_assignments_, "Override a system setting")
        ->type_name("KEY=VALUE")
        ->allow_extra_args(false);
  }

  // Each adds the flag --<key>, with hyphens for underscores.
  void add_string_flag(const std::string& key, const std::string& type, const std::string& help) {
    add_flag<std::string>(key, help,
                          [key](config_file::ConfigTable& table, const std::string& value) {
                            table.override_string(key, value);
                          })
        ->type_name(type);
  }
  void add_path_flag(const std::string& key, const std::string& help) {
    add_flag<std::string>(key, help,
                          [key](config_file::ConfigTable& table, const std::string& value) {
                            table.override_string(key, std::filesystem::absolute(value));
                          })
        ->type_name("PATH");
  }
  void add_number_flag(const std::string& key, const std::string& help) {
    add_flag<double>(key, help, [key](config_file::ConfigTable& table, double value) {
      table.override_number(key, value);
    })->type_name("NUMBER");
  }

  [[nodiscard]] std::filesystem::path get_config_path() const { return config_path_; }
  [[nodiscard]] config_file::ConfigTable read_config() const {
    config_file::ConfigTable table = config_file::ConfigTable::read_file(config_path_);
    for (const auto& apply_override : overrides_) apply_override(table);
    return table;
  }
  [[nodiscard]] const std::vector<std::string>& get_setting_assignments() const {
    return setting_assignments_;
  }

 private:
  template <typename Value, typename Override>
  CLI::Option* add_flag(std::string key, const std::string& help, const Override& apply_override) {
    std::ranges::replace(key, '_', '-');
    const auto store_value = [this, apply_override](const Value& value) {
      overrides_.emplace_back(
          [=](config_file::ConfigTable& table) { apply_override(table, value); });
    };
    return command_.add_option_function<Value>("--" + key, store_value, help);
  }

  CLI::App& command_;
  std::string config_path_;
  std::vector<std::string> setting_assignments_;
  std::vector<std::function<void(config_file::ConfigTable&)>> overrides_;
};

}  // namespace fogrelay::config
