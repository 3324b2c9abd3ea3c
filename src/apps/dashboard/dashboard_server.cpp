#include "apps/dashboard/dashboard_server.h"

#include <condition_variable>

#include "apps/dashboard/history_file.h"
#include "drivers/http/web_assets.h"
#include "drivers/posix/clock.h"

namespace fogrelay::dashboard {
namespace {

constexpr Duration poll_interval = 1s;
constexpr Duration poll_timeout = 1500ms;  // Longer than a server takes to report a blocked role.
constexpr std::string_view demo_path_prefix = "/api/demo/";

// A browser sets Origin on every POST, and no script can change it. Another site's page therefore
// has another Origin, unless DNS rebinding gives its name this address; a name is refused for that.
bool is_from_own_page(const http::HttpRequest& request) {
  const std::string host = request.get_header("host").value_or("");
  const bool is_literal = parse_address(host) || host.starts_with("localhost:");
  return is_literal && request.get_header("origin") == "http://" + host;
}

// The page probes and embeds the player at video_url. A policy cannot name an IPv6 address.
http::HttpResponse get_page_response() {
  http::HttpResponse response = http::get_asset_response("operations/index.html");
  response.headers.emplace_back("Content-Security-Policy",
                                "default-src 'self'; connect-src http: https:; frame-src http: "
                                "https:; frame-ancestors 'none'");
  return response;
}

}  // namespace

DashboardServer::DashboardServer(DashboardConfig config, DemoAudience* demo)
    : config_(std::move(config)),
      demo_(demo),
      match_history_(read_history(config_.state_directory)),
      server_({.address = config_.listen_address}) {
  for (const char* path : {"/", "/assets/operations/index.html"}) {
    server_.add_route("GET", path, [](const http::HttpRequest&) { return get_page_response(); });
  }
  http::add_asset_routes(server_, "operations/index.html");
  server_.add_route("GET", "/healthz",
                    [](const http::HttpRequest&) { return http::HttpResponse{.body = "ok\n"}; });
  server_.add_route("GET", "/api/cluster",
                    [this](const http::HttpRequest&) { return handle_cluster_request(); });
  server_.add_route("GET", "/api/history", [this](const http::HttpRequest&) {
    const std::lock_guard lock{mutex_};
    return http::HttpResponse{.content_type = "application/json", .body = history_text_};
  });
  if (demo_ != nullptr) {
    server_.add_route(
        "POST", std::string{demo_path_prefix} + "*",
        [this](const http::HttpRequest& request) { return handle_demo_request(request); });
  }
  update_document();
  server_.start();
  poll_thread_ = std::jthread{[this](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock{mutex};
    std::condition_variable_any condition;
    const auto is_stopped = [&] { return stop_token.stop_requested(); };
    while (!condition.wait_for(lock, stop_token, poll_interval, is_stopped)) update_document();
    store_history(match_history_.create_document().dump());
  }};
}

void DashboardServer::update_document() {
  const TimePoint now = posix::get_monotonic_time();
  nlohmann::json document =
      history_.add_replies(now, admin::fetch_statuses(config_.endpoints, poll_timeout));
  // A paused server can answer at the end of the poll.
  const double wall_time_s = to_seconds(posix::get_wall_time());
  std::optional<std::string> history_text;
  if (match_history_.add_poll(wall_time_s, document["samples"].back(), history_.get_problems())) {
    history_text = match_history_.create_document().dump();
    store_history(*history_text);
  }
  if (!storage_error_.empty()) {
    document["problems"].push_back(admin::Problem{
        admin::ProblemSeverity::warning, "servers", "The dashboard cannot store its history",
        storage_error_ + ". Set dashboard_state_directory to a writable directory."});
  }
  const std::lock_guard lock{mutex_};
  if (history_text) {
    history_text_ = std::move(*history_text);
    history_version_ = static_cast<std::uint64_t>(wall_time_s * 1000);
  }
  document_ = std::move(document);
  document_["history_version"] = history_version_;
}

void DashboardServer::store_history(const std::string& text) {
  try {
    write_history(config_.state_directory, text);
    storage_error_.clear();
  } catch (const std::system_error& error) {
    storage_error_ = error.what();
  }
}

http::HttpResponse DashboardServer::handle_cluster_request() {
  const std::lock_guard lock{mutex_};
  document_["wall_clock_offset_s"] =
      to_seconds(posix::get_wall_time() - posix::get_monotonic_time().time_since_epoch());
  document_["video_url"] = config_.video_url;
  document_["demo_events"] = demo_ != nullptr ? demo_->describe_events(posix::get_monotonic_time())
                                              : nlohmann::json::array();
  return {.content_type = "application/json", .body = document_.dump()};
}

http::HttpResponse DashboardServer::handle_demo_request(const http::HttpRequest& request) {
  if (!is_from_own_page(request)) {
    return {.status = 403, .body = "only the operations page itself may start a demo event\n"};
  }
  if (!demo_->start_event(posix::get_monotonic_time(),
                          request.path.substr(demo_path_prefix.size()))) {
    return {.status = 404, .body = "no such demo event\n"};
  }
  return {.body = "started\n"};
}

}  // namespace fogrelay::dashboard
