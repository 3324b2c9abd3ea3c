#include "media/playback/device_authorizer.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/decode_view.hpp>
#include <boost/url/pct_string_view.hpp>

#include "base/key_text.h"
#include "base/random.h"
#include "drivers/tokens/viewer_token.h"
#include "media/cmaf_gateway/cors.h"

namespace fogrelay::playback {
namespace {

using cmaf_gateway::add_cors_headers;

constexpr std::string_view token_parameter = "access_token";
constexpr Duration verification_interval = 1s;  // A login key can be removed.
constexpr Duration idle_timeout = 15s;          // Longer than a media player's reload interval.
constexpr std::size_t max_response_count = 12;  // In progress, for each device.

http::HttpResponse create_denial(std::string_view cause) {
  return {.status = 401,
          .body = fmt::format("access denied: {}; open the stream's URL with ?{}=VIEWER_TOKEN\n",
                              cause, token_parameter),
          .headers = {{"WWW-Authenticate", "Bearer"}}};
}

std::optional<std::string> find_token(const http::HttpRequest& request) {
  if (auto token = request.get_query_parameter(std::string{token_parameter})) return token;
  constexpr std::string_view scheme = "Bearer ";
  const std::string header = request.get_header("authorization").value_or("");
  return boost::istarts_with(header, scheme) ? std::optional{header.substr(scheme.size())}
                                             : std::nullopt;
}

// The other parameters keep their order and encoding, because they can name a CMAF object.
std::string remove_token_parameter(std::string_view target) {
  std::string result{target.substr(0, target.find('?'))};
  char separator = '?';
  for (std::string_view query = target.substr(result.size()); !query.empty();) {
    const std::string_view parameter = query.substr(0, query.find('&', 1)).substr(1);
    query.remove_prefix(parameter.size() + 1);
    const auto name = boost::urls::make_pct_string_view(parameter.substr(0, parameter.find('=')));
    if (name && **name == boost::core::string_view{token_parameter}) continue;
    result += std::exchange(separator, '&');
    result += parameter;
  }
  return result;
}

// An ended response releases its connection, which may then carry another one.
class RevocableStream final : public http::HttpStream {
 public:
  RevocableStream(std::shared_ptr<http::HttpStream> stream,
                  std::shared_ptr<http::HttpResponder> responder)
      : stream_(std::move(stream)), responder_(std::move(responder)) {}

  bool write(http::SharedBytes block) override {
    return !stream_ || stream_->write(std::move(block));
  }
  void finish() override {
    if (stream_) std::exchange(stream_, nullptr)->finish();
  }
  void abort_response() override {
    if (stream_) std::exchange(stream_, nullptr)->abort_response();
  }
  [[nodiscard]] bool is_open() const override { return stream_ && stream_->is_open(); }

 private:
  std::shared_ptr<http::HttpStream> stream_;
  std::shared_ptr<http::HttpResponder> responder_;  // Counts the response as in progress.
};

}  // namespace

struct DeviceAuthorizer::Device {
  [[nodiscard]] bool matches_request(const http::HttpRequest& request) const {
    const std::string& target = request.target;
    return request.client_address.ip == address.ip && target.size() > base_path.size() &&
           target[base_path.size()] == '/' &&
           sodium_memcmp(target.data(), base_path.data(), base_path.size()) == 0;
  }

  void revoke_access(std::string_view cause) {
    spdlog::info("removed the device at {}: {}", format_address(address), cause);
    is_revoked = true;
    for (const auto& weak_stream : streams) {
      if (const auto stream = weak_stream.lock()) stream->abort_response();
    }
  }

