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
  // The playlists of these streams end, and get no further video. Until the first call, the
  // packager serves nothing.
  virtual void set_ended_streams(std::set<std::string> stream_names) = 0;
};

// `network` must outlive the result. Throws std::runtime_error if it cannot listen.
[[nodiscard]] std::unique_ptr<Packager> create_packager(PackagerConfig config, Network& network,
                                                        TimePoint now);

}  // namespace fogrelay::packager
