#include "transport/denial_counters.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace fogrelay::inline transport {
namespace {

constexpr Duration denied_client_timeout = 15s;  // Longer than a denied client's retry interval.
constexpr std::size_t max_denied_client_count = 65'536;

// Expired tokens and revoked accounts also occur while the servers are configured correctly.
bool is_login_mismatch(DenialCause cause) {
  using enum DenialCause;
  return cause == wrong_key || cause == wrong_audience || cause == wrong_issuer ||
         cause == not_yet_valid || cause == not_entitled;
}

}  // namespace

void DenialCounters::record_denial(TimePoint now, const Address& source, DenialCause cause) {
  ++counts_.at(static_cast<std::size_t>(cause));
  if (cause != DenialCause::invalid_lease && denials_.size() < max_denied_client_count) {
    denials_[source] = {now, cause};
  }
}

void DenialCounters::remove_expired(TimePoint now) {
  std::erase_if(denials_, [&](const auto& entry) {
    return now - entry.second.first > denied_client_timeout;
  });
}

void DenialCounters::collect_metrics(std::string_view role_name, MetricSink& sink) const {
  const auto add_count = [&](std::string name, std::string_view help, std::uint64_t count) {
    std::ranges::replace(name, ' ', '_');
    sink.add_count(fmt::format("{}_{}", role_name, name), help, count);
  };
  add_count("clients_denied", "Clients refused in the last 15 s, and not accepted since.",
            denials_.size());
  add_count("clients_incompatible", "Those of them that speak an incompatible protocol.",
            std::ranges::count(denials_, DenialCause::old_protocol,
                               [](const auto& entry) { return entry.second.second; }));
  add_count("clients_misconfigured", "Those of them whose token has a wrong key or claim.",
            std::ranges::count_if(denials_, is_login_mismatch,
                                  [](const auto& entry) { return entry.second.second; }));
  add_count("denied_connections_total", "Connections refused, for any cause.",
            std::reduce(counts_.begin(), counts_.end()));
  for (std::size_t index = 0; index < counts_.size(); ++index) {
    const std::string_view cause = denial_cause_names.at(index);
    add_count(fmt::format("denied_{}_total", cause), fmt::format("Connections refused: {}.", cause),
              counts_.at(index));
  }
}

}  // namespace fogrelay::inline transport
