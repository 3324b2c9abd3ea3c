// Answers the edges' StreamReports.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/node.h"
#include "base/random.h"
#include "policy/stream_counter.h"
#include "wire/cluster.h"

namespace fogrelay::scheduler {

class StreamService {
 public:
  // The references must outlive *this.
  StreamService(const ServerConfig& config, Network& network);

  // Returns false if the datagram has another type.
  [[nodiscard]] bool handle_datagram(TimePoint now, const Address& source, ByteView datagram);
  // Call about every second.
  void remove_expired(TimePoint now);
  void collect_metrics(MetricSink& sink) const;

 private:
  const ServerConfig& config_;
  Network& network_;
  Random random_;
  StreamCounter counter_;
  boost::unordered_flat_map<std::uint64_t, TimePoint> arrival_times_;  // By datagram id.
  std::uint64_t claim_count_ = 0;
  std::uint64_t overuse_count_ = 0;
};

}  // namespace fogrelay::scheduler
