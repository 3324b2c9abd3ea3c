// The controls of a fog node's owner: pause, upload cap and monthly quota. They survive restarts.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "apps/fog_service/monthly_usage.h"
#include "roles/fog/fog_node.h"

namespace fogrelay::fog_service {

struct OwnerOptions {
  std::filesystem::path state_path;
  Bitrate configured_upload_cap;
  std::optional<std::uint64_t> monthly_quota_bytes;  // Per calendar month in UTC.
  Bitrate cpu_limit{INT64_MAX};
};

// Each `wall_time` is the time since the Unix epoch.
class OwnerControls {
 public:
  // Applies the stored state to `node`, which must outlive *this. Throws ConfigError if the file
  // is invalid, because the usage would otherwise start again at zero.
  OwnerControls(OwnerOptions options, fog::FogNode& node, Duration wall_time);

  // Call several times a second. Pauses the node while its usage cannot be stored.
  void update_usage(Duration wall_time);

  // These three throw std::system_error if the state cannot be stored.
  void set_paused(bool is_paused);
  void set_upload_cap(std::optional<Bitrate> upload_cap);  // nullopt: the configured cap.
  void store_exact_usage();                                // For a clean shutdown.

  // "name: value" lines.
  [[nodiscard]] std::string format_status() const;

 private:
  [[nodiscard]] Bitrate get_upload_cap() const;
  [[nodiscard]] bool is_quota_exhausted() const;
  [[nodiscard]] std::string_view get_state_name() const;
  void count_sent_bytes();
  void apply_controls();
  void store_state(std::uint64_t byte_count);  // `byte_count` is at least the usage.

  OwnerOptions options_;
  fog::FogNode& node_;
  bool is_paused_by_owner_ = false;
  bool is_node_paused_ = false;
  bool has_storage_error_ = false;
  std::optional<Bitrate> upload_cap_;
  MonthlyUsage usage_;
  std::uint64_t stored_byte_count_ = 0;
  std::uint64_t node_byte_count_ = 0;  // The part of FogNode::get_sent_byte_count() counted.
};

}  // namespace fogrelay::fog_service
