#include "transport/cluster_datagram.h"

#include <sodium.h>

namespace fogrelay::inline transport {
namespace {

constexpr std::size_t header_size = 1 + crypto_secretbox_NONCEBYTES;

}  // namespace

Bytes seal_cluster_datagram(const ClusterDatagramKind& kind, const KeyRing& keys, Random& random,
                            ByteView plaintext) {
  Bytes datagram(header_size + crypto_secretbox_MACBYTES + plaintext.size(),
                 static_cast<std::uint8_t>(kind.type));
  random.fill_bytes({&datagram[1], crypto_secretbox_NONCEBYTES});
  crypto_secretbox_easy(&datagram[header_size], plaintext.data(), plaintext.size(), &datagram[1],
                        derive_key(keys.get_secret(), kind.key_label).data());
  return datagram;
}

std::optional<Bytes> open_cluster_datagram(const ClusterDatagramKind& kind, const KeyRing& keys,
                                           ByteView datagram) {
  if (datagram.size() <= header_size + crypto_secretbox_MACBYTES) return std::nullopt;
  const ByteView box = datagram.subspan(header_size);
  Bytes plaintext(box.size() - crypto_secretbox_MACBYTES);
  for (const KeyGeneration& generation : keys.get_accepted_generations()) {
    if (crypto_secretbox_open_easy(plaintext.data(), box.data(), box.size(), &datagram[1],
                                   derive_key(generation.secret, kind.key_label).data()) == 0) {
      return plaintext;
    }
  }
  return std::nullopt;
}

std::uint64_t get_cluster_datagram_id(ByteView datagram) {
  return read_big_endian<std::uint64_t>(&datagram[1]);
}

}  // namespace fogrelay::inline transport
