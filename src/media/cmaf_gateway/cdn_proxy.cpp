#include "media/cmaf_gateway/cdn_proxy.h"

#include <utility>

#include "base/map_lookup.h"
#include "drivers/posix/clock.h"

namespace fogrelay::cmaf_gateway {
namespace {

constexpr Duration failure_hold_duration = 30s;
constexpr Duration burst_duration = 500ms;
constexpr Duration max_pacing_delay = 1s;

}  // namespace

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
  const auto exchange = std::make_shared<CdnExchange>(
      server_, client_,
      ExchangeOptions{request, std::move(responder), std::move(rewrite), std::move(prefix),
                      [this](const std::string& origin) {
                        failure_times_[origin] = posix::get_monotonic_time();
                      },
                      std::bind_front(&CdnProxy::pace_body, this)});
  if (!thread_.joinable())
    thread_ = std::jthread{[this](const std::stop_token& stop_token) { run_requests(stop_token); }};
  const std::scoped_lock lock{mutex_};
  new_exchanges_.emplace_back(route, exchange);
  client_.interrupt_wait();
  return true;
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
    client_.wait_for_events(1s);
    {
      const std::scoped_lock lock{mutex_};
      for (const auto& [route, exchange] : std::exchange(new_exchanges_, {}))
        exchange->send_request(list_origins(*route));
    }
    client_.process_events();
  }
}

// The backup goes first while the other origin has the more recent failure.
std::vector<std::string> CdnProxy::list_origins(const CdnRoute& route) const {
  if (route.backup_origin.empty()) return {route.origin};
  const TimePoint min_time = posix::get_monotonic_time() - failure_hold_duration;
  const auto get_failure_time = [&](const std::string& origin) {
    const TimePoint* time = find_value(failure_times_, origin);
    return time == nullptr ? min_time : std::max(min_time, *time);
  };
  if (get_failure_time(route.origin) > get_failure_time(route.backup_origin))
    return {route.backup_origin, route.origin};
  return {route.origin, route.backup_origin};
}

// While the thread sleeps, TCP's flow control slows the CDN.
void CdnProxy::pace_body(std::size_t size) {
  const double rate = max_byte_rate_;
  if (rate == 0) return;
  const TimePoint now = posix::get_monotonic_time();
  if (rate != rate_limit_.get_rate()) rate_limit_ = {rate, rate * to_seconds(burst_duration)};
  rate_limit_.consume_tokens(now, static_cast<double>(size));
  std::this_thread::sleep_for(std::min(rate_limit_.get_refill_time(0) - now, max_pacing_delay));
}

}  // namespace fogrelay::cmaf_gateway
