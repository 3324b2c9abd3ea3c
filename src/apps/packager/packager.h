// The packager: follows the origins as an edge does, and serves every track to a CDN.
#pragma once

#include <set>

#include "base/node.h"
#include "media/playback/cdn/pull_server_config.h"
#include "wire/cluster.h"

namespace fogrelay::packager {

struct PackagerConfig : ServerConfig {
  std::vector<Address> origins;
  playback::PullServerConfig server;
};

// is_ready(): it is current with an origin.
class Packager : public Node {
 public:
  // The controls are at least as new as an origin's at `confirmation_time`. The
  // packager serves nothing unless that time is recent.
  virtual void confirm_controls(TimePoint confirmation_time) = 0;
  // As OriginClient::replace_origins.
  virtual void replace_origins(const std::vector<Address>& origins) = 0;
  // Refuses the signed URLs of these viewers.
  virtual void set_revoked_viewers(std::set<std::uint64_t> viewer_ids) = 0;
};

// `network` must outlive the result. Throws std::runtime_error if it cannot listen.
[[nodiscard]] std::unique_ptr<Packager> create_packager(PackagerConfig config, Network& network,
                                                        TimePoint now);

}  // namespace fogrelay::packager
