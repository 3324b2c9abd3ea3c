#include "drivers/etcd/etcd_election.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/printable_text.h"
#include "base/random.h"
#include "drivers/etcd/etcd_client.h"

namespace fogrelay::etcd {
namespace {

using Json = nlohmann::json;
using SteadyClock = std::chrono::steady_clock;

constexpr Duration attempt_interval = 20ms;

std::string encode_base64(std::string_view text) {
  std::string result(sodium_base64_ENCODED_LEN(text.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(result.data(), result.size(), to_byte_view(text).data(), text.size(),
                    sodium_base64_VARIANT_ORIGINAL);
  result.pop_back();
  return result;
}

std::string decode_base64(const std::string& text) {
  Bytes result(text.size() + 1);
  std::size_t size = 0;
  if (sodium_base642bin(result.data(), result.size(), text.data(), text.size(), nullptr, &size,
                        nullptr, sodium_base64_VARIANT_ORIGINAL) != 0) {
    throw std::runtime_error{"the response holds invalid base64"};
  }
  return {result.begin(), result.begin() + static_cast<std::ptrdiff_t>(size)};
}

// The key's value is "<epoch> <campaign id>". The id tells a campaign whose reply was lost that it
// has won.
std::string format_value(const Campaign& campaign) {
  return fmt::format("{} {:016x}", campaign.proposed_epoch,
                     Random{generate_system_seed()}.generate_integer());
}

std::optional<std::uint32_t> parse_epoch(std::string_view value) {
  // Release 0.3.0 stored "<last reserved epoch> <campaign id> <epoch>".
  if (std::ranges::count(value, ' ') == 2) value.remove_prefix(value.rfind(' ') + 1);
  std::uint32_t epoch = 0;
  const auto result = std::from_chars(value.data(), value.data() + value.size(), epoch);
  return result.ec == std::errc{} ? std::optional{epoch} : std::nullopt;
}

struct EpochRegister {
  std::string value;
  std::uint32_t epoch = 0;
  Json revision = "0";  // The gateway writes 64-bit integers as strings.
};

EpochRegister read_register(const EtcdMember& member, const std::string& key) {
  const Json response = post_json(member, "/v3/kv/range", {{"key", encode_base64(key)}});
  if (!response.contains("header")) throw std::runtime_error{"the response is not from etcd"};
  if (!response.contains("kvs")) return {};
  const Json& entry = response.at("kvs").at(0);
  const std::string value = decode_base64(entry.value("value", ""));
  const std::optional<std::uint32_t> epoch = parse_epoch(value);
  if (!epoch) {
    throw std::runtime_error{
        fmt::format("key {} holds \"{}\": expected an epoch", key, make_printable(value))};
  }
  return {value, *epoch, entry.at("mod_revision")};
}

bool replace_register(const EtcdMember& member, const std::string& key, const EpochRegister& stored,
                      const std::string& value) {
  const Json comparison{{"key", encode_base64(key)},
                        {"target", "MOD"},
                        {"result", "EQUAL"},
                        {"mod_revision", stored.revision}};
  const Json put{{"request_put", {{"key", encode_base64(key)}, {"value", encode_base64(value)}}}};
  const Json transaction{{"compare", Json::array({comparison})}, {"success", Json::array({put})}};
  return post_json(member, "/v3/kv/txn", transaction).value("succeeded", false);
}

// Without comparisons, the failure branch never runs, so the probe adds no revision. etcd checks
// both branches against its alarms, its quota and the client's permissions.
void probe_write(const EtcdMember& member, const std::string& key) {
  const Json put{{"request_put", {{"key", encode_base64(key)}}}};
  post_json(member, "/v3/kv/txn", {{"failure", Json::array({put})}});
}

class EtcdElection final : public Election {
 public:
  EtcdElection(EtcdOptions options, std::function<void()> notify_completion)
      : options_{std::move(options)}, notify_completion_{std::move(notify_completion)} {}

  void start_campaign(TimePoint /*now*/, Campaign campaign) override {
    worker_ = std::jthread{[this, campaign](const std::stop_token& stop_token) {
      result_ = run_campaign(campaign, stop_token);
      has_result_ = true;
      notify_completion_();
    }};
  }

  std::optional<CampaignResult> poll_campaign_result(TimePoint /*now*/) override {
    if (!has_result_.exchange(false)) return std::nullopt;
    return std::move(result_);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return has_result_ ? TimePoint{} : infinite_future;
  }

 private:
  CampaignResult run_campaign(Campaign campaign, const std::stop_token& stop_token) {
    const std::string value = format_value(campaign);
    const SteadyClock::time_point deadline = SteadyClock::now() + options_.request_timeout;
    std::string error = "etcd: the campaign timed out";
    while (SteadyClock::now() < deadline && !stop_token.stop_requested()) {
      const EtcdMember member{options_.endpoints[endpoint_index_], options_.tls_context.get()};
      try {
        const EpochRegister stored = read_register(member, options_.key);
        if (!campaign.can_replace(stored.epoch)) {
          if (options_.probes_writes) probe_write(member, options_.key);
          return {.is_elected = stored.value == value, .epoch = stored.epoch};
        }
        if (replace_register(member, options_.key, stored, value)) {
          return {.is_elected = true, .epoch = campaign.proposed_epoch};
        }
      } catch (const std::exception& failure) {
        error = fmt::format("etcd at {}: {}", format_address(member.address), failure.what());
        endpoint_index_ = (endpoint_index_ + 1) % options_.endpoints.size();
        std::this_thread::sleep_for(attempt_interval);
      }
    }
    return {.error = error};
  }

  EtcdOptions options_;
  std::function<void()> notify_completion_;
  std::size_t endpoint_index_ = 0;  // These two belong to worker_ until has_result_ is set.
  CampaignResult result_;
  std::atomic<bool> has_result_ = false;
  std::jthread worker_;
};

}  // namespace

std::unique_ptr<Election> create_etcd_election(EtcdOptions options,
                                               std::function<void()> notify_completion) {
  if (options.endpoints.empty()) throw std::invalid_argument{"the list of etcd endpoints is empty"};
  return std::make_unique<EtcdElection>(std::move(options), std::move(notify_completion));
}

}  // namespace fogrelay::etcd
