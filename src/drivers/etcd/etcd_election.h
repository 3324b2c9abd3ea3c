// An election through etcd's v3 HTTP JSON gateway, run on a worker thread.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/election.h"
#include "drivers/etcd/etcd_client.h"

namespace fogrelay::etcd {

struct EtcdOptions {
  std::vector<Address> endpoints;           // The client addresses of the etcd members. Not empty.
  std::string key = "/fogrelay/epoch";      // Must differ between streams that share an etcd.
  Duration request_timeout = 3s;            // For a whole campaign; covers an election within etcd.
  std::shared_ptr<TlsContext> tls_context;  // Null selects plain HTTP.
  bool probes_writes = false;  // A campaign that only reads also fails if etcd refuses writes.
  std::function<bool()> is_degraded = [] { return false; };  // See Election.
};

// The worker thread calls `notify_completion` after each campaign. It must make the origin's thread
// call Node::handle_timeout soon. It is not called after the result has been destroyed.
[[nodiscard]] std::unique_ptr<Election> create_etcd_election(
    EtcdOptions options, std::function<void()> notify_completion);

}  // namespace fogrelay::etcd
