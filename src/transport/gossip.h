// Spreads an opaque state among servers. Each polls its peers for the digest of their snapshot, and
// downloads one that it has not merged yet. See journal/control-replication.md.
//
// Packet: type (1), nonce (24), sealed message. The key derives from the cluster secret.
#pragma once

#include <deque>
#include <map>

#include "base/node.h"
#include "base/random.h"
#include "wire/key_ring.h"

namespace fogrelay::inline transport {

inline constexpr Duration gossip_tick_interval = 50ms;
inline constexpr std::size_t max_snapshot_size = 8 << 20;

// Returns the present addresses of one peer, or one unset address.
using PeerLocator = std::function<std::vector<Address>()>;

struct GossipPeer {
  PeerLocator locate;
  bool is_origin = false;
  std::function<void(std::uint64_t time_s)> handle_history_time = [](std::uint64_t) {};
};

class Gossip {
 public:
  struct Output {
    std::function<void(const Address& destination, ByteView packet)> send_packet;
    // The owner merges the snapshot, calls set_snapshot with the result, and then finish_merge.
    std::function<void(std::string snapshot)> start_merge;
  };

  // `keys` must outlive *this.
  Gossip(const KeyRing& keys, const Key256& random_seed, Output output, TimePoint now);

  // `is_origin` concerns this server.
  void set_peers(std::vector<GossipPeer> peers, bool is_origin);
  // For a server that is newer than its cluster. It is no part of a majority of the origins, and a
  // majority of all servers must include another kind.
  void set_replacement(bool is_replacement) { is_replacement_ = is_replacement; }
  // Each reply to a poll has it, for the peer's GossipPeer::handle_history_time.
  void set_history_time(std::optional<std::uint64_t> time_s) { history_time_s_ = time_s; }
  // Equal states must have equal snapshots.
  void set_snapshot(std::string snapshot);
  // Unless `is_merged`, its sender is ignored for a while, and the snapshot is downloaded again.
  void finish_merge(TimePoint now, bool is_merged);
  void handle_packet(TimePoint now, const Address& source, ByteView packet);
  // Call every gossip_tick_interval.
  void run_tick(TimePoint now);
  // Call after a pause of the process.
  void handle_resume(TimePoint now, Duration pause_duration);

  // True from a start, a long pause or an isolation until this server has merged the state of a
  // peer that has caught up, or the states of a quorum. No timeout ends it.
  [[nodiscard]] bool is_catching_up() const { return catch_up_.has_value(); }
  // True if no peer has answered recently.
  [[nodiscard]] bool is_isolated(TimePoint now) const;
  // The snapshot includes the state that an origin had at this time or later.
  [[nodiscard]] TimePoint get_confirmation_time() const { return confirmation_time_; }

 private:
  struct Message;
  struct Snapshot {
    std::uint64_t digest = 0;
    std::string text;
    TimePoint use_time = infinite_past;  // When a peer last got its digest or a page.
  };
  struct Transfer {
    Address source;
    std::uint32_t peer_index = 0;
    std::uint64_t digest = 0;
    std::uint32_t page_count = 0;
    TimePoint progress_time;
    TimePoint request_time;
    std::uint32_t next_page_index = 0;
    std::map<std::uint32_t, Bytes> pages;
    bool is_merging = false;
    TimePoint confirmation_time = infinite_past;  // Once it is merged.
    TimePoint start_time = progress_time;
  };
  struct PeerState {
    std::uint64_t digest = 0;
    bool is_current = false;
    TimePoint time;
    bool is_merged = false;  // A state that the peer reported during this catch-up is merged.
    bool is_replacement = false;
  };
  struct CatchUp {
    TimePoint start_time;  // Of the first answer, unless this server is a quorum by itself.
    std::map<std::uint32_t, PeerState> answers;  // By peer index.
  };

  void answer_request(TimePoint now, const Address& source, Message message,
                      std::size_t request_size);
  void handle_digest(TimePoint now, const Message& reply);
  void handle_page(TimePoint now, Message reply);
  void request_pages(TimePoint now, std::size_t count);
  void poll_peer(TimePoint now, std::uint32_t index);
  void abandon_transfer(TimePoint now);
  // Only the recipient of `request` learns the result, so no peer can answer for another one.
  [[nodiscard]] std::uint64_t compute_request_tag(const Message& request) const;
  void send_request(const Address& destination, Message request);
  void start_catch_up(TimePoint now);
  void update_catch_up(TimePoint now);
  [[nodiscard]] bool is_catch_up_complete(TimePoint now, const CatchUp& catch_up) const;
  [[nodiscard]] bool has_quorum(const std::map<std::uint32_t, PeerState>& answers) const;
  void add_merged_digest(std::uint64_t digest);
  [[nodiscard]] bool is_merged(std::uint64_t digest) const;
  [[nodiscard]] Bytes seal_message(const Message& message);
  [[nodiscard]] std::optional<Message> open_message(ByteView packet) const;

  const KeyRing& keys_;
  Random random_;
  Output output_;
  std::vector<GossipPeer> peers_;              // In random order.
  std::vector<std::uint32_t> origin_indexes_;  // In peers_.
  bool is_origin_ = false;
  bool is_replacement_ = false;
  std::optional<std::uint64_t> history_time_s_;
  Key128 session_key_{};                                  // Changes with peers_.
  std::map<std::uint32_t, TimePoint> backoff_end_times_;  // By peer index.
  std::uint64_t poll_count_ = 0;
  TimePoint poll_time_ = infinite_past;
  TimePoint answer_time_ = infinite_past;
  std::uint64_t origin_poll_count_ = 0;
  TimePoint origin_answer_time_ = infinite_past;
  TimePoint confirmation_time_ = infinite_past;
  std::deque<Snapshot> snapshots_;  // The latest first. The others complete running transfers.
  std::deque<std::uint64_t> merged_digests_;
  std::optional<Transfer> transfer_;
  std::optional<CatchUp> catch_up_;
  bool is_current_ = false;
};

}  // namespace fogrelay::inline transport
