// Decides when a box asks the enrolment service: at its first start, once a day, and when its
// identity seems outdated.
#pragma once

#include <future>

#include "apps/fog_service/enrolment_client.h"
#include "roles/fog/managed_node.h"

namespace fogrelay::fog_service {

class IdentityUpdater {
 public:
  explicit IdentityUpdater(const EnrolmentOptions& options) : url_(options.url), client_(options) {}

  // Returns the stored identity, or else enrols, for as long as that takes. Returns nullopt after
  // SIGINT or SIGTERM. Call it before any thread starts.
  [[nodiscard]] std::optional<BoxIdentity> wait_for_identity();
  // Returns an identity that should replace that of `node`. Call about every second. Never blocks.
  [[nodiscard]] std::optional<BoxIdentity> poll_identity(TimePoint now,
                                                         const fog::ManagedNode& node);

 private:
  enum class FetchResult : std::uint8_t { failed, unchanged, changed };
  FetchResult try_fetch_identity();  // Logs a failure.
  [[nodiscard]] bool should_replace_identity(FetchResult result,
                                             const fog::ManagedNode& node) const;

  std::string url_;
  EnrolmentClient client_;  // Belongs to the thread of fetch_ while that is valid.
  Random random_{generate_system_seed()};
  TimePoint regular_time_;
  TimePoint repair_time_ = infinite_future;
  Duration backoff_{};
  std::future<FetchResult> fetch_;
};

}  // namespace fogrelay::fog_service
