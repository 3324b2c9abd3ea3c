// Answers the check-ins of fog nodes, and keeps the version and state of each.
#pragma once

#include <set>
#include <unordered_map>

#include "base/node.h"
#include "transport/check_in.h"

namespace fogrelay::scheduler {

struct BoxRecord {
  std::uint64_t node_id = 0;
  std::string version;
  BoxState state{};
  bool is_duplicate = false;
  Duration silence{};  // Since the last check-in.
  // False if it is offline or refused, and another scheduler is its first one, which counts it.
  bool is_counted = true;
  bool is_at_fallback = false;  // Another scheduler is its first one.
};

class FogNodeRegistry {
 public:
  // Returns the valid tokens of a node, the current one first.
  using TokenLister = std::function<std::vector<std::string>(std::uint64_t node_id)>;

  static constexpr std::size_t max_box_count =
      50'000;  // Further boxes are answered, but not listed.
  // In metrics, which then have under 200 series. The rarest become "(other)".
  static constexpr std::size_t max_version_count = 23;

  // The references must outlive *this. A box with a retired token is listed, but not answered.
  FogNodeRegistry(Network& network, TokenLister list_tokens,
                  const std::set<std::uint64_t>& revoked_node_ids,
                  TokenLister list_retired_tokens = {})
      : network_(network),
        list_tokens_(std::move(list_tokens)),
        list_retired_tokens_(std::move(list_retired_tokens)),
        revoked_node_ids_(revoked_node_ids) {}

  void handle_check_in(TimePoint now, const Address& source, ByteView packet,
                       std::uint32_t site_list_version);
  // Call about every second. A silent box is offline only at its first scheduler; any other was its
  // fallback, and forgets it. The first scheduler depends on `site_list_version`.
  void remove_expired(TimePoint now,
                      const std::function<bool(std::uint64_t node_id)>& is_first_scheduler,
                      std::uint32_t site_list_version = 0);
  void set_fleet_idle(bool is_idle) { is_fleet_idle_ = is_idle; }
  [[nodiscard]] bool is_fleet_idle() const { return is_fleet_idle_; }

  [[nodiscard]] std::vector<BoxRecord> list_boxes() const;
  void collect_metrics(MetricSink& sink) const;

 private:
  struct Entry {
    CheckIn check_in;
    TimePoint time = infinite_past;
    TimePoint duplicate_end_time = infinite_past;
    bool is_refused = false;
    bool is_at_fallback = false;
    std::optional<std::uint32_t> ranked_version;  // The site list version of is_at_fallback.
  };
  // Returns true if the node id is in use twice.
  bool record_check_in(const CheckIn& check_in);
  void record_refused_check_in(const CheckIn& check_in, ByteView packet);

  Network& network_;
  TokenLister list_tokens_;
  TokenLister list_retired_tokens_;
  const std::set<std::uint64_t>& revoked_node_ids_;
  std::unordered_map<std::uint64_t, Entry> entries_;
  bool is_fleet_idle_ = false;
  TimePoint now_;
  TimePoint sweep_time_;
};

}  // namespace fogrelay::scheduler
