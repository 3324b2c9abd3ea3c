// Judges fog nodes from players' reports, so that no single player can condemn one.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "roles/scheduler/fog_pool.h"

namespace fogrelay::scheduler {

// A demoted node is reported as lossy or corrupt: it is assigned last, but still used. A banned
// node is reported as corrupt by many accounts: it gets no new player. See
// journal/modified-players.md.
class Reputation {
 public:
  // Returns true if `source` proves that this scheduler has given its node to `viewer_id`.
  using ReceiptVerifier =
      std::function<bool(TimePoint now, std::uint64_t viewer_id, const SourceReport& source)>;

  // `pool` must outlive *this.
  Reputation(FogPool& pool, ReceiptVerifier verify_receipt)
      : pool_(pool), verify_receipt_(std::move(verify_receipt)) {}

  void handle_report(TimePoint now, std::uint64_t viewer_id, const ReceiverReport& report);
  // The number of players that are connected to the scheduler.
  void set_viewer_count(std::size_t count) { viewer_count_ = count; }
  // Call about every second.
  void remove_expired(TimePoint now);

  [[nodiscard]] bool is_banned(std::uint64_t node_id) const { return bans_.contains(node_id); }
  [[nodiscard]] bool is_demoted(std::uint64_t node_id) const;
  [[nodiscard]] std::vector<std::uint64_t> get_banned_nodes() const;
  [[nodiscard]] std::vector<std::uint64_t> get_demoted_nodes() const;
  // Totals over all reports, for the nodes of this pool.
  [[nodiscard]] double get_expected_stripe_count() const { return expected_stripe_count_; }
  [[nodiscard]] double get_lost_stripe_count() const { return lost_stripe_count_; }

 private:
  struct CorruptionReport {
    double weight = 0;
    TimePoint time;
  };
  struct CorruptionRecord {
    std::map<std::uint64_t, CorruptionReport> reports;  // By viewer id.
    double weight = 0;                                  // The sum over `reports`.
    bool is_demoted = false;
  };
  // With its key, it has the size of a cache line.
  struct Record {
    double lossy_share = 0;  // Of recent votes.
    std::array<std::uint64_t, 4> recent_voters{};
    TimePoint vote_time;
    std::uint32_t subscriber_count = 0;  // A copy, so that a report need not read the FogEntry.
    std::uint8_t vote_count = 0;         // Wraps around.
    bool is_demoted = false;
  };
  // Returns nullptr for a node of another pool.
  [[nodiscard]] Record* find_record(std::uint64_t node_id);
  [[nodiscard]] double get_min_ban_weight() const;
  void count_stripes(const SourceReport& source);
  static void count_loss_vote(TimePoint now, std::uint64_t viewer_id, bool is_lossy,
                              Record& record);
  void count_corruption_reports(TimePoint now, std::uint64_t viewer_id,
                                const ReceiverReport& report);

  FogPool& pool_;
  ReceiptVerifier verify_receipt_;
  boost::unordered_flat_map<std::uint64_t, Record> records_;
  std::map<std::uint64_t, CorruptionRecord> corruption_records_;
  std::map<std::uint64_t, TimePoint> bans_;  // The time at which each ends.
  std::size_t viewer_count_ = 0;
  double expected_stripe_count_ = 0;
  double lost_stripe_count_ = 0;
};

}  // namespace fogrelay::scheduler
