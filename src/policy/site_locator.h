// Finds the site of a home that is configured with none.
#pragma once

#include "policy/site_selector.h"
#include "wire/home_sites.h"

namespace fogrelay::inline policy {

// Any scheduler names the site if the prefix table has the home. Otherwise the home times probes to
// a few schedulers, each of which lists its distances to all sites. A home's round trips exceed
// those of its own site by a constant, so it next probes the sites that fit this best. See
// journal/home-location.md.
class SiteLocator {
 public:
  // Each probed site costs a NAT mapping, and a browser a WebRTC handshake.
  static constexpr std::size_t max_candidate_count = 12;
  static constexpr std::size_t max_browser_candidate_count = 8;

  // Passes its results to `sites`. The references must outlive *this.
  SiteLocator(SiteSelector& sites, Network& network, Random& random)
      : sites_(sites), network_(network), random_(random) {}

  // Returns false if `datagram` is no reply to a probe of the running search.
  bool handle_datagram(TimePoint now, ByteView datagram);
  // The first call starts the search.
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }
  // The home keeps its site until the new search ends.
  void restart_search();
  // Returns true if the search has ended. It also does once the search has run for `timeout`, and
  // then selects the nearest site so far.
  [[nodiscard]] bool try_select_site(TimePoint now, Duration timeout);

 private:
  struct Candidate {
    std::uint32_t site_id = 0;
    Duration rtt = Duration::max();  // The least sample.
    Bytes distances;                 // As in SiteProbe.
    std::size_t reply_count = 0;
    std::size_t round_count = 0;  // Of the rounds that have probed it without a reply.
    bool is_due = false;          // Its probe of this round has not left, for lack of an address.
  };
  struct Probe {
    std::size_t candidate_index = 0;
    std::optional<TimePoint> send_time;  // Until the reply.
    bool is_ipv4 = false;
  };
  void start_search(TimePoint now);
  // Probes the next sites in the home's own order, because no scheduler has answered yet.
  void probe_next_sites(TimePoint now);
  void start_round(TimePoint now);
  void finish_search(TimePoint now);
  void end_search();
  // The sites that have no candidate, from the most likely to be the home's.
  [[nodiscard]] std::vector<std::uint32_t> rank_new_sites() const;
  // How badly the replies fit a home at home_sites_.ids[`index`]. nullopt if too few list that
  // site.
  [[nodiscard]] std::optional<double> compute_misfit(std::size_t index) const;
  [[nodiscard]] bool is_nearest_confirmed() const;
  [[nodiscard]] const Candidate& find_nearest() const;
  [[nodiscard]] std::size_t get_candidate_limit() const;
  void send_due_probes(TimePoint now);
  // Prefers a listed address of the family that has answered, which takes no DNS query.
  [[nodiscard]] std::optional<Address> find_address(std::uint32_t site_id) const;
  // Returns false if the site has no address yet.
  bool send_probe(TimePoint now, std::size_t candidate_index);

  SiteSelector& sites_;
  Network& network_;
  Random& random_;
  HomeSites home_sites_;
  std::vector<std::uint32_t> ranked_ids_;  // The same in the home's own order.
  std::size_t next_rank_ = 0;
  std::vector<Candidate> candidates_;  // Empty while no search runs.
  std::vector<Probe> probes_;
  std::uint64_t nonce_ = 0;      // Of this search.
  bool has_reply_ = false;       // In this search.
  bool has_ipv4_reply_ = false;  // The last reply came over IPv4.
  std::size_t repetition_count_ = 0;
  Duration reply_timeout_{};             // Until the first reply.
  std::optional<TimePoint> start_time_;  // Of the first search.
  TimePoint round_end_time_;
  TimePoint next_timeout_ = infinite_past;
};

}  // namespace fogrelay::inline policy
