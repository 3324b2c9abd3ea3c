#include "media/cmaf_ingest/mpd_parser.h"

#include <cmath>
#include <pugixml.hpp>
#include <regex>

#include "media/cmaf/decimal.h"
#include "media/cmaf_ingest/date_time.h"
#include "media/cmaf_ingest/source_error.h"
#include "wire/coding/object_record.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr double max_seconds = 1e11;  // Sums of such durations do not overflow.
constexpr std::size_t max_period_count = 1024;
constexpr std::size_t max_time_text_size = 64;

// An element and the elements from which it inherits, innermost first.
using Levels = std::array<pugi::xml_node, 3>;

Duration clamp_seconds(double seconds) {
  return from_seconds(seconds > 0 ? std::min(seconds, max_seconds) : 0);
}

pugi::xml_attribute find_attribute(const Levels& levels, const char* name) {
  for (const pugi::xml_node& node : levels) {
    if (const pugi::xml_attribute attribute = node.attribute(name)) return attribute;
  }
  return {};
}

std::string read_text(pugi::xml_attribute attribute) {
  const std::string_view text = attribute.value();
  if (text.size() <= max_object_name_size) return std::string{text};
  throw SourceError{"{} has {} bytes: expected at most {}", attribute.name(), text.size(),
                    max_object_name_size};
}

std::uint64_t read_integer(pugi::xml_attribute attribute, std::uint64_t default_value) {
  if (!attribute) return default_value;
  if (const auto value = cmaf::parse_decimal(attribute.value())) return *value;
  throw SourceError{"{}=\"{}\" is invalid: expected an integer", attribute.name(),
                    attribute.value()};
}

// Returns the number of each group of `pattern`, or 0 for an absent group.
std::vector<double> match_numbers(pugi::xml_attribute attribute, const std::regex& pattern,
                                  std::string_view example) {
  const std::string text = attribute.value();
  std::smatch match;
  if (text.size() > max_time_text_size || !std::regex_match(text, match, pattern)) {
    throw SourceError{"{}=\"{}\" is invalid: expected a value such as {}", attribute.name(), text,
                      example};
  }
  std::vector<double> numbers;
  for (std::size_t index = 1; index < match.size(); ++index)
    numbers.push_back(match[index].matched ? std::stod(match.str(index)) : 0);
  return numbers;
}

std::optional<Duration> read_duration(pugi::xml_attribute attribute) {
  if (!attribute) return std::nullopt;
  static const std::regex pattern{
      R"(P(?:(\d+)Y)?(?:(\d+)M)?(?:(\d+)D)?(?:T(?:(\d+)H)?(?:(\d+)M)?(?:(\d+\.?\d*)S)?)?)"};
  const std::vector<double> values = match_numbers(attribute, pattern, "PT2.5S");
  const double day_count = (values[0] * 365) + (values[1] * 30) + values[2];
  return clamp_seconds((day_count * 86400) + (values[3] * 3600) + (values[4] * 60) + values[5]);
}

Duration read_time(pugi::xml_attribute attribute) {
  if (!attribute) return {};
  if (const std::optional<Duration> time = parse_date_time(attribute.value())) return *time;
  throw SourceError{"{}=\"{}\" is invalid: expected a value such as 2030-06-30T18:00:00Z",
                    attribute.name(), attribute.value()};
}

// "INF" permits a request at any time, and does not state that a segment is sent in chunks.
Duration read_availability_offset(pugi::xml_attribute attribute) {
  return std::isinf(attribute.as_double()) ? 0s : clamp_seconds(attribute.as_double());
}

// Reads <PREFIX:NAME> as <NAME> for the namespace prefix of the root element.
void remove_root_prefix(pugi::xml_document& document) {
  const std::string_view root_name = document.document_element().name();
  const std::string prefix{root_name.substr(0, root_name.find(':') + 1)};
  if (prefix.empty()) return;
  document.find_node([&](pugi::xml_node node) {
    if (const std::string name = node.name(); name.starts_with(prefix))
      node.set_name(name.substr(prefix.size()).c_str());
    return false;
  });
}

std::vector<Representation::Run> read_timeline(pugi::xml_node timeline) {
  std::vector<Representation::Run> runs;
  std::uint64_t end_time = 0;
  for (const pugi::xml_node element : timeline.children("S")) {
    Representation::Run run{read_integer(element.attribute("t"), end_time),
                            read_integer(element.attribute("d"), 0)};
    if (run.duration == 0) throw SourceError{"an S element has no duration"};
    if (!runs.empty() && !runs.back().count) {
      runs.back().count = (run.time - std::min(run.time, runs.back().time)) / runs.back().duration;
    }
    if (element.attribute("r").as_llong() >= 0)
      run.count = read_integer(element.attribute("r"), 0) + 1;
    end_time = run.time + (run.duration * run.count.value_or(1));
    runs.push_back(run);
  }
  return runs;
}

