// Challenge-response authentication of operators' requests. No secret crosses the network, and a
// recorded request is valid neither later nor at another server.
#pragma once

#include <set>

#include "apps/admin/operator_credential.h"
#include "base/units.h"
#include "control/server_name.h"
#include "wire/key_ring.h"

namespace fogrelay::admin {

// A command waits at least this long for a response, so no request runs after its command has
// reported a timeout.
inline constexpr Duration challenge_lifetime = 3s;

// Returns the Authorization header for a request with `body`.
[[nodiscard]] std::string sign_control(const OperatorCredential& credential, ServerName recipient,
                                       std::string_view challenge, std::string_view body);

enum class AuthenticationResult : std::uint8_t {
  accepted,
  stale_challenge,  // The signature is right, but the challenge is used or has expired.
  revoked,
  rejected,
};

struct Authentication {
  AuthenticationResult result = AuthenticationResult::rejected;
  std::string operator_name;  // Verified. Empty for the shared control secret.
};

class ControlAuthenticator {
 public:
  // The file at `operators_path` is read for each request.
  ControlAuthenticator(ServerName recipient, std::filesystem::path operators_path);

  // Stores nothing, so an unauthenticated client cannot invalidate the challenges of others.
  [[nodiscard]] std::string issue_challenge(TimePoint now);
  [[nodiscard]] Authentication authenticate_request(TimePoint now, const KeyRing& keys,
                                                    const std::set<std::string>& revoked_names,
                                                    std::string_view authorization,
                                                    std::string_view body);

 private:
  [[nodiscard]] std::string format_challenge(TimePoint time) const;

  ServerName recipient_;
  std::filesystem::path operators_path_;
  Key256 challenge_key_;
  TimePoint last_issue_time_ = infinite_past;
  std::set<TimePoint> used_times_;  // Of the challenges that have not expired.
};

}  // namespace fogrelay::admin
