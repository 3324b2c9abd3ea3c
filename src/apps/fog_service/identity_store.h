// Keeps the keys, sites and token that servers have sent to a box, for its next start.
#pragma once

#include <future>

#include "apps/fog_service/enrolment_client.h"

namespace fogrelay::fog_service {

// An update applies only to the identity that it was made to, its base. So a new cluster file or
// token, from the owner or the enrolment service, always takes effect. A renewed token outlasts a
// new cluster file, because the base's token may have been retired.
class IdentityStore {
 public:
  IdentityStore(const std::filesystem::path& state_directory, BoxIdentity base)
      : path_(state_directory / "updated_identity.toml"), base_(std::move(base)) {}
  ~IdentityStore();

  // Also replaces the stored update.
  void set_base(BoxIdentity base);
  // Returns the base, with what applies of the stored update. Call it before store_update.
  [[nodiscard]] BoxIdentity read_identity();
  // Writes on another thread, because a match may be running.
  void store_update(const ClusterInfo& cluster, const std::string& token);
  // Call about every second. Repeats a write that has failed.
  void continue_writing();

 private:
  [[nodiscard]] std::string hash_base() const;
  [[nodiscard]] std::string hash_base_token() const;
  void collect_write();

  std::filesystem::path path_;
  BoxIdentity base_;
  std::string text_;
  bool needs_write_ = false;  // No successful or running write has text_.
  bool has_failed_ = false;
  std::future<void> write_;
};

}  // namespace fogrelay::fog_service
