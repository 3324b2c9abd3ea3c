#include "apps/player_host/token_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/warning_log.h"
#include "drivers/posix/text_file.h"
#include "wire/channel_credential.h"

namespace fogrelay::player_host {

std::optional<std::string> TokenFile::poll_token() {
  if (!is_rereadable_) return std::nullopt;
  try {
    std::string token = posix::read_secret_file(path_);
    check_token_size(token);
    // A script that fetches tokens may have stored the sign-in form of an expired login session.
    if (std::ranges::count(token, '.') != 2 || token.find_first_of("<{ \n") != std::string::npos) {
      throw std::invalid_argument("it holds no JSON Web Token");
    }
    failure_count_ = 0;
    if (std::exchange(token_, token) != token) return token;
  } catch (const std::exception& error) {
    // A single failure may be a writer that has truncated the file and not yet filled it.
    if (++failure_count_ == 2) {
      log_warning(fmt::format("token_file: {}; the previous token stays in use", error.what()));
    }
  }
  return std::nullopt;
}

}  // namespace fogrelay::player_host
