// Replaces the parts of libsodium that depend on the processor or the system.
#include <sodium.h>
#include <unistd.h>

#include <cstdlib>

extern "C" {
int sodium_init() { return 0; }
void sodium_misuse() { std::abort(); }
void randombytes_buf(void* buffer, std::size_t size) {
  if (getentropy(buffer, size) != 0) std::abort();
}
}
