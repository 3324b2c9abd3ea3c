#include "media/cmaf_gateway/cdn_proxy.h"

#include <utility>

#include "base/map_lookup.h"
#include "drivers/posix/clock.h"
#include "media/cmaf_gateway/object_request.h"
#include "media/cmaf_ingest/hls_parser.h"
#include "media/cmaf_ingest/source_error.h"

namespace fogrelay::cmaf_gateway {
namespace {

constexpr Duration failure_hold_duration = 30s;
constexpr Duration burst_duration = 100ms;
constexpr Duration max_pacing_delay = 1s;
constexpr Duration probe_timeout = 1s;
constexpr int shared_line_buffer_size = 32 << 10;  // A burst of this size fits a line's queue.
// A packager's restart can lower the version for good.
constexpr Duration version_lifetime = 15s;

}  // namespace

struct CdnProxy::UrlSearch {
  std::vector<std::string> urls;
  std::function<void(const std::string& url)> handle_url;
  std::string first_url;
  unsigned status = 0;  // Of the present URL.
};

CdnProxy::CdnProxy(http::HttpServer& server, CdnOptions options)
    : server_{server}, routes_{std::move(options.routes)}, client_{std::move(options.ca_path)} {
  std::ranges::stable_sort(routes_, std::greater{},
                           [](const CdnRoute& route) { return route.path_prefix.size(); });
}

bool CdnProxy::forward_request(const http::HttpRequest& request,
                               std::shared_ptr<http::HttpResponder> responder,
                               std::optional<UrlRewrite> rewrite, ResponsePrefix prefix) {
  const CdnRoute* route = find_route(request);
  if (route == nullptr) return false;
  const ObjectRequest object = parse_object_request(request);
  const bool is_media = request.method == "GET" && !object.is_manifest();
  ExchangeOptions options{
      request,
      std::move(responder),
      std::move(rewrite),
      std::move(prefix),
      is_media && is_line_shared_ ? shared_line_buffer_size : 0,
      [this](const std::string& origin) { failure_times_[origin] = posix::get_monotonic_time(); },
      std::bind_front(&CdnProxy::pace_body, this, is_media),
      [this, is_media](std::uint64_t size) { announced_size_ += is_media ? size : 0; },
      is_media ? download_token_ : nullptr};
  if (object.is_manifest())
    options.handle_manifest = std::bind_front(&CdnProxy::record_version, this, object.name);
  post_task([this, route,
             exchange = std::make_shared<CdnExchange>(server_, client_, std::move(options))] {
    exchange->send_request(list_origins(*route));
  });
  return true;
}

bool CdnProxy::has_later_version(TimePoint now, const cmaf::Document& playlist) const {
  const ForwardedVersion* forwarded = find_value(forwarded_versions_, playlist.name);
  return forwarded != nullptr && now - forwarded->time < version_lifetime &&
         playlist.version < forwarded->version;
}

void CdnProxy::record_version(const std::string& name, std::string_view playlist) {
  if (playlist.find("#EXTINF") == std::string_view::npos) return;
  try {
    server_.post([this, name, version = cmaf_ingest::parse_media_playlist(playlist).get_version()] {
      const TimePoint now = posix::get_monotonic_time();
      std::erase_if(forwarded_versions_,
                    [&](const auto& entry) { return now - entry.second.time >= version_lifetime; });
      forwarded_versions_[name] = {version, now};
    });
  } catch (const cmaf_ingest::SourceError&) {
    return;  // No track carries such a playlist.
  }
}

void CdnProxy::find_working_url(std::vector<std::string> urls,
                                std::function<void(const std::string& url)> handle_url) {
  if (urls.size() == 1) return handle_url(urls.front());
  const auto search = std::make_shared<UrlSearch>(UrlSearch{urls, std::move(handle_url), urls[0]});
  post_task([this, search] {
    std::ranges::stable_sort(search->urls, {}, std::bind_front(&CdnProxy::get_failure_time, this));
    probe_url(search, 0);
  });
}

void CdnProxy::probe_url(const std::shared_ptr<UrlSearch>& search, std::size_t index) {
  const auto handle_end = [this, search, index](const std::string& /*error*/) {
    const unsigned status = std::exchange(search->status, 0);
    const bool has_failed = status == 0 || status >= 400;
    if (has_failed) failure_times_[search->urls[index]] = posix::get_monotonic_time();
    if (has_failed && index + 1 < search->urls.size()) return probe_url(search, index + 1);
    // The handler owns a connection, which only the server's thread may close.
    server_.post([search, url = has_failed ? search->first_url : search->urls[index]] {
      std::exchange(search->handle_url, nullptr)(url);
    });
  };
  client_.start_request({.url = search->urls[index],
                         .idle_timeout = probe_timeout,
                         .handle_head =
                             [search](unsigned status, const http_client::Headers& /*headers*/) {
                               search->status = status;
                               return false;
                             },
                         .handle_end = handle_end});
}

void CdnProxy::post_task(std::function<void()> task) {
  if (!thread_.joinable())
    thread_ = std::jthread{[this](const std::stop_token& stop_token) { run_requests(stop_token); }};
  const std::scoped_lock lock{mutex_};
  tasks_.push_back(std::move(task));
  client_.interrupt_wait();
}

const CdnRoute* CdnProxy::find_route(const http::HttpRequest& request) const {
  const auto route = std::ranges::find_if(routes_, [&](const CdnRoute& candidate) {
    return request.path.starts_with(candidate.path_prefix);
  });
  // A dot segment would leave the route's prefix.
  const bool has_dot_segment = (request.path + '/').find("/../") != std::string::npos;
  return route == routes_.end() || has_dot_segment ? nullptr : &*route;
}

void CdnProxy::run_requests(const std::stop_token& stop_token) {
  const std::stop_callback callback{stop_token, [this] { client_.interrupt_wait(); }};
  while (!stop_token.stop_requested()) {
    client_.wait_for_events(probe_timeout / 4);
    {
      const std::scoped_lock lock{mutex_};
      for (const auto& task : std::exchange(tasks_, {})) task();
    }
    client_.process_events();
  }
}

// The backup goes first while the other origin has the more recent failure.
std::vector<std::string> CdnProxy::list_origins(const CdnRoute& route) const {
  if (route.backup_origin.empty()) return {route.origin};
  if (get_failure_time(route.origin) > get_failure_time(route.backup_origin))
    return {route.backup_origin, route.origin};
  return {route.origin, route.backup_origin};
}

TimePoint CdnProxy::get_failure_time(const std::string& url) const {
  const TimePoint* time = find_value(failure_times_, url);
  return time != nullptr && posix::get_monotonic_time() - *time < failure_hold_duration
             ? *time
             : infinite_past;
}

// Each block defers its own transfer behind the others' earlier blocks, so they take turns.
TimePoint CdnProxy::pace_body(bool is_media, std::size_t size) {
  const TimePoint now = posix::get_monotonic_time();
  if (!is_media) return now;
  received_size_ += size;
  const double rate = max_byte_rate_;
  if (rate == 0) return now;
  if (rate != rate_limit_.get_rate()) rate_limit_ = {rate, rate * to_seconds(burst_duration)};
  rate_limit_.consume_tokens(now, static_cast<double>(size));
  return std::min(rate_limit_.get_refill_time(0), now + max_pacing_delay);
}

}  // namespace fogrelay::cmaf_gateway
