// Looks up host names without a thread, which getaddrinfo would need.
#pragma once

#include <list>

#include "drivers/posix/address_resolver.h"

namespace fogrelay::library {

// c-ares reads /etc/hosts and /etc/resolv.conf for each lookup. The destructor cancels the lookups
// in progress.
class NameLookups {
 public:
  NameLookups();
  ~NameLookups();
  NameLookups(const NameLookups&) = delete;
  NameLookups& operator=(const NameLookups&) = delete;

  [[nodiscard]] std::future<NameLookup> start_lookup(const NameQuery& name);
  // Reads the answers that have arrived, and repeats the queries that have timed out.
  void poll_lookups();

 private:
  class Query;
  std::list<Query> queries_;
};

}  // namespace fogrelay::library
