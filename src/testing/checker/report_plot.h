// The parts of a report's HTML page: inline SVG plots, and no script.
#pragma once

#include <nlohmann/json.hpp>

namespace fogrelay::checker {

using Json = nlohmann::ordered_json;

struct Series {
  std::string key;  // A path in a timeline row, such as "waiting" or "carried_by_rendition/1".
  std::string label;
  double scale = 1;
  double stroke_width = 1.7;  // A wider line stays visible under a later one with equal values.

  [[nodiscard]] const Json& get_value(const Json& row) const {
    return row.at(Json::json_pointer{"/" + key});
  }
};

struct Plot {
  std::string title;
  std::vector<Series> series;
  double reference = 0;  // A dashed line, unless zero.
  std::string reference_label;
};

[[nodiscard]] std::string escape_html(std::string_view text);
// The head, the title and the summary. Both parameters are plain text.
[[nodiscard]] std::string render_page_start(std::string_view title, std::string_view summary);
// `report` has "timeline" and "faults", and "step_s" unless the rows are 1 s apart.
[[nodiscard]] std::string render_plot(const Json& report, const Plot& plot);

}  // namespace fogrelay::checker
