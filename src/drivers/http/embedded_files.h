// Declares the tables that embed_web_assets.cmake generates.
#pragma once

#include <string_view>
#include <vector>

namespace fogrelay::http {

struct EmbeddedFile {
  std::string_view name;
  std::string_view content;
};

[[nodiscard]] std::vector<EmbeddedFile> get_embedded_files();
// The browser player, in the library site_files. Each file is also there as <name>.gz.
[[nodiscard]] std::vector<EmbeddedFile> get_site_files();
// The scripts that `fogrelay configure` writes, in the library fogrelay_launcher.
[[nodiscard]] std::vector<EmbeddedFile> get_deployment_scripts();

}  // namespace fogrelay::http
