// Drops costly datagrams unread while a queue has a backlog. The kernel would otherwise drop cheap
// and vital datagrams along with them.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/handshake_quota.h"

namespace fogrelay::posix {

struct SheddingRule {
  Duration max_backlog_duration = Duration::max();  // After it, the datagram is dropped,
  std::optional<HandshakeKind> handshake_kind;      // unless it fits the quota of this kind.
};

using BacklogTolerance = std::function<SheddingRule(ByteView datagram)>;

class InputShedder {
 public:
  // Without `get_tolerance`, nothing is dropped.
  explicit InputShedder(BacklogTolerance get_tolerance)
      : get_tolerance_(std::move(get_tolerance)) {}

  // Call after each read. `has_backlog`: it has left datagrams in the queue.
  void record_read(TimePoint now, bool has_backlog) {
    backlog_time_ = has_backlog ? std::min(backlog_time_, now) : infinite_future;
  }
  // Returns true, and counts the datagram, if the caller must drop it.
  [[nodiscard]] bool try_shed_datagram(TimePoint now, ByteView datagram) {
    if (now <= backlog_time_ || !get_tolerance_) return false;
    const auto [max_duration, kind] = get_tolerance_(datagram);
    const bool is_shed =
        now - backlog_time_ > max_duration && !(kind && quota_.try_accept_handshake(now, *kind));
    shed_count_ += is_shed ? 1 : 0;
    return is_shed;
  }
  [[nodiscard]] Duration get_backlog_duration(TimePoint now) const {
    return now - std::min(now, backlog_time_);
  }
  [[nodiscard]] std::uint64_t get_shed_count() const { return shed_count_; }

 private:
  BacklogTolerance get_tolerance_;
  HandshakeQuota quota_;
  TimePoint backlog_time_ = infinite_future;
  std::uint64_t shed_count_ = 0;
};

}  // namespace fogrelay::posix
