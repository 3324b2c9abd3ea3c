#include "media/playback/device_authorizer.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/decode_view.hpp>
#include <boost/url/pct_string_view.hpp>
#include <utility>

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
// With those whose client has left, which last until the CDN answers or times out.
constexpr std::size_t max_unfinished_count = 64;
constexpr std::size_t max_token_count = 4;  // Of each device.
constexpr Duration verdict_timeout = 2500ms;
constexpr std::size_t max_held_login_count = 16;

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
  struct Token {
    std::string text;
    Duration expiry;
  };

  [[nodiscard]] bool matches_request(const http::HttpRequest& request) const {
    const std::string& target = request.target;
    return request.client_address.ip == address.ip && target.size() > base_path.size() &&
           target[base_path.size()] == '/' &&
           sodium_memcmp(target.data(), base_path.data(), base_path.size()) == 0;
  }

  // A media player may reload its first URL after the app has renewed the token, and a new token
  // may expire sooner but outlast the login key of an earlier one.
  void add_token(const std::string& text, Duration expiry) {
    if (std::ranges::count(tokens, text, &Token::text) > 0) return;
    if (tokens.size() == max_token_count)
      tokens.erase(std::ranges::min_element(tokens, {}, &Token::expiry));
    tokens.push_back({text, expiry});
  }

  [[nodiscard]] bool can_start_response() {
    std::erase_if(responders, [](const auto& entry) { return entry.expired(); });
    const auto is_awaited = [](const auto& entry) {
      const auto responder = entry.lock();
      return responder && !responder->has_client_closed();
    };
    return responders.size() < max_unfinished_count &&
           std::cmp_less(std::ranges::count_if(responders, is_awaited), max_response_count);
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
  std::string subject;
  std::vector<Token> tokens;  // The latest is last. The device has access while one is valid.
  TimePoint active_time;
  std::vector<std::weak_ptr<http::HttpStream>> streams;
  // A responder may be used and destroyed on another thread.
  std::vector<std::weak_ptr<http::HttpResponder>> responders;
  std::atomic<bool> is_revoked = false;
};

class DeviceAuthorizer::DeviceResponder final
    : public http::HttpResponder,
      public std::enable_shared_from_this<DeviceResponder> {
 public:
  DeviceResponder(std::shared_ptr<http::HttpResponder> responder, std::shared_ptr<Device> device)
      : responder_(std::move(responder)), device_(std::move(device)) {}

  void send(http::HttpResponse response) override {
    if (device_->is_revoked) response = create_denial("the token is no longer valid");
    responder_->send(complete_head(std::move(response)));
  }

  std::shared_ptr<http::HttpStream> start_stream(http::HttpResponse head,
                                                 http::QueueLimits limits) override {
    if (device_->is_revoked) {
      send({});
      return std::make_shared<RevocableStream>(nullptr, nullptr);
    }
    auto stream = std::make_shared<RevocableStream>(
        responder_->start_stream(complete_head(std::move(head)), limits), shared_from_this());
    std::erase_if(device_->streams, [](const auto& entry) { return entry.expired(); });
    device_->streams.push_back(stream);
    return stream;
  }

  [[nodiscard]] bool has_client_closed() const override { return responder_->has_client_closed(); }

 private:
  // A CDN's redirect to another of its paths must not leave the secret path.
  [[nodiscard]] http::HttpResponse complete_head(http::HttpResponse head) const {
    for (auto& [name, value] : head.headers) {
      if (boost::iequals(name, "location") && value.starts_with('/') && !value.starts_with("//"))
        value.insert(0, device_->base_path);
    }
    return add_cors_headers(std::move(head));
  }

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
    Login login{request, responder, now,
                held_logins_.size() < max_held_login_count ? now + verdict_timeout : now};
    if (!try_answer_login(now, wall_time, login)) held_logins_.push_back(std::move(login));
  } else if (!(*entry)->can_start_response()) {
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
    device.responders.push_back(responder);
    return device.base_path;
  }
  return std::nullopt;
}

void DeviceAuthorizer::handle_timeout(TimePoint now, Duration wall_time) {
  const bool is_verification_due = now >= verification_time_ + verification_interval;
  if (is_verification_due) verification_time_ = now;
  std::erase_if(devices_, [&](const auto& device) {
    const auto is_running = [](const auto& entry) { return !entry.expired(); };
    if (std::ranges::any_of(device->responders, is_running)) device->active_time = now;
    if (!is_verification_due && wall_time < device->tokens.back().expiry) return false;
    while (const auto denial = find_denial(now, device->tokens.back().text, wall_time)) {
      device->tokens.pop_back();
      if (!device->tokens.empty()) continue;
      device->revoke_access(*denial);
      return true;
    }
    return false;
  });
  std::erase_if(held_logins_,
                [&](const Login& login) { return try_answer_login(now, wall_time, login); });
}

bool DeviceAuthorizer::try_answer_login(TimePoint now, Duration wall_time, const Login& login) {
  const std::optional<std::string> token = find_token(login.request);
  const std::optional<std::string_view> denial =
      token ? find_denial(now, *token, wall_time) : "no token";
  if (token && denial == get_denial_cause_name(DenialCause::revoked_account) &&
      now < login.deadline && policy_.is_verdict_outdated &&
      policy_.is_verdict_outdated(login.request_time, tokens::read_token_claims(*token).subject))
    return false;
  login.responder->send(add_cors_headers(
      denial ? create_denial(*denial) : admit_device(now, token.value_or(""), login.request)));
  return true;
}

http::HttpResponse DeviceAuthorizer::admit_device(TimePoint now, const std::string& token,
                                                  const http::HttpRequest& request) {
  const TokenClaims claims = tokens::read_token_claims(token);
  auto entry = std::ranges::find_if(devices_, [&](const auto& device) {
    return device->address.ip == request.client_address.ip && device->subject == claims.subject;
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
    (*entry)->subject = claims.subject;
    spdlog::info("admitted the device at {}", format_address(request.client_address));
  }
  Device& device = **entry;
  device.active_time = now;
  device.add_token(token, claims.expiry);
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
