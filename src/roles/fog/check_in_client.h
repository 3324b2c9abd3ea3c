// Sends a fog node's check-ins. The node id alone ranks the schedulers, so two boxes with one
// identity meet at the same one, wherever they are.
#pragma once

#include "base/random.h"
#include "base/token_bucket.h"
#include "roles/fog/fog_node.h"

namespace fogrelay::fog {

class CheckInClient {
 public:
  // The references must outlive *this. The token and the cluster in `config` may change.
  CheckInClient(const FogConfig& config, std::string version, Network& network, Random& random,
                TimePoint now);

  // Sends a check-in if one is due, or if `state` has changed. Returns the wire bytes sent.
  [[nodiscard]] std::size_t send_if_due(TimePoint now, BoxState state);
  // The next send_if_due starts again at the first scheduler.
  void restart_check_ins();
  void handle_reply(TimePoint now, ByteView packet);

  [[nodiscard]] const CheckInReply& get_reply() const { return reply_; }  // The latest.
  // True if several schedulers in succession are unreachable, or refuse the token.
  [[nodiscard]] bool is_unanswered() const { return attempt_count_ > fast_attempt_count; }

 private:
  static constexpr std::uint32_t fast_attempt_count = 3;

  [[nodiscard]] Address select_scheduler();

  const FogConfig& config_;
  Network& network_;
  Random& random_;
  CheckIn check_in_;
  TimePoint start_time_;
  TimePoint due_time_;
  TokenBucket change_limit_{1 / to_seconds(check_in_interval), 6};
  Bytes request_;  // Empty once it is answered.
  CheckInReply reply_;
  std::uint32_t attempt_count_ = 0;  // Since the last reply.
  std::size_t fallback_index_ = 0;   // Among the schedulers after the first.
  Address first_address_;  // Kept while it answers, because DNS would cost more than the check-ins.
};

}  // namespace fogrelay::fog
