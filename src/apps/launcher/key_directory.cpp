#include "apps/launcher/key_directory.h"

#include <fmt/format.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "apps/admin/control_authentication.h"
#include "apps/admin/control_file.h"
#include "apps/config/cluster_config.h"
#include "apps/config/key_ring_file.h"
#include "base/random.h"
#include "drivers/posix/text_file.h"
#include "wire/coding/chunk.h"
#include "wire/fog_token.h"

namespace fogrelay::launcher {
namespace {

// Every version that the key files have had. The script `deploy` reads and extends it.
constexpr std::string_view key_history_file_name = "deployed_hashes";
// The public key of the enrolment secret under which the oldest valid fog tokens were issued.
constexpr std::string_view fog_token_issuer_file_name = "fog_token_issuer";
// With it, a new secret names those that it replaces, so that servers keep their controls.
constexpr std::string_view secret_history_file_name = "cluster_secret_history";
// With it, a new secret keeps the ids of accounts, and so their revocations and session records.
constexpr std::string_view viewer_id_secret_file_name = "viewer_id_secret";

std::string read_optional_file(const std::filesystem::path& path) {
  constexpr std::size_t max_file_size = 16 << 20;
  return std::filesystem::exists(path) ? posix::read_text_file(path, max_file_size) : "";
}

// The format of hash_key_files in deploy-functions.
std::string format_history_line(std::string_view file_name, std::string_view content) {
  Key256 hash{};
  crypto_hash_sha256(hash.data(), to_byte_view(content).data(), content.size());
  return fmt::format("{} {:.32}\n", file_name, config::format_key(hash));
}

std::string format_enrolment_public_key(const std::filesystem::path& directory) {
  const Key256 secret = read_key_file(directory / enrolment_secret_file_name);
  return config::format_key(derive_enrolment_public_key(secret)) + '\n';
}

// A server with a new disk has no revoke-operator of a replaced cluster secret.
void retire_operators(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / admin::operators_file_name;
  const std::string text = read_optional_file(path);
  if (text.empty()) return;
  const std::filesystem::path retired_path = directory / "operators-of-previous-secret";
  posix::write_text_file(retired_path, text, posix::FileAccess::owner_only);
  posix::write_text_file(path, "", posix::FileAccess::everyone);
  spdlog::warn(
      "a new cluster_secret ends the operators' credentials, so they have moved to {}. Issue new "
      "credentials with `fogrelay token operator`",
      retired_path.string());
}

auto parse_key_file(const std::filesystem::path& path, const auto& parse) {
  const std::string text = posix::read_secret_file(path);
  try {
    return parse(text);
  } catch (const std::exception& error) {
    throw std::runtime_error(path.string() + " is invalid: " + error.what());
  }
}

std::vector<std::string> list_earlier_secrets(const std::filesystem::path& directory) {
  std::istringstream history{read_optional_file(directory / secret_history_file_name)};
  std::vector<std::string> key_texts;
  for (std::string line; std::getline(history, line);) {
    if (config::parse_key(line)) key_texts.push_back(line);
  }
  // Release 0.4.0 kept no history.
  if (key_texts.empty() && std::filesystem::exists(directory / enrolment_secret_file_name))
    key_texts.emplace_back(admin::unknown_secret_text);
  return key_texts;
}

void record_cluster_secret(const std::filesystem::path& directory) {
  const KeyRing ring =
      parse_key_file(directory / cluster_secret_file_name,
                     [](std::string_view text) { return config::parse_key_ring(text, {}); });
  const std::filesystem::path id_path = directory / viewer_id_secret_file_name;
  if (const std::string text = config::format_key(ring.get_viewer_id_secret()) + '\n';
      read_optional_file(id_path) != text) {
    posix::write_text_file(id_path, text, posix::FileAccess::owner_only);
  }
  const std::string line =
      config::format_key(ring.get_generations().front().certificate.server_public_key) + '\n';
  const std::filesystem::path path = directory / secret_history_file_name;
  std::string history = read_optional_file(path);
  if (history.empty()) history = "# The first server_public_key of each cluster_secret.\n";
  if (history.find(line) == std::string::npos)
    posix::write_text_file(path, history + line, posix::FileAccess::owner_only);
}

}  // namespace

std::vector<std::filesystem::path> generate_missing_keys(const std::filesystem::path& directory) {
  if (std::filesystem::create_directories(directory)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  }
  const std::filesystem::path secret_path = directory / cluster_secret_file_name;
  const std::filesystem::path seed_path = directory / signing_seed_file_name;
  if (std::filesystem::exists(secret_path) && !std::filesystem::exists(seed_path)) {
    throw std::runtime_error(seed_path.string() +
                             " is missing. Restore it from a backup, or delete cluster_secret too, "
                             "to replace both. That ends the operators' credentials");
  }
  if (!std::filesystem::exists(secret_path)) retire_operators(directory);
  const std::vector<std::string> earlier_secrets = list_earlier_secrets(directory);
  std::vector<std::filesystem::path> created_paths;
  const auto add_missing_file = [&](const std::filesystem::path& path, const std::string& text) {
    if (std::filesystem::exists(path)) return;
    posix::write_text_file(path, text, posix::FileAccess::owner_only);
    created_paths.push_back(path);
  };
  for (const std::string_view name : generated_key_file_names) {
    if (name == cluster_secret_file_name) continue;
    add_missing_file(directory / name, config::format_key(generate_system_seed()) + '\n');
  }
  if (!std::filesystem::exists(secret_path) ||
      !std::filesystem::exists(directory / fog_token_issuer_file_name)) {
    record_fog_token_issuer(directory);
  }
  KeyGeneration generation =
      make_key_ring(generate_system_seed(), read_key_file(seed_path))->get_active();
  if (const auto path = directory / viewer_id_secret_file_name; std::filesystem::exists(path))
    generation.viewer_id_secret = read_key_file(path);
  add_missing_file(secret_path, config::format_key_ring(KeyRing{{generation}}) +
                                    config::format_replaced_secrets(earlier_secrets));
  record_cluster_secret(directory);
  return created_paths;
}

Key256 read_key_file(const std::filesystem::path& path) {
  return parse_key_file(path, [](std::string_view text) {
    const std::optional<Key256> key = config::parse_key(text.substr(0, text.find_first_of("\r\n")));
    return key ? *key : config::parse_key_ring(text, {}).get_secret();
  });
}

KeyRing read_key_ring(const std::filesystem::path& directory) {
  const std::filesystem::path seed_path = directory / signing_seed_file_name;
  const std::vector<Key256> seeds = parse_key_file(seed_path, config::parse_signing_seeds);
  KeyRing ring = parse_key_file(directory / cluster_secret_file_name, [&](std::string_view text) {
    return config::parse_key_ring(text, derive_origin_public_key(seeds.front()), seeds);
  });
  if (!config::has_signing_seeds(ring)) {
    throw std::runtime_error(seed_path.string() + " lacks a seed that cluster_secret names");
  }
  return ring;
}

void write_key_ring(const std::filesystem::path& directory, const KeyRing& ring) {
  const auto write_file = [&](std::string_view name, const std::string& text) {
    posix::write_text_file(directory / name, text, posix::FileAccess::owner_only);
  };
  // In this order, an interruption leaves the seeds that the stored ring needs.
  write_file(signing_seed_file_name, config::format_signing_seeds(ring));
  write_file(cluster_secret_file_name, config::format_key_ring(ring));
  if (std::filesystem::exists(directory / control_secret_file_name))
    write_control_secret(directory);
}

void write_control_secret(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / control_secret_file_name;
  if (std::filesystem::exists(path) && posix::read_secret_file(path).find(':') != std::string::npos)
    return;
  const Key256 seed = read_key_file(directory / signing_seed_file_name);
  posix::write_text_file(path, admin::format_control_secret(seed) + '\n',
                         posix::FileAccess::owner_only);
}

std::string issue_fog_token(const std::filesystem::path& directory, std::uint64_t node_id) {
  return issue_renewable_fog_token(read_key_file(directory / cluster_secret_file_name),
                                   read_key_file(directory / enrolment_secret_file_name), node_id);
}

ClusterInfo derive_public_keys(const std::filesystem::path& directory) {
  return {.origin_public_key =
              derive_origin_public_key(read_key_file(directory / signing_seed_file_name)),
          .server_public_key =
              derive_server_public_key(read_key_file(directory / cluster_secret_file_name))};
}

void write_viewer_token_key_pair(const std::filesystem::path& directory) {
  const std::filesystem::path private_path = directory / viewer_token_private_key_file_name;
  const std::filesystem::path public_path = directory / viewer_token_public_key_file_name;
  if (!std::filesystem::exists(private_path)) {
    // The operator may have moved the private key to the login service.
    if (std::filesystem::exists(public_path)) return;
    posix::write_text_file(private_path, tokens::generate_private_key(),
                           posix::FileAccess::owner_only);
  }
  const std::string public_key = parse_key_file(private_path, tokens::derive_public_key);
  const std::filesystem::path history_path = directory / key_history_file_name;
  const std::string history = read_optional_file(history_path);
  const std::string history_line =
      format_history_line(viewer_token_public_key_file_name, public_key);
  const bool is_in_history = history.find(history_line) != std::string::npos;
  if (is_in_history && std::filesystem::exists(public_path) &&
      posix::read_secret_file(public_path) + '\n' != public_key) {
    throw std::runtime_error(fmt::format(
        "{} belongs to a login key that {} has replaced. Restore the present private key, or "
        "delete this one. To return to it on purpose, delete the public key's file",
        private_path.string(), public_path.string()));
  }
  posix::write_text_file(public_path, public_key, posix::FileAccess::owner_only);
  if (!is_in_history)
    posix::write_text_file(history_path, history + history_line, posix::FileAccess::owner_only);
}

bool has_new_enrolment_secret(const std::filesystem::path& directory) {
  const std::string recorded_text = read_optional_file(directory / fog_token_issuer_file_name);
  return !recorded_text.empty() && recorded_text != format_enrolment_public_key(directory);
}

void record_fog_token_issuer(const std::filesystem::path& directory) {
  posix::write_text_file(directory / fog_token_issuer_file_name,
                         format_enrolment_public_key(directory), posix::FileAccess::owner_only);
}

tokens::ViewerTokenPolicy read_viewer_token_policy(const std::filesystem::path& directory) {
  const bool has_key_pair = std::filesystem::exists(directory / viewer_token_public_key_file_name);
  return {.keys = {
              posix::read_secret_file(directory / (has_key_pair ? viewer_token_private_key_file_name
                                                                : viewer_token_secret_file_name))}};
}

}  // namespace fogrelay::launcher
