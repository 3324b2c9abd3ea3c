// Copies one track's log from a running origin over the network.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/node.h"
#include "wire/catalog.h"
#include "wire/cluster.h"

namespace fogrelay::origin {

struct LogReaderConfig : NodeConfig {
  std::shared_ptr<const KeyRing> keys;
  Address origin_address;
  TrackId track_id;
  bool accepts_incomplete_log = false;     // With holes, or of an origin that has not caught up.
  bool includes_abandoned_chunks = false;  // Stored, but never published.
  Duration idle_timeout = 5s;              // The reader fails after this long without progress.
};

struct LogCopy {
  std::map<SequenceNumber, Bytes> sealed_chunks;  // Verified.
  std::string error;                              // Empty if the copy is complete or accepted.
  std::string warning;                            // What an accepted incomplete copy lacks.
  std::size_t unconfirmed_count = 0;  // The last chunks, which a failed leader may have published.
  Catalog catalog;                    // Empty if the origin has sent none.
  // The origin's first configured track. Set only if its configuration omits the copied one.
  std::optional<TrackId> configured_track_id;
  bool has_late_input = false;  // The track's late track has chunks; see late_chunk.h.
};

// Calls `handle_copy` once. `network` must outlive the result.
[[nodiscard]] std::unique_ptr<Node> create_log_reader(LogReaderConfig config, Network& network,
                                                      std::function<void(LogCopy)> handle_copy,
                                                      TimePoint now);

}  // namespace fogrelay::origin
