// What both kinds of player have in common behind the C interface.
#pragma once

#include <stdexcept>
#include <string>

#include "base/units.h"
#include "fogrelay/fogrelay.h"

// The methods are thread-safe.
struct fogrelay_player {  // NOLINT(readability-identifier-naming)
  virtual ~fogrelay_player() = default;
  virtual void run_player() = 0;
  virtual void stop_player() = 0;
  virtual void set_token(std::string token) = 0;
  virtual void set_max_rate(fogrelay::Bitrate max_rate) = 0;
  virtual void set_rendition_callback(fogrelay_rendition_callback callback) = 0;
  [[nodiscard]] virtual const char* get_url() const = 0;
  [[nodiscard]] virtual fogrelay_statistics get_statistics() const = 0;
};

namespace fogrelay::library {

[[nodiscard]] std::string& get_last_error();  // Of the calling thread.

// No exception may cross the C interface.
template <typename Result, typename Function>
Result catch_errors(Result failure_result, Function function) {
  try {
    return function();
  } catch (const std::exception& error) {
    get_last_error() = error.what();
    return failure_result;
  }
}

template <typename Value>
Value* require_argument(Value* pointer, const char* name) {
  if (pointer == nullptr) {
    throw std::invalid_argument(std::string(name) + " is NULL");
  }
  return pointer;
}

}  // namespace fogrelay::library
