// The fog slots that each admitted player holds, so that its successor can take them over.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "transport/channel_server.h"

namespace fogrelay::scheduler {

struct HeldSlot {
  PeerIndex node : 24 = 0;  // The node's channel.
  std::uint32_t stripe_index : 8 = 0;

  bool operator==(const HeldSlot&) const = default;
};

// A fog node gives each holder id few subscriptions to each stripe. A restarted player inherits its
// predecessor's id, so its tickets replace the predecessor's subscriptions. See
// journal/slot-holders.md.
class HolderTable {
 public:
  // A player's first search may take several requests.
  static constexpr Duration takeover_duration = 5s;
  // A running player sends a request about every 20 s, and nodes hold its slots for 19 s more.
  static constexpr Duration retention = 60s;

  class Holder {
   public:
    [[nodiscard]] std::uint32_t get_id() const { return id_; }
    // The predecessor's slots, until takeover_duration after the holder's first request.
    [[nodiscard]] std::span<const HeldSlot> get_inherited_slots(TimePoint now) const;
    // Replaces the recorded slots. Inherited ones remain for takeover_duration.
    void set_slots(TimePoint now, const std::vector<HeldSlot>& slots);

   private:
    friend HolderTable;
    std::uint32_t id_ = 0;
    TimePoint request_time_;
    TimePoint takeover_end_time_ = infinite_past;
    std::vector<HeldSlot> slots_;
  };

  // `key` must outlast a restart of the scheduler, or a player would get a second holder id.
  explicit HolderTable(const Key128& key) : key_(key) {}

  // `lease` must be authentic. The result is valid until the next non-const call.
  [[nodiscard]] Holder& record_request(TimePoint now, const Lease& lease);
  // Call about every second.
  void remove_expired(TimePoint now);

 private:
  [[nodiscard]] std::uint64_t hash_player(std::uint64_t viewer_id, std::uint64_t player_id) const;

  Key128 key_;
  boost::unordered_flat_map<std::uint64_t, Holder> holders_;  // By hash_player.
  TimePoint sweep_time_ = infinite_past;
};

}  // namespace fogrelay::scheduler
