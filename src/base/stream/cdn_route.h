// Where a client requests what fogrelay does not carry.
#pragma once

#include <string>

namespace fogrelay::inline base {

struct CdnRoute {
  std::string path_prefix;    // The longest one that matches a request applies.
  std::string origin;         // "SCHEME://HOST[:PORT]"
  std::string backup_origin;  // For when `origin` fails. Empty: none.
};

}  // namespace fogrelay::inline base
