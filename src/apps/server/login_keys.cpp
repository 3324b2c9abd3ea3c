#include "apps/server/login_keys.h"

#include <spdlog/spdlog.h>

#include "apps/server/periodic_thread.h"
#include "apps/server/url_reader.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::server {
namespace {

constexpr Duration request_interval = 60s;
constexpr Duration min_request_interval = 5s;  // After a failure, or a token of an unknown key.
constexpr std::string_view no_key_message =
    "the key set has no usable key, so every viewer token is denied: expected one for RS256 with "
    "at least 2048 bits, for ES256 or, in a file, for HS256";

bool can_sign(std::string_view key, tokens::TokenAlgorithm algorithm) {
  return algorithm == tokens::TokenAlgorithm::hs256 ||
         key.find("PRIVATE KEY") != std::string_view::npos;
}

}  // namespace

LoginKeys::LoginKeys(const config_file::ConfigTable& table, bool is_public_only)
    : table_(table),
      is_public_only_(is_public_only),
      algorithm_index_(table.find_choice("algorithm", {"hs256", "es256", "rs256"})),
      policy_{.issuer = table.find_string("issuer").value_or(""),
              .audience = table.find_string("audience").value_or(""),
              .required_claim = table.find_string("required_claim").value_or(""),
              .required_value = table.find_string("required_value").value_or("")},
      url_(table.find_string("jwks_url")),
      ca_path_(table.find_path("jwks_ca_file")) {
  if (policy_.required_claim.empty() != policy_.required_value.empty()) {
    table.reject_value(policy_.required_claim.empty() ? "required_claim" : "required_value",
                       "set both required_claim and required_value");
  }
  if (url_ && (table.has_key("jwks_file") || !is_trustworthy_url(*url_))) {
    table.reject_value("jwks_url", "expected an https:// URL or one on loopback, and no jwks_file");
  }
  if (!url_ && !table.has_key("jwks_file") && !table.has_key("key_file")) {
    table.reject_value("key_file", "set it, jwks_file or jwks_url");
  }
  load_keys();
  if (!url_ && key_count_ == 0) table.reject_value("jwks_file", no_key_message);
}

TokenVerdict LoginKeys::verify_token(std::string_view token, Duration wall_time) {
  const std::lock_guard lock{mutex_};
  TokenVerdict verdict = verifier_(token, wall_time);
  if (verdict == TokenVerdict{DenialCause::wrong_key}) has_unknown_key_ = true;
  return verdict;
}

void LoginKeys::load_keys() {
  std::vector<tokens::VerificationKey> keys;
  std::vector texts{response_};
  if (!response_.empty()) keys = tokens::parse_key_set(response_, /*is_public=*/true);
  for (const std::string_view name : {"jwks_file", "key_file", "previous_key_file"}) {
    const std::optional<std::filesystem::path> path = table_.find_path(name);
    if (!path) continue;
    try {
      if (name == "jwks_file") {
        texts.push_back(posix::read_text_file(*path, tokens::max_key_set_size));
        keys = tokens::parse_key_set(texts.back(), /*is_public=*/false);
      } else {
        texts.push_back(posix::read_secret_file(*path));
        keys.push_back(tokens::parse_verification_key(
            texts.back(), algorithm_index_ ? static_cast<tokens::TokenAlgorithm>(*algorithm_index_)
                                           : tokens::identify_algorithm(texts.back())));
      }
      if (is_public_only_ &&
          (name == "jwks_file" ? tokens::has_signing_key(texts.back())
                               : can_sign(texts.back(), keys.back().algorithm))) {
        throw std::invalid_argument(
            "a gateway must hold no key that issues tokens; use only the login service's public "
            "keys, with the algorithm ES256 or RS256");
      }
    } catch (const std::exception& error) {
      table_.reject_value(name, error.what());
    }
  }
  key_count_ = keys.size();
  ViewerTokenVerifier verifier = tokens::create_viewer_token_verifier(policy_, std::move(keys));
  const std::lock_guard lock{mutex_};
  verifier_.swap(verifier);
  if (std::exchange(key_texts_, texts) != texts) ++version_;
}

std::jthread LoginKeys::watch_keys(const std::filesystem::path& state_directory,
                                   posix::EventLoop& loop) {
  loop.add_metric_source([this](MetricSink& sink) {
    sink.add_count(
        "login_keys_failing",
        "1 while there is no login key, or the previous ones stay in use after an error.",
        is_failing_.load());
    sink.add_count("login_keys", "Usable keys for viewer tokens.", key_count_.load());
  });
  const std::filesystem::path stored_path =
      state_directory /
      fmt::format("jwks-{:016x}.json", compute_short_mac({}, to_byte_view(url_.value_or(""))));
  if (std::filesystem::exists(stored_path)) {
    try {
      response_ = posix::read_text_file(stored_path, tokens::max_key_set_size);
      load_keys();
    } catch (const std::exception& error) {
      response_.clear();
      spdlog::warn("ignoring {}: {}", stored_path.string(), error.what());
    }
  }
  return start_periodic_thread(1s, [this, stored_path] { poll_sources(stored_path); });
}

void LoginKeys::poll_url(const std::filesystem::path& stored_path) {
  const TimePoint now = posix::get_monotonic_time();
  const bool is_urgent = has_unknown_key_ || key_count_ == 0 || !url_error_.empty();
  const Duration interval = is_urgent ? min_request_interval : request_interval;
  if (!url_ || now < retry_time_ || now - request_time_ < interval) return;
  request_time_ = now;
  has_unknown_key_ = false;
  try {
    const std::string response = read_url(*url_, ca_path_, tokens::max_key_set_size);
    const std::size_t key_count = tokens::parse_key_set(response, /*is_public=*/true).size();
    if (std::exchange(response_, response) != response || !url_error_.empty()) {
      spdlog::info("jwks_url has {} usable keys", key_count);
      posix::write_text_file(stored_path, response, posix::FileAccess::everyone);
    }
    url_error_.clear();
  } catch (const HttpStatusError& error) {
    url_error_ = fmt::format("jwks_url: {}", error.what());
    retry_time_ = posix::get_monotonic_time() + error.retry_after;
  } catch (const std::exception& error) {
    url_error_ = fmt::format("jwks_url: {}", error.what());
  }
}

void LoginKeys::poll_sources(const std::filesystem::path& stored_path) {
  poll_url(stored_path);
  std::string message = url_error_;
  try {
    load_keys();
  } catch (const std::exception& error) {
    message = error.what();
  }
  if (!message.empty()) {
    message += "; the previous login keys stay in use";
  } else if (key_count_ == 0) {
    message = no_key_message;
  }
  is_failing_ = !message.empty();
  if (std::exchange(logged_error_, message) != message && is_failing_) spdlog::error("{}", message);
}

}  // namespace fogrelay::server
