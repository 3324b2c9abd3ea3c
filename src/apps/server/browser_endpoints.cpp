#include "apps/server/browser_endpoints.h"

#include <map>

#include "drivers/webrtc/endpoint.h"
#include "drivers/webrtc/endpoint_group.h"
#include "drivers/webrtc/gcm/gcm_sender.h"
#include "policy/browser_cost.h"

namespace fogrelay::server {
namespace {

// For all endpoints together.
constexpr std::size_t max_handshake_count = 2048;
constexpr std::size_t max_connection_count = 400'000;
constexpr std::size_t max_unserved_count = 65'536;

struct SummingSink final : MetricSink {
  void add_metric(std::string_view name, std::string_view help, double value) override {
    sums[{std::string{name}, std::string{help}}] += value;
  }

  std::map<std::pair<std::string, std::string>, double> sums;  // By name and help text.
};

}  // namespace

BrowserEndpoints::BrowserEndpoints(posix::EventLoop& loop, Role role) {
  const std::vector<Network*> networks = loop.list_filter_networks();
  const auto group = std::make_shared<webrtc::EndpointGroup>();
  decltype(webrtc::EndpointOptions::find_site_id) site_finder;
  if (role == Role::scheduler) site_finder = std::bind_front(&BrowserEndpoints::find_site_id, this);
  std::vector<NodeProxy*> filters;
  for (Network* network : networks) {
    endpoints_.push_back(webrtc::create_endpoint(
        {.max_handshake_count = max_handshake_count / networks.size(),
         .max_connection_count = max_connection_count / networks.size(),
         .max_unserved_count = max_unserved_count / networks.size(),
         .introduces_browsers = role == Role::scheduler,
         .find_site_id = site_finder,
         .create_gcm_sender = webrtc::create_gcm_sender,
         .own_network = network,
         .group = group,
         .acknowledgement_delay = role == Role::edge ? edge_acknowledgement_delay : 0us},
        loop.get_network()));
    filters.push_back(endpoints_.back().get());
  }
  loop.set_input_filters(std::move(filters));
  loop.add_metric_source([this](MetricSink& sink) { collect_metrics(sink); });
}

void BrowserEndpoints::set_prefix_table(std::shared_ptr<const PrefixTable> table) {
  const std::lock_guard lock{prefix_mutex_};
  prefix_table_.swap(table);  // The previous table is freed outside the lock.
}

std::optional<std::uint32_t> BrowserEndpoints::find_site_id(const Address& browser) {
  const std::lock_guard lock{prefix_mutex_};
  return prefix_table_ ? prefix_table_->find_location(browser).site_id : std::nullopt;
}

void BrowserEndpoints::collect_metrics(MetricSink& sink) const {
  SummingSink totals;
  for (const auto& endpoint : endpoints_) endpoint->collect_metrics(totals);
  for (const auto& [key, sum] : totals.sums) sink.add_metric(key.first, key.second, sum);
}

}  // namespace fogrelay::server
