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

  [[nodiscard]] http::HttpResponse admit_device(TimePoint now, Duration wall_time,
                                                const http::HttpRequest& request);
  [[nodiscard]] std::optional<std::string_view> find_denial(TimePoint now, const std::string& token,
                                                            Duration wall_time) const;
  [[nodiscard]] bool remove_idle_device(TimePoint now);

  DevicePolicy policy_;
  std::vector<std::shared_ptr<Device>> devices_;
  TimePoint verification_time_ = infinite_past;
};

}  // namespace fogrelay::playback
