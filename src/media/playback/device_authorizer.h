// Access control for a home gateway: a device trades its viewer token for a secret path. See
// docs/home-gateway.md.
#pragma once

#include "drivers/http/http_server.h"
#include "wire/cluster.h"

namespace fogrelay::playback {

struct DevicePolicy {
  ViewerTokenVerifier verify_token;
  std::string stream_name;
  std::size_t max_device_count = 0;
  // Optional. It gets only valid tokens, and that of each device every second.
  std::function<bool(TimePoint now, const std::string& subject, const std::string& token)>
      is_revoked;
  // Optional. True if the answer of is_revoked precedes `request_time`, and will soon be renewed.
  std::function<bool(TimePoint request_time, const std::string& subject)> is_verdict_outdated;
};

// A device is an IP address with the subject of a token. Runs on the HTTP server's thread.
class DeviceAuthorizer {
 public:
  explicit DeviceAuthorizer(DevicePolicy policy) : policy_(std::move(policy)) {}

  // If `request` is below its device's secret path, removes that path from it and returns it.
  // `responder` then delivers only while the device's token is valid. Otherwise answers `request`
  // with a redirect or a refusal.
  [[nodiscard]] std::optional<std::string> authorize_request(
      TimePoint now, Duration wall_time, http::HttpRequest& request,
      std::shared_ptr<http::HttpResponder>& responder);
  // Ends the responses of devices whose tokens are no longer valid. Call it several times a second.
  void handle_timeout(TimePoint now, Duration wall_time);

 private:
  struct Device;
  class DeviceResponder;
  // A request with a token, which is outside any secret path.
  struct Login {
    http::HttpRequest request;
    std::shared_ptr<http::HttpResponder> responder;
    TimePoint request_time;
    TimePoint deadline;
  };

  [[nodiscard]] bool try_answer_login(TimePoint now, Duration wall_time, const Login& login);
  [[nodiscard]] http::HttpResponse admit_device(TimePoint now, const std::string& token,
                                                const http::HttpRequest& request);
  [[nodiscard]] std::optional<std::string_view> find_denial(TimePoint now, const std::string& token,
                                                            Duration wall_time) const;
  [[nodiscard]] bool remove_idle_device(TimePoint now);

  DevicePolicy policy_;
  std::vector<std::shared_ptr<Device>> devices_;
  std::vector<Login> held_logins_;
  TimePoint verification_time_ = infinite_past;
};

}  // namespace fogrelay::playback
