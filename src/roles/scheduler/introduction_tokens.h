// Hole punching for a browser, which has one socket for each fog node. The socket presents a token
// to the scheduler, which thereby learns the public address that it must introduce to the node.
#pragma once

#include <optional>

#include "policy/reachability.h"
#include "transport/channel_server.h"

namespace fogrelay::scheduler {

struct IntroductionClaim {
  PeerIndex player = 0;
  std::uint64_t node_id = 0;
};

class IntroductionTokens {
 public:
  static constexpr std::size_t token_size = introduction_token_size;
  static constexpr Duration token_lifetime = 6s;

  explicit IntroductionTokens(const Key128& key) : key_(key) {}

  // The token is valid from every port of `player_address`.
  [[nodiscard]] Bytes issue_token(TimePoint now, const IntroductionClaim& claim,
                                  const Address& player_address) const;
  [[nodiscard]] std::optional<IntroductionClaim> verify_token(TimePoint now, ByteView token,
                                                              const Address& source) const;
  // Records a valid `token`. Returns true if `source` has presented it so recently that its node is
  // still punching the hole.
  [[nodiscard]] bool is_repetition(TimePoint now, ByteView token, const Address& source);

 private:
  struct Use {
    std::uint64_t hash = 0;
    TimePoint time = infinite_past;
  };
  [[nodiscard]] std::uint64_t compute_mac(ByteView token, const Address& address) const;

  Key128 key_;
  std::vector<Use> recent_uses_{16'384};  // Indexed by Use::hash. A collision evicts.
};

}  // namespace fogrelay::scheduler
