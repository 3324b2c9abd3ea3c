#include "apps/fog_service/owner_controls.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "apps/fog_service/fog_config.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::fog_service {
namespace {

// The stored usage runs ahead of the true usage by up to one step, so a power cut never loses
// usage, and flash memory is written about this many times a month.
constexpr std::uint64_t quota_step_count = 500;
// Without a quota, the step is a share of the usage, which gives as many writes for 12 TB.
constexpr std::uint64_t usage_step_divisor = 50;
constexpr std::uint64_t min_usage_step = 100'000'000;
// A paused node keeps sending until its players have moved, so it pauses ahead of the quota.
constexpr double handover_seconds = 6;

double to_gigabytes(std::uint64_t byte_count) { return static_cast<double>(byte_count) / 1e9; }
double to_mbps(Bitrate rate) { return static_cast<double>(rate.bits_per_second) / 1e6; }

}  // namespace

OwnerControls::OwnerControls(OwnerOptions options, fog::FogNode& node, Duration wall_time)
    : options_(std::move(options)), node_(node) {
  if (std::filesystem::exists(options_.state_path)) {
    const config_file::ConfigTable table = config_file::ConfigTable::read_file(options_.state_path);
    usage_ = MonthlyUsage{table};
    stored_byte_count_ = usage_.get_byte_count();
    is_paused_by_owner_ = table.find_boolean("paused").value_or(false);
    if (const auto mbps = table.find_number("upload_mbps", min_upload_mbps, max_upload_mbps)) {
      upload_cap_ = Bitrate::from_mbps(*mbps);
    }
  }
  node_.set_upload_cap(std::min(get_upload_cap(), options_.cpu_limit));
  update_usage(wall_time);
}

void OwnerControls::update_usage(Duration wall_time) {
  count_sent_bytes();
  const bool is_new_month = usage_.select_month(wall_time);
  if (is_new_month || has_storage_error_ || usage_.get_byte_count() > stored_byte_count_) {
    const std::optional<std::uint64_t>& quota = options_.monthly_quota_bytes;
    try {
      store_state(usage_.get_byte_count() +
                  (quota ? *quota / quota_step_count
                         : std::max(min_usage_step, usage_.get_byte_count() / usage_step_divisor)));
    } catch (const std::system_error& error) {
      if (!has_storage_error_) spdlog::error("{}", error.what());
      has_storage_error_ = true;
    }
  }
  apply_controls();
}

void OwnerControls::set_paused(bool is_paused) {
  is_paused_by_owner_ = is_paused;
  apply_controls();
  store_state(std::max(stored_byte_count_, usage_.get_byte_count()));
}

void OwnerControls::set_upload_cap(std::optional<Bitrate> upload_cap) {
  upload_cap_ = upload_cap;
  node_.set_upload_cap(std::min(get_upload_cap(), options_.cpu_limit));
  store_state(std::max(stored_byte_count_, usage_.get_byte_count()));
}

void OwnerControls::store_exact_usage() {
  count_sent_bytes();
  store_state(usage_.get_byte_count());
}

std::string OwnerControls::format_status() const {
  const std::optional<std::uint64_t>& quota = options_.monthly_quota_bytes;
  return fmt::format(
      "state: {}\nupload_cap_mbps: {}\ncpu_limit_mbps: {:.1f}\nmonth: {}-{:02}\nused_gb: "
      "{:.6f}\nmonthly_quota_gb: {}\n",
      get_state_name(), to_mbps(get_upload_cap()), to_mbps(options_.cpu_limit),
      usage_.get_month() / 100, usage_.get_month() % 100, to_gigabytes(usage_.get_byte_count()),
      quota ? fmt::to_string(to_gigabytes(*quota)) : "none");
}

Bitrate OwnerControls::get_upload_cap() const {
  return upload_cap_.value_or(options_.configured_upload_cap);
}

bool OwnerControls::is_quota_exhausted() const {
  if (!options_.monthly_quota_bytes) return false;
  const std::uint64_t quota = *options_.monthly_quota_bytes;
  const auto handover_size =
      static_cast<std::uint64_t>(get_upload_cap().get_bytes_per_second() * handover_seconds);
  return usage_.get_byte_count() + std::min(handover_size, quota / 2) >= quota;
}

std::string_view OwnerControls::get_state_name() const {
  if (node_.get_state() == BoxState::revoked) return "revoked";
  if (is_paused_by_owner_) return "paused";
  if (is_quota_exhausted()) return "quota_exhausted";
  if (is_node_paused_) return "storage_error";
  return get_box_state_name(node_.get_state());
}

void OwnerControls::count_sent_bytes() {
  const std::uint64_t sent_byte_count = node_.get_sent_byte_count();
  usage_.add_bytes(sent_byte_count - std::exchange(node_byte_count_, sent_byte_count));
}

void OwnerControls::apply_controls() {
  const bool is_paused = is_paused_by_owner_ || is_quota_exhausted() ||
                         (has_storage_error_ && options_.monthly_quota_bytes);
  if (is_paused == is_node_paused_) return;
  is_node_paused_ = is_paused;
  node_.set_paused(is_paused);
  spdlog::info("the node's state is now {}", is_paused ? get_state_name() : "resumed");
}

void OwnerControls::store_state(std::uint64_t byte_count) {
  std::string text = fmt::format("paused = {}\n", is_paused_by_owner_);
  if (upload_cap_) text += fmt::format("upload_mbps = {}\n", to_mbps(*upload_cap_));
  text += usage_.format_counts(byte_count - usage_.get_byte_count());
  posix::write_text_file(options_.state_path, text, posix::FileAccess::owner_only);
  stored_byte_count_ = byte_count;
  has_storage_error_ = false;
}

}  // namespace fogrelay::fog_service
