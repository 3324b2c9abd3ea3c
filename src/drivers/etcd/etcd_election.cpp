#include "drivers/etcd/etcd_election.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <condition_variable>
#include <list>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/printable_text.h"
#include "base/random.h"
#include "drivers/etcd/etcd_client.h"

namespace fogrelay::etcd {
namespace {

using Json = nlohmann::json;
using SteadyClock = std::chrono::steady_clock;

constexpr Duration retry_interval = 20ms;
// A member that has lost etcd's leader never answers, and a distant one answers late. So a further
// attempt starts after this time, and the earlier ones continue.
constexpr Duration hedge_interval = 300ms;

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

EpochRegister read_register(const EtcdMember& member, const std::string& key,
                            const std::stop_token& stop_token) {
  const Json response =
      post_json(member, "/v3/kv/range", {{"key", encode_base64(key)}}, stop_token);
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
                      const std::string& value, const std::stop_token& stop_token) {
  const Json comparison{{"key", encode_base64(key)},
                        {"target", "MOD"},
                        {"result", "EQUAL"},
                        {"mod_revision", stored.revision}};
  const Json put{{"request_put", {{"key", encode_base64(key)}, {"value", encode_base64(value)}}}};
  const Json transaction{{"compare", Json::array({comparison})}, {"success", Json::array({put})}};
  return post_json(member, "/v3/kv/txn", transaction, stop_token).value("succeeded", false);
}

// Without comparisons, the failure branch never runs, so the probe adds no revision. etcd checks
// both branches against its alarms, its quota and the client's permissions.
void probe_write(const EtcdMember& member, const std::string& key,
                 const std::stop_token& stop_token) {
  const Json put{{"request_put", {{"key", encode_base64(key)}}}};
  post_json(member, "/v3/kv/txn", {{"failure", Json::array({put})}}, stop_token);
}

// Asks all members at once, and takes the first result. All attempts write the same value, so each
// recognizes another's success. See journal/etcd-attempts.md.
class CampaignRun {
 public:
  CampaignRun(const EtcdOptions& options, Campaign campaign)  // `options` must outlive *this.
      : options_{options}, campaign_{campaign}, next_attempt_times_(options.endpoints.size()) {}

  CampaignResult wait_for_result(const std::stop_token& stop_token) {
    const SteadyClock::time_point deadline = SteadyClock::now() + options_.request_timeout;
    std::unique_lock lock{mutex_};
    for (auto now = SteadyClock::now(); !result_ && !stop_token.stop_requested();
         now = SteadyClock::now()) {
      attempts_.remove_if([](const Attempt& attempt) { return attempt.has_ended; });
      if (now < deadline) {
        start_due_attempts(now);
      } else if (attempts_.empty() || now >= deadline + hedge_interval) {
        break;
      }
      result_condition_.wait_for(lock, retry_interval);
    }
    if (result_) return *result_;
    return {.error = error_.empty() ? fmt::format("etcd at {}: the campaign timed out",
                                                  format_address(options_.endpoints.front()))
                                    : error_};
  }

 private:
  struct Attempt {
    std::size_t endpoint_index = 0;
    bool has_ended = false;
    std::jthread thread;
  };

  void start_due_attempts(SteadyClock::time_point now) {
    for (std::size_t index = 0; index < next_attempt_times_.size(); ++index) {
      if (now < next_attempt_times_[index] &&
          std::ranges::count(attempts_, index, &Attempt::endpoint_index) > 0)
        continue;
      next_attempt_times_[index] = now + hedge_interval;
      Attempt& attempt = attempts_.emplace_back(Attempt{index});
      attempt.thread = std::jthread{[this, &attempt](const std::stop_token& stop_token) {
        run_attempt(attempt, stop_token);
      }};
    }
  }

  void run_attempt(Attempt& attempt, const std::stop_token& stop_token) {
    const EtcdMember member{options_.endpoints[attempt.endpoint_index], options_.tls_context.get()};
    try {
      const CampaignResult result = update_register(member, stop_token);
      const std::scoped_lock lock{mutex_};
      if (!result_) result_ = result;
      result_condition_.notify_one();
    } catch (const std::exception& failure) {
      const std::scoped_lock lock{mutex_};
      error_ = fmt::format("etcd at {}: {}", format_address(member.address), failure.what());
      attempt.has_ended = true;
    }
  }

  [[nodiscard]] CampaignResult update_register(const EtcdMember& member,
                                               const std::stop_token& stop_token) const {
    while (true) {
      const EpochRegister stored = read_register(member, options_.key, stop_token);
      if (stored.value == value_ || !campaign_.can_replace(stored.epoch)) {
        if (options_.probes_writes) probe_write(member, options_.key, stop_token);
        return {.is_elected = stored.value == value_, .epoch = stored.epoch};
      }
      if (replace_register(member, options_.key, stored, value_, stop_token)) {
        return {.is_elected = true, .epoch = campaign_.proposed_epoch};
      }
    }
  }

  const EtcdOptions& options_;
  const Campaign campaign_;
  const std::string value_ = format_value(campaign_);
  std::vector<SteadyClock::time_point> next_attempt_times_;  // By endpoint index.
  std::mutex mutex_;  // Guards result_, error_ and Attempt::has_ended.
  std::condition_variable result_condition_;
  std::optional<CampaignResult> result_;
  std::string error_;            // The latest.
  std::list<Attempt> attempts_;  // Last, so that the threads end first.
};

class EtcdElection final : public Election {
 public:
  EtcdElection(EtcdOptions options, std::function<void()> notify_completion)
      : options_{std::move(options)}, notify_completion_{std::move(notify_completion)} {}

  void start_campaign(TimePoint /*now*/, Campaign campaign) override {
    worker_ = std::jthread{[this, campaign](const std::stop_token& stop_token) {
      CampaignRun run{options_, campaign};
      result_ = run.wait_for_result(stop_token);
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

  [[nodiscard]] bool is_degraded(TimePoint /*now*/) override { return options_.is_degraded(); }

 private:
  EtcdOptions options_;
  std::function<void()> notify_completion_;
  CampaignResult result_;  // Belongs to worker_ until has_result_ is set.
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
