#include "apps/wasm_player/page_session.h"

#include <fmt/format.h>

#include "apps/wasm_player/decodable_audio.h"
#include "base/random.h"
#include "base/warning_log.h"
#include "wire/catalog.h"
#include "wire/channel_credential.h"
#include "wire/jwt_encoding.h"

namespace fogrelay::wasm_player {
namespace {

constexpr Duration status_interval = 250ms;
// No stream can have this name, and it fits into a request, whose answer lists the streams.
constexpr std::string_view unknown_stream_name = "?";

class JsonMetrics final : public MetricSink {
 public:
  explicit JsonMetrics(nlohmann::json& values) : values_(values) {}
  void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
    values_[std::string(name)] = value;
  }

 private:
  nlohmann::json& values_;
};

std::string read_token(const nlohmann::json& message) {
  std::string token = message.at("token");
  check_token_size(token);
  return token;
}

Bitrate read_max_rate(const nlohmann::json& message) {
  return Bitrate::from_mbps(message.at("maxBitrateKbps").get<double>() / 1000);
}

std::vector<TrackId> read_excluded_tracks(const nlohmann::json& message) {
  std::vector<TrackId> track_ids;
  for (const auto& id : message.value("excludedTrackIds", nlohmann::json::array())) {
    track_ids.push_back({id.get<std::uint16_t>()});
  }
  return track_ids;
}

cmaf_gateway::ClientTraffic read_traffic(const nlohmann::json& message) {
  return {.played_size = message.at("playedBytes"),
          .gap_count = message.at("skippedCount"),
          .served_size = message.at("storeBytes"),
          .cdn_size = message.at("cdnBytes"),
          .announced_cdn_size = message.at("announcedCdnBytes")};
}

std::vector<std::string> list_edge_names(const ClusterInfo& cluster) {
  std::vector<std::string> names;
  for (const Site& site : cluster.sites) {
    names.push_back(site.edge_hosts.empty() ? format_address(site.edge) : site.edge_hosts.front());
  }
  return names;
}

nlohmann::json describe_streams(const Catalog& catalog) {
  nlohmann::json streams = nlohmann::json::array();
  for (const CatalogStream& stream : catalog.streams) {
    streams.push_back({{"name", stream.name}, {"isCmaf", stream.format == TrackFormat::cmaf}});
    for (const CatalogTrack& track : stream.renditions) {
      streams.back()["renditions"].push_back(
          {{"trackId", track.id.value}, {"bitrateKbps", track.mean_rate.bits_per_second / 1000}});
    }
  }
  return streams;
}

}  // namespace

PageSession::PageSession(TimePoint now, const nlohmann::json& options)
    : now_(now),
      status_time_(now),
      description_(std::make_shared<wasm::ClusterDescription>(
          wasm::parse_cluster_description(options.at("cluster").get<std::string>()))),
      network_(*this, std::bind_front(&PageSession::handle_datagram, this)),
      options_(options) {
  network_.set_time(now);
  start_player({description_, &description_->cluster});
  options_.erase("cluster");
}

void PageSession::start_player(std::shared_ptr<const ClusterInfo> cluster) {
  const nlohmann::json& options = options_;
  output_.emplace(list_edge_names(*cluster));
  stream_name_error_.clear();
  subscription_policy_ = {};
  is_suspension_requested_ = is_suspended_ = false;
  player::PlayerConfig config;
  config.cluster = std::move(cluster);
  config.random_seed = generate_system_seed();
  config.resolve_address = std::bind_front(&PageSession::resolve_host, this);
  config.token = read_token(options);
  config.ranking_key = hash_token_subject(config.token);
  config.is_edge_only = options.at("isEdgeOnly");
  config.has_cdn = options.value("hasCdn", false);
  config.stream_name = options.at("stream");
  if (!config.stream_name.empty() && !is_valid_track_name(config.stream_name)) {
    stream_name_error_ = fmt::format("\"{:.64}\" is not a stream name", config.stream_name);
    config.stream_name = unknown_stream_name;
  }
  fallback_ = playback::create_cdn_fallback(config.cluster->settings, config.stream_name,
                                            Random{generate_system_seed()}.generate_fraction());
  output_->set_cdn_fallback(fallback_);
  if (const double timeout_ms = options.value("cdnTimeoutMs", 0.0); timeout_ms > 0)
    output_->select_gateway(from_seconds(timeout_ms / 1000), fallback_.delay);
  config.max_rate = read_max_rate(options);
  config.excluded_track_ids = read_excluded_tracks(options);
  set_decodable_audio(options.at("audioCodecs"));
  if (options.at("usesRawMpegAudio")) output_->get_segment_writer().enable_raw_mpeg_audio();
  const bool is_service = options.value("isService", false);
  if (is_service) output_->select_transport_stream();
  Network& network = is_service ? static_cast<Network&>(host_network_) : network_;
  player_ = player::create_player(std::move(config), network, *output_, now_);
}

// The connections stay open, and the new player takes over the admission of its account.
void PageSession::change_stream(const nlohmann::json& message) {
  auto cluster = std::make_shared<const ClusterInfo>(player_->get_cluster());
  player_->shut_down(now_);
  player_.reset();
  options_.update(message);
  post_message({{"type", "streamChanged"}, {"stream", options_.at("stream")}});
  start_player(std::move(cluster));
  output_->set_time(now_);
}

void PageSession::advance_time(TimePoint now) {
  now_ = std::max(now_, now);
  network_.set_time(now_);
  output_->set_time(now_);
  pause_detector_.advance_time(*player_, now_);
}

