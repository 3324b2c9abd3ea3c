#include "apps/config/update_manifest.h"

#include <elf.h>
#include <fmt/format.h>
#include <sodium.h>

#include "base/key_text.h"
#include "drivers/config_file/config_table.h"
#include "wire/credentials.h"

namespace fogrelay::config {
namespace {

constexpr std::string_view signature_prefix = "signature = \"";
constexpr std::string_view signature_suffix = "\"\n";

struct Architecture {
  std::string_view name;
  std::uint8_t elf_class = 0;
  std::uint8_t byte_order = 0;
  std::uint8_t machine = 0;
};
constexpr std::array architectures{Architecture{"amd64", ELFCLASS64, ELFDATA2LSB, EM_X86_64},
                                   Architecture{"arm64", ELFCLASS64, ELFDATA2LSB, EM_AARCH64},
                                   Architecture{"armv7", ELFCLASS32, ELFDATA2LSB, EM_ARM},
                                   Architecture{"mips", ELFCLASS32, ELFDATA2MSB, EM_MIPS},
                                   Architecture{"mipsel", ELFCLASS32, ELFDATA2LSB, EM_MIPS}};

// Linkers write the section header table last. Its offset is 0 if a program has none.
template <typename Header>
bool is_truncated(ByteView program) {
  const auto read_field = [&](std::size_t offset, std::size_t size) {
    std::uint64_t value = 0;
    for (std::size_t index = 0; index < size; ++index) {
      const bool is_big_endian = program[EI_DATA] == ELFDATA2MSB;
      value = value << 8 | program[offset + (is_big_endian ? index : size - 1 - index)];
    }
    return value;
  };
  const std::uint64_t offset = read_field(offsetof(Header, e_shoff), sizeof(Header::e_shoff));
  const std::uint64_t size = read_field(offsetof(Header, e_shnum), sizeof(Header::e_shnum)) *
                             read_field(offsetof(Header, e_shentsize), sizeof(Header::e_shentsize));
  return offset > program.size() || size > program.size() - offset;
}

}  // namespace

bool UpdateManifest::selects_node(std::uint64_t node_id) const {
  constexpr std::uint64_t golden_ratio = 0x9e3779b97f4a7c15;  // The fraction, times 2^64.
  return static_cast<double>((node_id * golden_ratio) >> 32) / 0x1p32 < percent / 100;
}

std::string sign_update_manifest(const UpdateManifest& manifest, const Key256& signing_seed) {
  std::string body = fmt::format("serial = {}\npercent = {}\nready_timeout_s = {}\n\n[programs]\n",
                                 manifest.serial, manifest.percent, manifest.ready_timeout / 1s);
  for (const auto& [architecture, hash] : manifest.program_hashes)
    body += fmt::format("{} = \"{}\"\n", architecture, hash);
  const Signature signature = sign_message(to_byte_view(body), derive_signing_key(signing_seed));
  return fmt::format("{}{:02x}{}{}", signature_prefix, fmt::join(signature, ""), signature_suffix,
                     body);
}

UpdateManifest open_update_manifest(std::string_view text, const Key256& public_key) {
  Signature signature{};
  constexpr std::size_t digit_count = 2 * signature.size();
  constexpr std::size_t body_offset =
      signature_prefix.size() + digit_count + signature_suffix.size();
  if (!text.starts_with(signature_prefix) || text.size() < body_offset ||
      !text.substr(0, body_offset).ends_with(signature_suffix) ||
      sodium_hex2bin(signature.data(), signature.size(), &text[signature_prefix.size()],
                     digit_count, nullptr, nullptr, nullptr) != 0) {
    throw std::runtime_error("the manifest does not start with a signature");
  }
  const std::string_view body = text.substr(body_offset);
  if (!verify_signature(signature, to_byte_view(body), public_key)) {
    throw std::runtime_error("the manifest's signature is invalid for the public key " +
                             format_key(public_key));
  }
  const auto table = config_file::ConfigTable::parse_text(body, update_manifest_file_name);
  UpdateManifest manifest{
      .serial = table.get_integer("serial", 1, INT64_MAX - 1),
      .percent = table.get_number("percent", 0, 100),
      .ready_timeout =
          1s * table.get_integer("ready_timeout_s", min_ready_timeout_s, max_ready_timeout_s)};
  const config_file::ConfigTable programs = table.get_table("programs");
  for (const std::string& architecture : programs.get_keys()) {
    const std::optional<Key256> hash = parse_key(programs.get_string(architecture));
    if (!hash) programs.reject_value(architecture, "expected 64 hexadecimal digits");
    manifest.program_hashes[architecture] = format_key(*hash);
  }
  return manifest;
}

std::string hash_program(std::string_view program) {
  Key256 hash{};
  crypto_hash_sha256(hash.data(), to_byte_view(program).data(), program.size());
  return format_key(hash);
}

std::string get_program_architecture(std::string_view program) {
  const ByteView header = to_byte_view(program);
  if (header.size() < sizeof(Elf64_Ehdr) || !program.starts_with(ELFMAG))
    throw std::runtime_error("it is no ELF program");
  for (const auto& [name, elf_class, byte_order, machine] : architectures) {
    const std::uint16_t expected_bytes = byte_order == ELFDATA2MSB ? machine : machine << 8;
    if (header[EI_CLASS] == elf_class && header[EI_DATA] == byte_order &&
        read_big_endian<std::uint16_t>(&header[offsetof(Elf32_Ehdr, e_machine)]) ==
            expected_bytes) {
      if (elf_class == ELFCLASS64 ? is_truncated<Elf64_Ehdr>(header)
                                  : is_truncated<Elf32_Ehdr>(header)) {
        throw std::runtime_error("it is truncated");
      }
      return std::string{name};
    }
  }
  throw std::runtime_error("its architecture is none of amd64, arm64, armv7, mips and mipsel");
}

}  // namespace fogrelay::config