std::optional<Representation> read_representation(const Levels& levels) {
  Levels templates;
  std::ranges::transform(levels, templates.begin(),
                         [](pugi::xml_node node) { return node.child("SegmentTemplate"); });
  Representation result{
      .id = read_text(levels[0].attribute("id")),
      .bandwidth = {read_integer(levels[0].attribute("bandwidth"), 0)},
      .initialization_template = read_text(find_attribute(templates, "initialization")),
      .media_template = read_text(find_attribute(templates, "media")),
      .timescale = read_integer(find_attribute(templates, "timescale"), 1),
      .start_number = read_integer(find_attribute(templates, "startNumber"), 1),
      .time_offset = read_integer(find_attribute(templates, "presentationTimeOffset"), 0),
      .availability_offset =
          read_availability_offset(find_attribute(templates, "availabilityTimeOffset"))};
  for (const pugi::xml_node node : {levels[2].parent(), levels[2], levels[1], levels[0]}) {
    if (const pugi::xml_node base = node.child("BaseURL")) {
      result.base_urls.emplace_back(
          std::string_view{base.child_value()}.substr(0, 2 * max_object_name_size));
      result.availability_offset +=
          read_availability_offset(base.attribute("availabilityTimeOffset"));
    }
  }
  if (result.timescale == 0 ||
      result.expand_template(result.media_template, {}).find('*') == std::string::npos) {
    return std::nullopt;
  }
  for (const pugi::xml_node node : templates) {
    if (const pugi::xml_node timeline = node.child("SegmentTimeline")) {
      result.runs = read_timeline(timeline);
      return result;
    }
  }
  // Without a duration, the representation has no segment yet.
  if (const std::uint64_t duration = read_integer(find_attribute(templates, "duration"), 0);
      duration > 0) {
    result.runs = {{result.time_offset, duration}};
  }
  return result;
}

void read_adaptation_set(pugi::xml_node set, Period& period) {
  if (!set.find_child_by_attribute("EssentialProperty", "schemeIdUri",
                                   "http://dashif.org/guidelines/trickmode")
           .empty())
    return;
  for (const pugi::xml_node element : set.children("Representation")) {
    const Levels levels{element, set, set.parent()};
    const std::string_view type =
        set.attribute("contentType").as_string(find_attribute(levels, "mimeType").value());
    if (type.starts_with("image")) continue;
    const bool is_video = type.starts_with("video");
    if (std::optional<Representation> representation = read_representation(levels)) {
      representation->listed_index = period.videos.size();
      representation->is_audio = type.starts_with("audio");
      (is_video ? period.videos : period.others).push_back(std::move(*representation));
    } else if (is_video) {
      period.omission_cause = fmt::format(
          "Representation \"{}\" needs a SegmentTemplate with a timescale above 0, and $Number$ or "
          "$Time$",
          read_text(element.attribute("id")));
    }
    if (period.videos.size() + period.others.size() > max_source_track_count) {
      throw SourceError{"Period \"{}\" has more than {} representations", period.id,
                        max_source_track_count};
    }
  }
}

}  // namespace

std::optional<DashSegment> Representation::find_segment(std::uint64_t time) const {
  std::uint64_t number = start_number;
  for (const Run& run : runs) {
    const std::uint64_t index =
        (time - std::min(time, run.time) + (run.duration / 2)) / run.duration;
    if (!run.count || index < *run.count) {
      return DashSegment{number + index, run.time + (index * run.duration), run.duration,
                         run.count.has_value()};
    }
    number += *run.count;
  }
  return std::nullopt;
}

std::uint64_t Representation::get_max_duration() const {
  return runs.empty() ? 0 : std::ranges::max(runs, {}, &Run::duration).duration;
}

std::optional<DashSegment> Representation::predict_segment(std::uint64_t time) const {
  if (const auto segment = find_segment(time)) return segment;
  const std::optional<DashSegment> last = find_latest_segment({});
  if (!last || time > last->time + (last->duration * 3 / 2)) return std::nullopt;
  return last->get_successor(get_max_duration());
}

std::optional<DashSegment> Representation::find_successor(const DashSegment& segment) const {
  const std::optional<DashSegment> listed = find_segment(segment.time);
  if (!listed ||
      expand_template(media_template, listed) != expand_template(media_template, segment))
    return listed;
  return predict_segment(listed->time + listed->duration);
}