void PageSession::handle_page_message(const nlohmann::json& message) {
  const std::string type = message.at("type");
  if (type == "opened") {
    network_.handle_open(message.at("id"));
  } else if (type == "iceSucceeded") {
    network_.handle_ice_success(message.at("id"));
  } else if (type == "failed") {
    network_.handle_failure(message.at("id"));
  } else if (type == "natBehavior") {
    network_.handle_nat_behavior({message.at("hasDependentMapping"), message.at("filtersByPort")});
  } else if (type == "sitePort") {
    network_.handle_site_port(message.at("port"));
  } else if (type == "setToken") {
    player_->set_token(read_token(message));
    options_["token"] = message.at("token");
  } else if (type == "setStream") {
    change_stream(message);
  } else if (type == "updateAddresses") {
    update_addresses(message.at("cluster").get<std::string>());
  } else if (type == "setMaxBitrate") {
    player_->set_max_rate(read_max_rate(message));
    player_->set_excluded_tracks(read_excluded_tracks(message));
  } else if (type == "selectAudio") {
    output_->get_segment_writer().select_audio_track(message.at("index"));
  } else if (type == "request" || type == "bufferLevel") {
    output_->handle_gateway_message(message);
  } else if (type == "traffic") {
    subscription_policy_.update_state(now_, read_traffic(message), player_->get_downlink_use());
    update_suspension();
  } else if (type == "setSuspended") {
    is_suspension_requested_ = message.at("isSuspended");
    update_suspension();
  } else if (type == "restartMedia") {
    output_->restart_output();
  }
}

void PageSession::update_suspension() {
  const bool is_suspended = is_suspension_requested_ || subscription_policy_.is_suspended();
  if (std::exchange(is_suspended_, is_suspended) == is_suspended) return;
  player_->set_suspended(now_, is_suspended);
  if (is_suspended) output_->handle_suspension();
}

void PageSession::handle_timeout() {
  player_->handle_timeout(now_);
  network_.check_connections();
  if (now_ < status_time_) return;
  // A player that waits gets no chunk, from which its output would learn the format.
  const std::string stream_name = options_.at("stream");
  const CatalogStream* stream = find_stream(player_->get_catalog(), stream_name);
  if (stream != nullptr) output_->accept_format(stream->format);
  output_->set_servers_unreachable(player_->are_servers_unreachable());
  output_->handle_timeout();
  status_time_ = std::min(now_ + status_interval, output_->get_next_timeout());
  post_status();
}

TimePoint PageSession::get_next_timeout() const {
  return std::min(player_->get_next_timeout(), status_time_);
}

void PageSession::open_connection(wasm::ConnectionId id, const Address& peer,
                                  const std::optional<wasm::IntroductionRoute>& introduction) {
  if (peer.transport == Transport::tcp) {
    const std::string host = description_->find_host_port(peer, player_->get_cluster().sites);
    return post_message({{"type", "openWebSocket"}, {"id", id}, {"host", host}});
  }
  std::vector addresses{format_address(peer)};
  if (introduction) addresses.push_back(format_address(introduction->scheduler));
  const ByteView token = introduction ? introduction->token : ByteView{};
  post_message({{"type", "openPeer"},
                {"id", id},
                {"addresses", addresses},
                {"introduction", fmt::format("{:02x}", fmt::join(token, ""))}});
}

void PageSession::send_message(wasm::ConnectionId id, ByteView message) {
  post_message({{"type", "send"}, {"id", id}}, message);
}

void PageSession::close_connection(wasm::ConnectionId id) {
  post_message({{"type", "close"}, {"id", id}});
}

void PageSession::probe_nat(const Address& edge, const Address& scheduler) {
  post_message({{"type", "probeNat"},
                {"edge", format_address(edge)},
                {"scheduler", format_address(scheduler)},
                {"timeoutMs", to_milliseconds(wasm::nat_probe_timeout)}});
}

void PageSession::query_site(const Address& scheduler) {
  post_message({{"type", "querySite"},
                {"scheduler", format_address(scheduler)},
                {"timeoutMs", to_milliseconds(wasm::site_query_timeout)}});
}

std::vector<Address> PageSession::resolve_host(const std::string& host_port) {
  std::vector<Address> addresses = description_->find_addresses(host_port);
  has_unknown_host_ |= addresses.empty();
  return addresses;
}

// Keys reach a running player only in signed messages. So do site lists, but only from a listed
// site.
void PageSession::update_addresses(std::string_view description_text) {
  auto update = wasm::parse_site_description(description_text);
  if (!update) {
    return log_warning(fmt::format("{}; the previous addresses stay in use", update.error()));
  }
  update->addresses.merge(description_->addresses);
  description_->addresses = std::move(update->addresses);
  player_->set_sites(update->cluster);
}

void PageSession::post_status() {
  nlohmann::json status = output_->describe_status();
  status["type"] = "status";
  if (!stream_name_error_.empty() && status.at("interruptionCause") == "waiting")
    status["interruption"] = stream_name_error_;
  status["streams"] = describe_streams(player_->get_catalog());
  status["cdnPlaylistUrls"] = fallback_.playlist_urls;
  status["cdnDelayMs"] = to_milliseconds(fallback_.delay);
  status["isSuspendedByPolicy"] = subscription_policy_.is_suspended();
  status["hasUnknownHost"] = std::exchange(has_unknown_host_, false);
  status["areServersUnreachable"] = player_->are_servers_unreachable();
  status["connectionCount"] = network_.get_open_count();
  status["connectionAttemptCount"] = network_.get_attempt_count();
  JsonMetrics metrics(status["metrics"]);
  player_->collect_metrics(metrics);
  post_message(status);
}

}  // namespace fogrelay::wasm_player
