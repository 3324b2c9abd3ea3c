// Fuzzes the parser of the file cluster_secret.
#include <cstdlib>
#include <tuple>

#include "apps/config/key_ring_file.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  const std::string_view text = to_string_view({data, size});
  std::ignore = config::parse_replaced_secrets(text);
  std::optional<KeyRing> ring;
  try {
    ring = config::parse_key_ring(text, {});
  } catch (const std::exception&) {
    return 0;
  }
  const KeyRing copy = config::parse_key_ring(config::format_key_ring(*ring), {});
  if (!copy.is_successor_of(*ring) || copy.get_viewer_id_secret() != ring->get_viewer_id_secret())
    std::abort();
  return 0;
}
