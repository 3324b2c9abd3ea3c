// Asks the home's router to forward the fog node's UDP port, so that every player can reach it.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <string>
#include <thread>

#include "core/units.h"

namespace fogrelay {

// Off by default, because it changes the owner's router. A mapping makes a node behind a
// port-restricted NAT reachable by players behind symmetric NATs. Turn it on with the owner's
// consent; see journal/home-networking.md.
enum class PortMappingProtocol : std::uint8_t { off, upnp, nat_pmp };

class PortMapper {
 public:
  // Blocks for the first attempt, a few seconds at most, so that the node's first packets find the
  // mapping. A thread renews it, or retries after a failure, which is only logged.
  PortMapper(PortMappingProtocol protocol, std::uint16_t port);
  ~PortMapper();  // Removes the mapping.

  [[nodiscard]] std::string get_status() const;

 private:
  // Returns the time until the next attempt.
  Duration renew_mapping();

  PortMappingProtocol protocol_;
  std::uint16_t port_;
  bool is_mapped_ = false;
  mutable std::mutex mutex_;
  std::string status_;
  std::jthread thread_;
};

}  // namespace fogrelay
