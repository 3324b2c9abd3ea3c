#include "apps/config/key_ring_file.h"

#include <fmt/format.h>

#include <iterator>
#include <sstream>

#include "apps/config/cluster_config.h"
#include "drivers/posix/text_file.h"
#include "wire/coding/chunk.h"
#include "wire/jwt_encoding.h"

namespace fogrelay::config {
namespace {

// These are comments, because release 0.4.0 rejects unknown keys.
constexpr std::string_view replaced_secrets_prefix = "# Replaces: ";
constexpr std::string_view viewer_id_secret_prefix = "# Viewer id secret: ";

// Returns the rest of the line after `prefix`, or an empty text.
std::string_view find_comment(std::string_view text, std::string_view prefix) {
  const std::size_t offset = text.find(prefix);
  if (offset == std::string_view::npos) return {};
  text.remove_prefix(offset + prefix.size());
  return text.substr(0, text.find_first_of("\r\n"));
}

std::optional<Key256> parse_viewer_id_secret(std::string_view text) {
  const std::string_view comment = find_comment(text, viewer_id_secret_prefix);
  if (comment.empty()) return std::nullopt;
  const Bytes bytes = decode_base64url(comment);
  Key256 secret{};
  if (bytes.size() != secret.size())
    throw std::runtime_error("expected a viewer id secret of 32 bytes in base64url");
  copy_bytes(bytes, secret.data());
  return secret;
}

template <typename Array>
Array read_base64url(const config_file::ConfigTable& table, std::string_view key) {
  const Bytes bytes = decode_base64url(table.get_string(key));
  Array result{};
  if (bytes.size() != result.size()) {
    table.reject_value(key, fmt::format("expected {} bytes in base64url", result.size()));
  }
  copy_bytes(bytes, result.data());
  return result;
}

KeyGeneration read_generation(const config_file::ConfigTable& table) {
  const auto find_key = [&](std::string_view key) {
    return table.has_key(key) ? std::optional{read_base64url<Key256>(table, key)} : std::nullopt;
  };
  return {.secret = read_key(table, "secret"),
          .certificate = {.origin_public_key = read_key(table, "origin_public_key"),
                          .signature = read_base64url<Signature>(table, "signature")},
          .content_link = find_key("content_link"),
          .enrolment_public_key = find_key("enrolment_public_key")};
}

[[noreturn]] void reject_secret(const config_file::ConfigTable& table, const std::string& key,
                                std::string_view reason) {
  table.reject_value(table.has_key(key) ? key : key + "_file", reason);
}

auto read_secret(const config_file::ConfigTable& table, const std::string& key, const auto& parse) {
  const std::string text = table.get_secret(key);
  try {
    return parse(text);
  } catch (const std::exception& error) {
    reject_secret(table, key, error.what());
  }
}

std::vector<Key256> read_signing_seeds(const config_file::ConfigTable& table) {
  const std::optional<std::filesystem::path> secret_path = table.find_path("cluster_secret_file");
  if (secret_path && !table.has_key("signing_seed") && !table.has_key("signing_seed_file")) {
    const std::filesystem::path path = secret_path->parent_path() / "signing_seed";
    if (std::filesystem::exists(path)) return parse_signing_seeds(posix::read_secret_file(path));
  }
  return read_secret(table, "signing_seed", parse_signing_seeds);
}

}  // namespace

std::vector<Key256> parse_signing_seeds(std::string_view text) {
  std::vector<Key256> seeds;
  std::istringstream stream{std::string{text}};
  for (std::string word; stream >> word || seeds.empty();) {
    const std::optional<Key256> seed = parse_key(word);
    if (!seed) throw std::runtime_error("expected a key of 64 hexadecimal digits");
    seeds.push_back(*seed);
  }
  return seeds;
}

KeyRing parse_key_ring(std::string_view text, const Key256& origin_public_key,
                       const std::vector<Key256>& signing_seeds) {
  std::vector<KeyGeneration> generations;
  KeyPhase phase;
  if (const std::optional<Key256> secret = parse_key(text)) {
    generations.push_back({*secret, {origin_public_key}});
  } else if (text.find("[[generations]]") == std::string_view::npos) {
    throw std::runtime_error("expected a key of 64 hexadecimal digits, or a key ring");
  } else {
    const auto table = config_file::ConfigTable::parse_text(text, "key ring");
    const auto read_number = [&](std::string_view key) {
      return static_cast<Generation>(table.get_integer(key, 0, max_generation_count - 1));
    };
    phase = {read_number("active_generation"), read_number("first_accepted_generation"),
             read_number("first_fog_generation")};
    std::ranges::transform(table.get_tables("generations"), std::back_inserter(generations),
                           read_generation);
    table.reject_unknown_keys();
    if (!generations.empty()) generations.front().viewer_id_secret = parse_viewer_id_secret(text);
  }
  for (const Key256& seed : signing_seeds) {
    const Key256 public_key = derive_origin_public_key(seed);
    for (KeyGeneration& generation : generations) {
      if (generation.certificate.origin_public_key == public_key) generation.signing_seed = seed;
    }
  }
  return KeyRing{std::move(generations), phase};
}

std::string format_key_ring(const KeyRing& ring) {
  const KeyPhase& phase = ring.get_phase();
  std::string text = fmt::format(
      "# A key ring. Change it only with `fogrelay rotate`.\nactive_generation = {}\n"
      "first_accepted_generation = {}\nfirst_fog_generation = {}\n",
      phase.active, phase.first_accepted, phase.first_fog);
  if (const std::optional<Key256>& secret = ring.get_generations().front().viewer_id_secret)
    text += fmt::format("{}{}\n", viewer_id_secret_prefix, encode_base64url(*secret));
  for (const KeyGeneration& generation : ring.get_generations()) {
    text += fmt::format(
        "[[generations]]\nsecret = \"{}\"\norigin_public_key = \"{}\"\nsignature = \"{}\"\n",
        format_key(generation.secret), format_key(generation.certificate.origin_public_key),
        encode_base64url(generation.certificate.signature));
    for (const auto& [name, key] :
         {std::pair{"content_link", generation.content_link},
          std::pair{"enrolment_public_key", generation.enrolment_public_key}}) {
      if (key) text += fmt::format("{} = \"{}\"\n", name, encode_base64url(*key));
    }
  }
  return text;
}

std::string format_replaced_secrets(const std::vector<std::string>& key_texts) {
  if (key_texts.empty()) return "";
  return fmt::format("{}{}\n", replaced_secrets_prefix, fmt::join(key_texts, " "));
}

std::vector<std::string> parse_replaced_secrets(std::string_view text) {
  std::istringstream line{std::string{find_comment(text, replaced_secrets_prefix)}};
  return {std::istream_iterator<std::string>{line}, {}};
}

std::string format_signing_seeds(const KeyRing& ring) {
  std::string text = format_key(ring.get_active().signing_seed.value()) + '\n';
  for (const KeyGeneration& generation : ring.get_accepted_generations()) {
    if (generation.signing_seed && &generation != &ring.get_active()) {
      text += format_key(*generation.signing_seed) + '\n';
    }
  }
  return text;
}

bool has_signing_seeds(const KeyRing& ring) {
  return std::ranges::all_of(
      ring.get_generations().subspan(ring.get_phase().active),
      [](const KeyGeneration& generation) { return generation.signing_seed.has_value(); });
}

KeyRing read_key_ring(const config_file::ConfigTable& table, const ClusterInfo& cluster,
                      bool is_origin) {
  const std::vector<Key256> seeds = is_origin ? read_signing_seeds(table) : std::vector<Key256>{};
  KeyRing ring = read_secret(table, "cluster_secret", [&](std::string_view text) {
    return parse_key_ring(text, cluster.origin_public_key, seeds);
  });
  if (std::ranges::none_of(ring.get_generations(), [&](const KeyGeneration& generation) {
        return generation.certificate.server_public_key == cluster.server_public_key;
      })) {
    reject_secret(table, "cluster_secret", "it does not belong to the cluster's server_public_key");
  }
  const bool has_origin_key =
      std::ranges::count(ring.list_origin_keys(), cluster.origin_public_key) > 0;
  if (is_origin && (!has_signing_seeds(ring) || !has_origin_key)) {
    reject_secret(
        table, "signing_seed",
        ring.get_version() == 0 || !has_origin_key
            ? "it does not belong to the cluster's origin_public_key"
            : "it lacks a seed that cluster_secret names; copy both files to each origin");
  }
  return ring;
}

}  // namespace fogrelay::config
