// Changes the site list of a running cluster. The operator signs a list, edges hold it, and a fog
// node or player gets one page of it in answer to each of its regular updates. An edge's work is
// thus proportional to its own clients, and the transfer needs no timer of its own.
#pragma once

#include "base/token_bucket.h"
#include "transport/server_set.h"

namespace fogrelay::inline transport {

inline constexpr std::size_t max_site_list_size = 1 << 18;  // 1,400 sites with long host names.

// Signs cluster.sites and cluster.site_list_version with the origin's Ed25519 secret key. Throws
// std::invalid_argument if the version is 0 or the result exceeds max_site_list_size.
[[nodiscard]] Bytes sign_site_list(const ClusterInfo& cluster, const SigningKey& signing_key);
// Returns `cluster` with the sites and version of `signed_list`, if its origin_public_key or one
// of `other_keys` has signed that.
[[nodiscard]] std::optional<ClusterInfo> open_site_list(const ClusterInfo& cluster,
                                                        ByteView signed_list,
                                                        std::span<const Key256> other_keys = {});

// Does not verify `signed_list`. Returns 0 if it is malformed.
[[nodiscard]] std::uint32_t read_site_list_version(ByteView signed_list);

class SiteListServer {
 public:
  // Pages take a small share of `egress_cap`. `cluster` must outlive *this.
  SiteListServer(const ClusterInfo& cluster, Bitrate egress_cap);

  // Returns false if it already holds `signed_list`. Throws std::invalid_argument, with no effect,
  // if the list is not authentic, is older, or has other sites under the current version.
  bool set_signed_list(Bytes signed_list, std::span<const Key256> other_keys = {});
  // Returns nullopt if the client is current, or if pages have used their share of the egress.
  [[nodiscard]] std::optional<SiteListPage> make_page(TimePoint now, SiteListProgress progress);

  [[nodiscard]] const ClusterInfo& get_cluster() const { return latest_ ? *latest_ : configured_; }
  [[nodiscard]] std::uint64_t get_page_count() const { return page_count_; }

 private:
  const ClusterInfo& configured_;
  std::optional<ClusterInfo> latest_;
  Bytes signed_list_;
  TokenBucket page_limit_;
  std::uint64_t page_count_ = 0;
};

class SiteListClient {
 public:
  // `cluster` must outlive *this.
  explicit SiteListClient(const ClusterInfo& cluster)
      : cluster_(cluster), version_(cluster.site_list_version) {}

  // For each PlayerUpdate or FeedUpdate. Absent while it is all zero.
  [[nodiscard]] std::optional<SiteListProgress> get_progress() const;
  void handle_page(TimePoint now, const SiteListPage& page,
                   std::span<const Key256> other_keys = {});
  // Takes the sites of a trusted `cluster` without a signature, unless their version is outdated.
  void set_sites(const ClusterInfo& cluster);
  // Returns the cluster with its new sites, once for each list that has arrived.
  [[nodiscard]] std::unique_ptr<ClusterInfo> take_update() { return std::move(update_); }

 private:
  const ClusterInfo& cluster_;
  std::uint32_t version_;
  std::uint32_t pending_version_ = 0;
  Bytes pending_bytes_;
  TimePoint page_time_ = infinite_past;
  std::unique_ptr<ClusterInfo> update_;
};

}  // namespace fogrelay::inline transport