  Address address;
  std::string base_path = '/' + format_key(generate_system_seed());
  std::string token;
  TokenClaims claims;
  TimePoint active_time;
  std::vector<std::weak_ptr<http::HttpStream>> streams;
  // A responder may be used and destroyed on another thread.
  std::atomic<std::size_t> response_count = 0;
  std::atomic<bool> is_revoked = false;
};

class DeviceAuthorizer::DeviceResponder final
    : public http::HttpResponder,
      public std::enable_shared_from_this<DeviceResponder> {
 public:
  DeviceResponder(std::shared_ptr<http::HttpResponder> responder, std::shared_ptr<Device> device)
      : responder_(std::move(responder)), device_(std::move(device)) {
    ++device_->response_count;
  }
  ~DeviceResponder() override { --device_->response_count; }
  DeviceResponder(const DeviceResponder&) = delete;
  DeviceResponder& operator=(const DeviceResponder&) = delete;

  void send(http::HttpResponse response) override {
    if (device_->is_revoked) response = create_denial("the token is no longer valid");
    responder_->send(add_cors_headers(std::move(response)));
  }

  std::shared_ptr<http::HttpStream> start_stream(http::HttpResponse head,
                                                 http::QueueLimits limits) override {
    if (device_->is_revoked) {
      send({});
      return std::make_shared<RevocableStream>(nullptr, nullptr);
    }
    auto stream = std::make_shared<RevocableStream>(
        responder_->start_stream(add_cors_headers(std::move(head)), limits), shared_from_this());
    std::erase_if(device_->streams, [](const auto& entry) { return entry.expired(); });
    device_->streams.push_back(stream);
    return stream;
  }

 private:
  std::shared_ptr<http::HttpResponder> responder_;
  std::shared_ptr<Device> device_;
};

std::optional<std::string> DeviceAuthorizer::authorize_request(
    TimePoint now, Duration wall_time, http::HttpRequest& request,
    std::shared_ptr<http::HttpResponder>& responder) {
  handle_timeout(now, wall_time);
  const auto entry = std::ranges::find_if(
      devices_, [&](const auto& device) { return device->matches_request(request); });
  if (request.method == "OPTIONS") {  // A browser sends no Authorization header with it.
    responder->send(cmaf_gateway::create_preflight_response(request));
  } else if (entry == devices_.end()) {
    responder->send(add_cors_headers(admit_device(now, wall_time, request)));
  } else if ((*entry)->response_count >= max_response_count) {
    responder->send(add_cors_headers(
        {.status = 429,
         .body = fmt::format("this device has {} responses in progress\n", max_response_count)}));
  } else {
    Device& device = **entry;
    device.active_time = now;
    request.path.erase(0, device.base_path.size());
    request.target = remove_token_parameter(request.target.substr(device.base_path.size()));
    // A media player may add its token to each request. A licence server gets it, but no CDN.
    if (request.method != "POST") request.headers.erase("authorization");
    request.headers.erase("referer");  // It can have the token or the secret path.
    responder = std::make_shared<DeviceResponder>(std::move(responder), *entry);
    return device.base_path;
  }
  return std::nullopt;
}

void DeviceAuthorizer::handle_timeout(TimePoint now, Duration wall_time) {
  const bool is_verification_due = now >= verification_time_ + verification_interval;
  if (is_verification_due) verification_time_ = now;
  std::erase_if(devices_, [&](const auto& device) {
    if (device->response_count > 0) device->active_time = now;
    if (!is_verification_due && wall_time < device->claims.expiry) return false;
    const std::optional<std::string_view> denial = find_denial(now, device->token, wall_time);
    if (denial) device->revoke_access(*denial);
    return denial.has_value();
  });
}

http::HttpResponse DeviceAuthorizer::admit_device(TimePoint now, Duration wall_time,
                                                  const http::HttpRequest& request) {
  const std::optional<std::string> token = find_token(request);
  if (!token) return create_denial("no token");
  if (const auto denial = find_denial(now, *token, wall_time)) return create_denial(*denial);
  const TokenClaims claims = tokens::read_token_claims(*token);
  auto entry = std::ranges::find_if(devices_, [&](const auto& device) {
    return device->address.ip == request.client_address.ip &&
           device->claims.subject == claims.subject;
  });
  if (entry == devices_.end()) {
    if (devices_.size() >= policy_.max_device_count && !remove_idle_device(now)) {
      return {.status = 503,
              .body = fmt::format("the gateway already serves max_devices = {} devices\n",
                                  policy_.max_device_count),
              .headers = {{"Retry-After", std::to_string(idle_timeout / 1s)}}};
    }
    entry = devices_.insert(devices_.end(), std::make_shared<Device>());
    (*entry)->address = request.client_address;
    spdlog::info("admitted the device at {}", format_address(request.client_address));
  }
  Device& device = **entry;
  device.active_time = now;
  // A media player may reload its first URL after the app has renewed the token.
  if (device.token.empty() || claims.expiry >= device.claims.expiry) {
    device.token = *token;
    device.claims = claims;
  }
  return {.status = 302,
          .headers = {{"Location", device.base_path + remove_token_parameter(request.target)}}};
}

std::optional<std::string_view> DeviceAuthorizer::find_denial(TimePoint now,
                                                              const std::string& token,
                                                              Duration wall_time) const {
  const TokenVerdict verdict = policy_.verify_token(token, wall_time);
  if (const auto* cause = std::get_if<DenialCause>(&verdict)) return get_denial_cause_name(*cause);
  const auto* viewer = std::get_if<RestrictedViewer>(&verdict);
  if (viewer != nullptr && std::ranges::count(viewer->stream_names, policy_.stream_name) == 0) {
    return "the token is for other streams";
  }
  if (policy_.is_revoked &&
      policy_.is_revoked(now, tokens::read_token_claims(token).subject, token))
    return get_denial_cause_name(DenialCause::revoked_account);
  return std::nullopt;
}

bool DeviceAuthorizer::remove_idle_device(TimePoint now) {
  const auto entry = std::ranges::min_element(devices_, {}, &Device::active_time);
  if (entry == devices_.end() || now - (*entry)->active_time < idle_timeout) return false;
  (*entry)->revoke_access("it is idle, and max_devices is reached");
  devices_.erase(entry);
  return true;
}

}  // namespace fogrelay::playback
