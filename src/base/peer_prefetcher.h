// An optional interface of a driver's Node or Network that keeps state for each peer. With tens of
// thousands of peers, that state is not cached, and only the loads of a batch can overlap. See
// journal/edge-request-cost.md.
#pragma once

#include <span>
#include <vector>

#include "base/node.h"

namespace fogrelay::inline base {

class PeerPrefetcher {
 public:
  virtual ~PeerPrefetcher() = default;
  // The next datagrams are from or to `peers`, in this order. It changes no result.
  virtual void prefetch_peers(std::span<const Address> peers) = 0;
};

// For a BackgroundTask that is about to send to the member `address` of each element.
template <typename Element>
void prefetch_destinations(Network& network, const std::vector<Element>& elements,
                           Address Element::*address) {
  auto* prefetcher = dynamic_cast<PeerPrefetcher*>(&network);
  if (prefetcher == nullptr) return;
  std::vector<Address> peers;
  peers.reserve(elements.size());
  for (const Element& element : elements) peers.push_back(element.*address);
  prefetcher->prefetch_peers(peers);
}

}  // namespace fogrelay::inline base
