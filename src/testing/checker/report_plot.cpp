#include "testing/checker/report_plot.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace fogrelay::checker {
namespace {

constexpr std::string_view style_sheet = R"(
body{font:15px/1.45 system-ui,sans-serif;max-width:980px;margin:2em auto;padding:0 1em;color:#1c2430}
h2{font-size:1.05em;margin:1.4em 0 .2em}
h1,pre,li{overflow-wrap:anywhere}pre{background:#f3f5f8;padding:1em;white-space:pre-wrap}
table{border-collapse:collapse}td,th{padding:.2em .8em .2em 0;text-align:left;vertical-align:top}
svg{overflow:visible}svg text{fill:#4a5565}polyline{vector-effect:non-scaling-stroke}
.plot{width:calc(100% - 64px);height:192px;margin-left:48px;font-size:12px}
.kept{color:#11703a}.broken{color:#b3261e;font-weight:600}
.legend{display:inline-block;font-weight:400;margin-left:1em}
@media(max-width:600px){body{margin:1em auto}pre{font-size:12px}}
)";
constexpr std::array colors{"#0b62c4", "#c25400", "#2fa85a", "#4b1d80", "#00838f", "#ad1457"};

// In pixels. Horizontal positions are percentages, so the text keeps its size on any screen.
constexpr double plot_top = 18;
constexpr double plot_height = 150;

// The smallest of 1, 2 or 5 times a power of ten that divides `range` into `count` steps or fewer.
double choose_tick_step(double range, double count) {
  const double magnitude = std::pow(10, std::floor(std::log10(range / count)));
  for (const double factor : {1, 2, 5}) {
    if (magnitude * factor * count >= range) return magnitude * factor;
  }
  return magnitude * 10;
}

class PlotRenderer {
 public:
  PlotRenderer(const Json& report, const Plot& plot)
      : report_(report),
        plot_(plot),
        max_time_(std::max(
            static_cast<double>(report["timeline"].size()) * report.value("step_s", 1.0), 1.0)) {
    double max_value = std::max(plot.reference, 4.0);
    for (const Json& row : report["timeline"]) {
      for (const Series& series : plot.series) {
        if (!series.get_value(row).is_null())
          max_value = std::max(max_value, series.scale * series.get_value(row).get<double>());
      }
    }
    value_step_ = choose_tick_step(max_value, 5);
    max_value_ = std::ceil(max_value / value_step_) * value_step_;
  }

  [[nodiscard]] std::string render_plot() const {
    std::string legend;
    std::string lines;
    std::string reference_line;
    for (std::size_t index = 0; index < plot_.series.size(); ++index) {
      legend += fmt::format(R"(<span class="legend" style="color:{}">&#9632; {}</span>)",
                            colors.at(index % colors.size()), plot_.series[index].label);
      lines += render_series(plot_.series[index], colors.at(index % colors.size()));
    }
    if (plot_.reference > 0) {
      legend += fmt::format(R"(<span class="legend">- - {}</span>)", plot_.reference_label);
      reference_line =
          render_horizontal_line(plot_.reference, R"(stroke="#1c2430" stroke-dasharray="5 4")");
    }
    return fmt::format(
        R"(<h2>{0}{1}</h2><svg class="plot" role="img" aria-label="{0}">{2}{3}{4})"
        R"(<svg viewBox="0 0 100 192" preserveAspectRatio="none">{5}</svg>{6}</svg>)",
        plot_.title, legend, render_faults(), render_axes(), reference_line, lines,
        render_infinite_values());
  }

 private:
  [[nodiscard]] double get_x(double time) const { return 100 * time / max_time_; }
  [[nodiscard]] double get_y(double value) const {
    return plot_top + plot_height * (1 - value / max_value_);
  }

  [[nodiscard]] std::string render_horizontal_line(double value, std::string_view style) const {
    return fmt::format(R"(<line x2="100%" y1="{0:.1f}" y2="{0:.1f}" {1}/>)", get_y(value), style);
  }

  [[nodiscard]] std::string render_axes() const {
    std::string svg;
    for (int index = 0; index * value_step_ <= max_value_; ++index) {
      const double value = index * value_step_;
      svg += render_horizontal_line(value, R"(stroke="#d8dde5")") +
             fmt::format(R"(<text x="-6" y="{:.1f}" dy="4" text-anchor="end">{:.0f}</text>)",
                         get_y(value), value);
    }
    const double time_step = std::max(choose_tick_step(max_time_, 7), 1.0);
    for (int index = 0; index * time_step <= max_time_; ++index) {
      svg += fmt::format(R"(<text x="{:.2f}%" y="186" text-anchor="middle">{:.0f} s</text>)",
                         get_x(index * time_step), index * time_step);
    }
    return svg;
  }

  [[nodiscard]] std::string render_faults() const {
    std::string svg;
    std::size_t number = 0;
    for (const Json& fault : report_["faults"]) {
      const double start = get_x(fault["start_s"]);
      const double end =
          fault["is_permanent"] == true ? 100 : std::min(get_x(fault["end_s"]), 100.0);
      svg += fmt::format(
          R"(<rect x="{0:.2f}%" y="{1}" width="{2:.2f}%" height="{3}" fill="#b3261e" opacity=".08"/>)"
          R"(<rect x="{0:.2f}%" y="{1}" width="1" height="{3}" fill="#b3261e" opacity=".5"/>)"
          R"(<text x="{0:.2f}%" y="12" text-anchor="middle">{4}</text>)",
          start, plot_top, std::max(end - start, 0.0), plot_height, ++number);
    }
    return svg;
  }

  // An infinite value is at the top.
  [[nodiscard]] std::string render_series(const Series& series, std::string_view color) const {
    std::string points;
    for (const Json& row : report_["timeline"]) {
      const Json& value = series.get_value(row);
      points +=
          fmt::format("{:.2f},{:.1f} ", get_x(row["t_s"]),
                      get_y(value.is_null() ? max_value_ : series.scale * value.get<double>()));
    }
    return fmt::format(R"(<polyline points="{}" fill="none" stroke="{}" stroke-width="{}"/>)",
                       points, color, series.stroke_width);
  }

  [[nodiscard]] std::string render_infinite_values() const {
    std::string svg;
    for (const Json& row : report_["timeline"]) {
      if (std::ranges::any_of(plot_.series, [&](const Series& series) {
            return series.get_value(row).is_null();
          })) {
        svg += fmt::format(R"(<circle cx="{:.2f}%" cy="{}" r="3" fill="#b3261e"/>)",
                           get_x(row["t_s"]), plot_top);
      }
    }
    return svg;
  }

  const Json& report_;
  const Plot& plot_;
  double max_time_;
  double max_value_ = 0;
  double value_step_ = 0;
};

}  // namespace

std::string escape_html(std::string_view text) {
  std::string result;
  for (const char character : text) {
    const bool is_special = std::string_view{"&<>\"'"}.find(character) != std::string_view::npos;
    result += is_special ? fmt::format("&#{};", int{character}) : std::string{character};
  }
  return result;
}

std::string render_page_start(std::string_view title, std::string_view summary) {
  return fmt::format(R"(<!doctype html><html lang="en"><meta charset="utf-8">)"
                     R"(<meta name="viewport" content="width=device-width"><title>{0}</title>)"
                     "<style>{1}</style><h1>{0}</h1><pre>{2}</pre>",
                     escape_html(title), style_sheet, escape_html(summary));
}

std::string render_plot(const Json& report, const Plot& plot) {
  return PlotRenderer{report, plot}.render_plot() + '\n';
}

}  // namespace fogrelay::checker
