// A player's dealings with schedulers: finds fog nodes, and reports on them.
#pragma once

#include <vector>

#include "base/fixed_token_bucket.h"
#include "policy/site_locator.h"
#include "roles/player/edges/direct_planner.h"
#include "roles/player/fog/fog_sources.h"
#include "roles/player/fog/scheduler_set.h"

namespace fogrelay::player {

// A search asks the first of the player's own schedulers that answers.
class SchedulerClient {
 public:
  // The references must outlive *this.
  SchedulerClient(const PlayerConfig& config, SiteSelector& sites, const ClientIdentity& identity,
                  Network& network, Random& random, FogSources& fog);

  void set_sites(const std::vector<Site>& sites);
  // Call in each tick of a player that may use fog nodes, before SiteSelector::update_sites.
  void locate_site(TimePoint now);
  // Starts a handshake, which also reveals the player's NAT type and whether UDP works.
  void send_hello();
  // Returns false if the datagram is from none of the schedulers.
  [[nodiscard]] bool handle_datagram(TimePoint now, const Address& source, ByteView datagram);
  // A starved player searches more often, and may release its fog stripes. A `batch_size` below
  // data_stripe_count limits the number of sources that connect at once.
  // Receipts name `match`, because a lease keeps its serial if a restore lowers the servers'.
  void run_search(TimePoint now, const Bytes& lease, const std::optional<MatchId>& match,
                  const Connection& home_edge, const DirectPlanner& planner,
                  std::uint32_t batch_size);
  // nullopt until an edge and a scheduler have answered.
  std::optional<NatType> detect_nat_type(const Connection& home_edge);
  void send_report(TimePoint now, ReceiverReport report, std::uint32_t scheduler_mask);
  // Sends the last receipts of ended subscriptions once. Their nodes repeat them, if they can.
  void send_final_receipts(TimePoint now);
  void close_channels() { schedulers_.close_channels(); }
  // The next run_search starts the first search of a new session.
  void restart_search();

  // True if each of the player's own schedulers is silent, or was draining when it last answered.
  [[nodiscard]] bool have_schedulers_failed(TimePoint now) const {
    return schedulers_.find_usable(0, now) >= schedulers_.get_own_count();
  }
  [[nodiscard]] const SchedulerSet& get_schedulers() const { return schedulers_; }
  [[nodiscard]] bool has_searched() const { return has_searched_; }

 private:
  enum class RequestState : std::uint8_t { pending, answered, refused, draining, lost };
  struct Request {
    std::size_t scheduler_index = 0;
    bool is_retry = false;
    RequestState state = RequestState::pending;
    TimePoint start_time;       // When a request with its id was first sent.
    StripeSet granted_stripes;  // Since then.
    std::uint32_t received_grant_count = 0;
    std::optional<std::uint32_t> expected_grant_count;
  };
  [[nodiscard]] bool is_browser() const {
    return schedulers_.front().get_network().has_socket_per_peer();
  }
  void handle_assignment(TimePoint now, SchedulerConnection& scheduler,
                         const Assignment& assignment);
  [[nodiscard]] bool is_search_due(TimePoint now, const DirectPlanner& planner);
  // The request that follows request_, or the first of a search. nullopt if no scheduler is left.
  [[nodiscard]] std::optional<Request> plan_request(TimePoint now, bool needs_stripes);
  void end_search(TimePoint now, bool is_satisfied);
  // Leaves all fog nodes, with a probability of the missing share of the stripes.
  void draw_release(TimePoint now, double release_ratio);

  const PlayerConfig& config_;
  SiteSelector& sites_;
  Random& random_;
  FogSources& fog_;
  SiteLocator locator_;
  SchedulerSet schedulers_;
  std::optional<Request> request_;  // The latest of a running search.
  std::uint32_t request_id_ = 0;
  std::uint32_t failure_count_ = 0;
  std::optional<NatType> nat_type_;
  bool can_search_ = false;
  TimePoint start_time_ = infinite_future;
  bool has_searched_ = false;
  bool was_satisfied_ = true;  // By the last search.
  bool has_failure_ = false;   // A source has failed since the last search.
  bool was_starved_ = false;
  Duration backoff_{};
  TimePoint answer_time_ = infinite_past;
  TimePoint end_time_ = infinite_past;
  TimePoint next_search_time_ = infinite_past;
  TimePoint retry_time_ = infinite_past;    // From Assignment::retry_after.
  FixedTokenBucket<1200, 2> search_limit_;  // Of the searches for needed stripes after failures.
};

}  // namespace fogrelay::player
