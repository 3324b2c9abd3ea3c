#include <regex>

#include "scripted_run.h"

namespace fogrelay::checker {
namespace {

using ReportHtmlTest = ScriptedRun;

// Returns the points of each line of the plot with that title.
std::vector<std::string> get_plot_lines(const std::string& html, const std::string& title) {
  const std::size_t start = html.find("<h2>" + title);
  const std::string plot = html.substr(start, html.find("</svg>", start) - start);
  const std::regex pattern{"<polyline points=\"([^\"]*)\""};
  return {std::sregex_token_iterator{plot.begin(), plot.end(), pattern, 1},
          std::sregex_token_iterator{}};
}

TEST_F(ReportHtmlTest, PlotsAViewerAsPlayingAndOnTimeBeforeALaterFault) {
  publish_chunks();
  admit_player(player);
  play_chunks(player, 0, 150);
  finish_run();
  // Second 5 is at x = 25%. The y axis runs from 168 at zero to 18 at its maximum.
  const std::vector<std::string> viewer_lines = get_plot_lines(report.html, "Viewers");
  const auto is_zero = testing::HasSubstr(" 25.00,168.0");
  EXPECT_THAT(viewer_lines.at(2), testing::Not(is_zero));  // playing
  EXPECT_THAT(viewer_lines.at(3), is_zero);                // carried
  EXPECT_THAT(get_plot_lines(report.html, "Chunks on time").at(0),
              testing::HasSubstr(" 25.00,18.0"));
}

TEST_F(ReportHtmlTest, PlotsEachRenditionAndAPermanentFaultAndExplainsThePromises) {
  description.lower_rendition_rates = {Bitrate::from_mbps(0.5)};
  description.faults = {{.start = 5s, .end = 5s, .text = "power_cut", .is_permanent = true}};
  publish_chunks();
  admit_player(player);
  play_chunks(player, 0, 400);
  finish_run();
  EXPECT_EQ(get_plot_lines(report.html, "Carried viewers by rendition").size(), 2);
  for (const char* text :
       {"500 kbps</span>", "5 s to the end: power_cut", R"(<rect x="25.00%" y="18" width="75.00%")",
        R"(order</b>: Chunks play in strict sequence order.<td class="kept">0)"}) {
    EXPECT_THAT(report.html, testing::HasSubstr(text));
  }
}

}  // namespace
}  // namespace fogrelay::checker
