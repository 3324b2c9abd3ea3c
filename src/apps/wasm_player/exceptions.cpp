// Engines before Chromium 95 cannot unwind a WebAssembly stack, so the module ignores every
// `catch`. An exception reports its message and traps, and the host then discards the instance.
#include <cstdlib>
#include <exception>

#include "apps/wasm_player/page_host.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the ABI's names.
extern "C" {

void* __cxa_allocate_exception(std::size_t size) noexcept { return operator new(size); }

// Each thrown class derives from std::exception, by single inheritance.
[[noreturn]] void __cxa_throw(void* object, std::type_info* /*type*/,
                              void* (* /*destroy_object*/)(void*)) {
  fogrelay::wasm_player::post_message(
      {{"type", "error"}, {"message", static_cast<const std::exception*>(object)->what()}});
  std::abort();
}

// The module has one thread, which never ends.
int __cxa_thread_atexit(void (* /*destroy_object*/)(void*), void* /*object*/, void* /*library*/) {
  return 0;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
