// Serves the operations page. It polls each server once a second, however many pages are open.
#pragma once

#include <mutex>
#include <string>
#include <thread>

#include "apps/dashboard/cluster_history.h"
#include "apps/dashboard/demo_audience.h"
#include "apps/dashboard/match_history.h"
#include "drivers/http/http_server.h"

namespace fogrelay::dashboard {

struct DashboardConfig {
  Address listen_address;
  std::vector<admin::AdminEndpoint> endpoints;
  std::string video_url;  // Of a `fogrelay play --listen`. Empty: the page shows no video.
  std::filesystem::path state_directory;
};

class DashboardServer {
 public:
  // Without `demo`, the page changes nothing. Otherwise `demo` must outlive *this.
  DashboardServer(DashboardConfig config, DemoAudience* demo);

  [[nodiscard]] Address get_local_address() const { return server_.get_address(); }

 private:
  void update_document();
  void store_history(const std::string& text);
  [[nodiscard]] http::HttpResponse handle_cluster_request();
  [[nodiscard]] http::HttpResponse handle_demo_request(const http::HttpRequest& request);

  DashboardConfig config_;
  DemoAudience* demo_;
  ClusterHistory history_;  // These three belong to poll_thread_.
  MatchHistory match_history_;
  std::string storage_error_;
  std::mutex mutex_;
  nlohmann::json document_;
  std::string history_text_;
  std::uint64_t history_version_ = 0;
  http::HttpServer server_;
  std::jthread poll_thread_;
};

}  // namespace fogrelay::dashboard
