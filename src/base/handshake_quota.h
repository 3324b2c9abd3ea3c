// The handshakes that a server still reads while its input has a backlog. Each kind has its own
// rate, so the admitted viewers that connect to further edges in a power cut do not displace joins.
// See journal/regional-cut.md.
#pragma once

#include <array>

#include "base/token_bucket.h"

namespace fogrelay::inline base {

enum class HandshakeKind : std::uint8_t {
  hello,
  browser_hello,     // Of DTLS.
  join_connect,      // Of a viewer without a lease.
  admitted_connect,  // Of a viewer with a lease.
};

class HandshakeQuota {
 public:
  // `site_share` is the server's CPU time, relative to that of a site of 40,000 viewers.
  explicit HandshakeQuota(double site_share = 1)
      : buckets_{make_bucket(hello_rate * site_share), make_bucket(exchange_rate * site_share),
                 make_bucket(exchange_rate * site_share), make_bucket(exchange_rate * site_share)} {
  }

  // Returns false if the quota of `kind` is exhausted.
  [[nodiscard]] bool try_accept_handshake(TimePoint now, HandshakeKind kind) {
    return buckets_.at(static_cast<std::size_t>(kind)).try_consume_tokens(now, 1);
  }

 private:
  // Per second. Together they take about a tenth of the role's thread.
  static constexpr double hello_rate = 10'000;
  static constexpr double exchange_rate = 400;
  static constexpr double burst_seconds = 0.02;

  static TokenBucket make_bucket(double rate) {
    return {rate, std::max(1.0, rate * burst_seconds)};
  }

  std::array<TokenBucket, 4> buckets_;
};

}  // namespace fogrelay::inline base