std::optional<DashSegment> Representation::find_latest_segment(Duration period_time) const {
  if (runs.empty()) return std::nullopt;
  const Run& run = runs.back();
  if (run.count) return find_segment(run.time + ((*run.count - 1) * run.duration));
  const Duration duration = std::max<Duration>(to_duration(run.duration), 1ms);
  const Duration elapsed =
      period_time - to_period_time(run.time) + std::min(availability_offset, duration);
  // Not by `duration`, whose rounding error adds up over the segments since 1970.
  const double count = std::min(
      to_seconds(elapsed) * static_cast<double>(timescale) / static_cast<double>(run.duration),
      1e18);
  if (count < 1) return std::nullopt;
  return find_segment(run.time + ((static_cast<std::uint64_t>(count) - 1) * run.duration));
}

Duration Representation::to_duration(std::uint64_t tick_count) const {
  return clamp_seconds(static_cast<double>(tick_count) / static_cast<double>(timescale));
}

std::string Representation::expand_template(std::string_view text,
                                            const std::optional<DashSegment>& segment) const {
  static const std::regex pattern{R"((RepresentationID|Bandwidth|Number|Time|)(?:%0?(\d{0,2})d)?)"};
  std::string result;
  for (std::size_t position = 0; position < text.size();) {
    const std::size_t start = std::min(text.find('$', position), text.size());
    result += text.substr(position, start - position);
    if (start == text.size()) break;
    const std::size_t end = text.find('$', start + 1);
    std::cmatch match;
    if (end == std::string_view::npos ||
        !std::regex_match(&text[start] + 1, &text[end], match, pattern)) {
      throw SourceError{"the template \"{}\" has an unknown identifier", text};
    }
    const std::uint64_t width = cmaf::parse_decimal(match.str(2)).value_or(1);
    if (match[1] == "RepresentationID" || match[1].length() == 0) {
      result += match[1].length() == 0 ? "$" : id;
    } else if (match[1] == "Bandwidth") {
      result += fmt::format("{:0{}}", bandwidth.bits_per_second, width);
    } else {
      result += segment ? fmt::format("{:0{}}",
                                      match[1] == "Time" ? segment->time : segment->number, width)
                        : "*";
    }
    position = end + 1;
  }
  return result;
}

const Period* Mpd::find_last_video_period() const {
  const auto period = std::find_if(periods.rbegin(), periods.rend(),
                                   [](const Period& entry) { return !entry.videos.empty(); });
  return period == periods.rend() ? nullptr : &*period;
}

Mpd parse_mpd(std::string_view text) {
  pugi::xml_document document;
  const pugi::xml_parse_result result =
      document.load_buffer(text.data(), text.size(), pugi::parse_default | pugi::parse_trim_pcdata);
  if (!result) throw SourceError{"not an MPD: {} at byte {}", result.description(), result.offset};
  remove_root_prefix(document);
  const pugi::xml_node root = document.child("MPD");
  if (!root)
    throw SourceError{"not an MPD: the root element is <{}>", document.document_element().name()};
  Mpd mpd{std::string_view{root.attribute("type").value()} == "dynamic",
          read_time(root.attribute("availabilityStartTime")),
          read_time(root.attribute("publishTime"))};
  for (const pugi::xml_node timing : root.children("UTCTiming")) {
    const std::string_view scheme = timing.attribute("schemeIdUri").value();
    if (scheme.starts_with("urn:mpeg:dash:utc:direct:"))
      mpd.current_time = parse_date_time(timing.attribute("value").value());
  }
  mpd.location = root.child("Location").child_value();
  Duration previous_end{};
  for (const pugi::xml_node element : root.children("Period")) {
    Period period{.id = read_text(element.attribute("id")),
                  .start = read_duration(element.attribute("start")).value_or(previous_end),
                  .duration = read_duration(element.attribute("duration"))};
    const pugi::xml_node next = element.next_sibling("Period");
    if (const auto end = read_duration(next.empty() ? root.attribute("mediaPresentationDuration")
                                                    : next.attribute("start"))) {
      period.duration = *end - period.start;
    }
    previous_end = clamp_seconds(to_seconds(period.start + period.duration.value_or(0s)));
    for (const pugi::xml_node set : element.children("AdaptationSet"))
      read_adaptation_set(set, period);
    std::ranges::stable_sort(period.videos, std::greater{}, &Representation::bandwidth);
    if (!period.videos.empty() || !period.omission_cause.empty())
      mpd.periods.push_back(std::move(period));
    if (mpd.periods.size() > max_period_count)
      throw SourceError{"the MPD has more than {} periods", max_period_count};
  }
  if (mpd.periods.empty()) throw SourceError{"the MPD has no video Representation"};
  if (mpd.find_last_video_period() == nullptr)
    throw SourceError{"{}", mpd.periods.back().omission_cause};
  return mpd;
}

}  // namespace fogrelay::cmaf_ingest
