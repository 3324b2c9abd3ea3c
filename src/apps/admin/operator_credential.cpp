#include "apps/admin/operator_credential.h"

#include <fmt/format.h>

#include <map>
#include <sstream>

#include "base/key_text.h"
#include "base/random.h"
#include "drivers/posix/text_file.h"
#include "wire/coding/chunk.h"
#include "wire/jwt_encoding.h"

namespace fogrelay::admin {
namespace {

std::map<std::string, OperatorKey> read_operators(const std::filesystem::path& path) {
  constexpr std::size_t max_file_size = 1 << 20;
  std::map<std::string, OperatorKey> keys;
  if (!std::filesystem::exists(path)) return keys;
  std::istringstream lines{posix::read_text_file(path, max_file_size)};
  for (std::string line; std::getline(lines, line);) {
    std::string name;
    std::string key_text;
    std::istringstream fields{line};
    fields >> name >> key_text;
    const std::optional<Key256> key = parse_key(key_text);
    if (!key || !is_valid_operator_name(name)) continue;
    keys[name] = {*key};
    for (Generation generation = 0; fields >> key_text >> generation;) {
      if (const std::optional<Key256> replaced_key = parse_key(key_text))
        keys[name].predecessors.push_back({*replaced_key, generation});
    }
  }
  return keys;
}

}  // namespace

std::string format_control_secret(const Key256& signing_seed) {
  const OperatorCredential credential = derive_control_secret(signing_seed);
  return format_key(credential.secret) + '.' + encode_base64url(credential.certificate);
}

std::optional<OperatorCredential> parse_operator_credential(std::string_view text) {
  if (text.find(':') == std::string_view::npos) {
    const std::optional<Key256> secret = parse_key(text.substr(0, text.find('.')));
    const Bytes certificate = decode_base64url(text.substr(text.find('.') + 1));
    if (!secret || certificate.size() != sizeof(Signature)) return std::nullopt;
    OperatorCredential credential{*secret};
    copy_bytes(certificate, credential.certificate.data());
    return credential;
  }
  const std::string_view name = text.substr(0, text.find(':'));
  const std::optional<Key256> seed = parse_key(text.substr(text.find(':') + 1));
  if (!seed || !is_valid_operator_name(name)) return std::nullopt;
  return OperatorCredential{*seed, std::string{name}};
}

std::string add_operator(const std::filesystem::path& operators_path, const std::string& name,
                         Generation generation,
                         const std::function<void(const std::string&)>& save_credential) {
  const Key256 seed = generate_system_seed();
  std::map<std::string, OperatorKey> keys = read_operators(operators_path);
  const auto [entry, is_new] = keys.try_emplace(validate_operator_name(name));
  if (!is_new) entry->second.predecessors.push_back({entry->second.public_key, generation});
  entry->second.public_key = derive_origin_public_key(seed);
  std::string text;
  for (const auto& [key_name, key] : keys) {
    text += fmt::format("{} {}", key_name, format_key(key.public_key));
    for (const auto& [public_key, last_generation] : key.predecessors) {
      text += fmt::format(" {} {}", format_key(public_key), last_generation);
    }
    text += '\n';
  }
  std::string credential = fmt::format("{}:{}", name, format_key(seed));
  if (save_credential) save_credential(credential);
  posix::write_text_file(operators_path, text, posix::FileAccess::everyone);
  return credential;
}

std::optional<OperatorKey> find_operator_key(const std::filesystem::path& operators_path,
                                             const std::string& name) {
  const auto entry = read_operators(operators_path).extract(name);
  return entry ? std::optional{entry.mapped()} : std::nullopt;
}

}  // namespace fogrelay::admin
