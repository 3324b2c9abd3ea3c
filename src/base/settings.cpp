#include "base/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <stdexcept>
#include <type_traits>

#include "base/stream/overflow_url.h"

namespace fogrelay::inline base {
namespace {

constexpr std::array<std::string_view, 2> pool_policy_names{"local", "hashed"};
// These values of version 0.1 mean PoolPolicy::local.
constexpr std::array<std::string_view, 2> retired_policy_names{"regional", "geographic"};

// Configuration files of version 0.1 may have these keys, which have no effect.
constexpr std::array<std::string_view, 2> retired_keys{"region_size", "smallest_deficit_first"};

struct Range {
  double minimum = 0;
  double maximum = 0;
};

// Calls visit(key, member, range, help) for each setting.
template <typename SettingsType, typename Visitor>
void visit_settings(SettingsType& settings, Visitor&& visit) {
  visit("max_packet_size", settings.max_packet_size, Range{576, 1480},
        "Largest IPv4 packet with stream data, in bytes. IPv6 packets are 20 bytes larger.");
  visit("datagrams_per_stripe", settings.datagrams_per_stripe, Range{1, 2},
        "Datagrams in one stripe of a full chunk. 2 doubles the chunk length.");
  visit("max_chunk_duration_ms", settings.max_chunk_duration, Range{10, 60'000},
        "The origin publishes a chunk that is not full after this time.");
  visit("playout_deadline_ms", settings.playout_deadline, Range{300, 30'000},
        "A player skips a chunk that is still missing this long after it reached the origin.");
  visit("key_rotation_interval_ms", settings.key_rotation_interval, Range{2'000, 86'400'000},
        "Lifetime of one content key.");
  visit("pack_chunks", settings.pack_chunks, Range{},
        "The origin packs MPEG-TS losslessly, which saves its packet headers and padding.");
  visit("shape_input", settings.shape_input, Range{},
        "The origin queues the stream's peaks, and releases them at the planning rate.");
  visit("parity_stripes", settings.parity_stripes, Range{},
        "Fog nodes hold Reed-Solomon parity stripes instead of the 20 data stripes.");
  visit("stripes_per_node", settings.stripes_per_node, Range{0, 18},
        "Stripes that each fog node holds. 0 selects the fewest that fill its uplink.");
  visit("max_extra_stripes", settings.max_extra_stripes, Range{0, 4},
        "Revocable parity stripes per player, taken from idle fog capacity.");
  visit("pool_policy", settings.pool_policy, Range{},
        "Which fog nodes and players share a scheduler: those of one site, or a sample of all "
        "sites.");
  visit("prefer_same_site", settings.prefer_same_site, Range{},
        "Inside a pool, assign the fog nodes of the player's site and ISP first.");
  visit("min_local_slots_per_feed", settings.min_local_slots_per_feed, Range{0, 100'000},
        "A fog node gets a further stripe if that keeps this many of its slots inside its ISP. 0 "
        "means never.");
  visit("max_stripes_per_domain", settings.max_stripes_per_domain, Range{1, 24},
        "Stripes that a player takes from one failure domain while other domains have room.");
  visit("repair_from_fog", settings.repair_from_fog, Range{},
        "Ask a fog node with spare upload for a lost stripe before asking an edge.");
  visit("low_delay", settings.low_delay, Range{},
        "Players never hold a keyframe for a switch down, so a large failure makes them skip.");
  visit("repair_interval_ms", settings.repair_interval, Range{0, 10'000},
        "Mean time between a player's repair requests to edges. Further losses are batched until "
        "their chunks are this old, if the deadline allows it. 0 sends each request at once.");
  visit("edge_web_port", settings.edge_web_port, Range{0, UINT16_MAX},
        "A further TCP port of all edges, for networks that allow only web ports. 0 means none.");
  visit("fog_loss_reserve", settings.fog_loss_reserve, Range{0, 1},
        "Share of the fog stripes in use that edges can replace at once.");
  visit("repair_reserve", settings.repair_reserve, Range{0, 1},
        "Least share of the audience's stripes that edges set aside for repair.");
  visit("edge_margin", settings.edge_margin, Range{0, 0.5},
        "Share of an edge's egress that admission leaves unused.");
  visit("peak_absorption", settings.peak_absorption, Range{0, 1},
        "Share by which the declared peak rate may exceed the planning rate. Queues absorb it.");
  visit("max_edge_only_fraction", settings.max_edge_only_fraction, Range{0, 1},
        "Largest share of an edge's egress for viewers who opt out of fog nodes.");
  visit("grace_period_ms", settings.grace_period, Range{5'000, 600'000},
        "A player that is out of contact for at most this long keeps its bandwidth.");
  visit("expected_viewers", settings.expected_viewers, Range{0, 4'000'000'000},
        "Audience forecast for all streams, which sets the renditions of joins. 0 means none.");
  visit("overflow_url", settings.overflow_url, Range{0, 512},
        "URL that a waiting player is offered, such as a conventional CDN.");
  visit("cdn_playlist_url", settings.cdn_playlist_url, Range{0, 512},
        "Public HLS playlist that players know without an edge. {stream} is the stream's name.");
  visit("backup_cdn_playlist_url", settings.backup_cdn_playlist_url, Range{0, 512},
        "The same on a second CDN, for when the first fails.");
  visit("cdn_spread_ms", settings.cdn_spread, Range{0, 600'000},
        "In an outage, each player adds a random part of this time before it uses the CDN.");
  visit("cdn_max_bitrate_kbps", settings.cdn_max_bitrate_kbps, Range{0, 1'000'000},
        "Highest rate that a player takes from the CDN while no edge answers. 0 means no limit.");
  visit("receipt_interval_ms", settings.report_interval, Range{500, 600'000},
        "Time between a player's reports on its fog nodes.");
}

template <typename Value>
std::string describe_range(Range range) {
  if constexpr (std::is_same_v<Value, bool>) {
    return "true or false";
  } else if constexpr (std::is_same_v<Value, PoolPolicy>) {
    return fmt::format("one of {}", fmt::join(pool_policy_names, ", "));
  } else if constexpr (std::is_same_v<Value, std::string>) {
    return fmt::format("\"\", or an http:// or https:// URL of at most {} bytes", range.maximum);
  } else {
    return fmt::format("{} from {} to {}", std::is_integral_v<Value> ? "an integer" : "a number",
                       range.minimum, range.maximum);
  }
}

template <typename Value>
std::string format_value(const Value& value) {
  if constexpr (std::is_same_v<Value, PoolPolicy>) {
    return std::string{pool_policy_names.at(static_cast<std::size_t>(value))};
  } else if constexpr (std::is_same_v<Value, Duration>) {
    return fmt::format("{}", static_cast<double>(value.count()) / 1000);
  } else {
    return fmt::format("{}", value);
  }
}

std::string to_lowercase(std::string_view text) {
  std::string result{text};
  std::ranges::transform(result, result.begin(), [](unsigned char c) { return std::tolower(c); });
  return result;
}

// Returns false, with no effect, if `text` is invalid.
template <typename Value>
bool parse_value(std::string_view text, Range range, Value& value) {
  if constexpr (std::is_same_v<Value, bool>) {
    const std::string word = to_lowercase(text);
    if (word != "true" && word != "false") return false;
    value = word == "true";
  } else if constexpr (std::is_same_v<Value, PoolPolicy>) {
    std::string word = to_lowercase(text);
    if (std::ranges::count(retired_policy_names, word) > 0) word = "local";
    const auto* name = std::ranges::find(pool_policy_names, word);
    if (name == pool_policy_names.end()) return false;
    value = static_cast<PoolPolicy>(name - pool_policy_names.begin());
  } else if constexpr (std::is_same_v<Value, std::string>) {
    if (static_cast<double>(text.size()) > range.maximum) return false;
    if (!text.empty() && !is_http_url(text)) return false;
    value = text;
  } else {
    std::conditional_t<std::is_integral_v<Value>, Value, double> number{};
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
    const bool is_in_range = number >= range.minimum && number <= range.maximum;
    if (error != std::errc{} || end != text.data() + text.size() || !is_in_range) return false;
    if constexpr (std::is_same_v<Value, Duration>) {
      value = Duration{static_cast<std::int64_t>(number * 1000)};
    } else {
      value = number;
    }
  }
  return true;
}

}  // namespace

void apply_setting(Settings& settings, std::string_view key, std::string_view value) {
  const std::string lowercase_key = to_lowercase(key);
  bool is_known = std::ranges::count(retired_keys, lowercase_key) > 0;
  visit_settings(settings, [&]<typename Value>(std::string_view member_key, Value& member,
                                               Range range, std::string_view) {
    if (member_key != lowercase_key) return;
    is_known = true;
    if (!parse_value(value, range, member)) {
      throw std::invalid_argument(fmt::format("setting {} = \"{}\" is invalid: expected {}", key,
                                              value, describe_range<Value>(range)));
    }
  });
  if (!is_known) {
    throw std::invalid_argument(fmt::format("unknown setting {} = \"{}\"", key, value));
  }
}

std::vector<SettingDescription> get_setting_descriptions(const Settings& settings) {
  std::vector<SettingDescription> descriptions;
  visit_settings(settings, [&]<typename Value>(std::string_view key, const Value& member,
                                               Range range, std::string_view help) {
    descriptions.push_back(
        {std::string{key}, format_value(member), describe_range<Value>(range), std::string{help}});
  });
  return descriptions;
}

}  // namespace fogrelay::inline base
