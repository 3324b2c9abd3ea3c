#include "drivers/webrtc/stun.h"

#include <nettle/hmac.h>

#include <algorithm>
#include <boost/crc.hpp>

#include "base/byte_writer.h"

namespace fogrelay::webrtc {
namespace {

constexpr std::size_t header_size = 20;
constexpr std::size_t attribute_header_size = 4;
constexpr std::uint32_t magic_cookie = 0x2112a442;
constexpr std::uint32_t fingerprint_mask = 0x5354554e;
constexpr std::uint16_t username_type = 0x0006;
constexpr std::uint16_t integrity_type = 0x0008;
constexpr std::uint16_t error_code_type = 0x0009;
constexpr std::uint16_t mapped_address_type = 0x0020;
constexpr std::uint16_t priority_type = 0x0024;
constexpr std::uint16_t fingerprint_type = 0x8028;
constexpr std::uint16_t ice_controlled_type = 0x8029;
constexpr std::uint32_t peer_reflexive_priority = 110U << 24 | 0xffffff;  // RFC 8445, 5.1.2.1.

using Integrity = std::array<std::uint8_t, SHA1_DIGEST_SIZE>;

// `prefix` is the message before MESSAGE-INTEGRITY. The MAC covers a length that ends with it.
Integrity compute_integrity(ByteView prefix, std::string_view password) {
  const auto length = to_big_endian(static_cast<std::uint16_t>(
      prefix.size() - header_size + attribute_header_size + sizeof(Integrity)));
  hmac_sha1_ctx context{};
  hmac_sha1_set_key(&context, password.size(), to_byte_view(password).data());
  for (const ByteView part : {prefix.first(2), ByteView{length}, prefix.subspan(4)}) {
    hmac_sha1_update(&context, part.size(), part.data());
  }
  Integrity integrity{};
  hmac_sha1_digest(&context, integrity.size(), integrity.data());
  return integrity;
}

}  // namespace

std::optional<BindingRequest> parse_binding_request(ByteView datagram, std::string_view password) {
  if (datagram.size() < header_size ||
      read_big_endian<StunType>(datagram.data()) != StunType::request ||
      read_big_endian<std::uint16_t>(&datagram[2]) != datagram.size() - header_size ||
      read_big_endian<std::uint32_t>(&datagram[4]) != magic_cookie) {
    return std::nullopt;
  }
  BindingRequest request;
  copy_bytes(datagram.subspan(8, sizeof(TransactionId)), request.transaction_id.data());
  for (std::size_t offset = header_size; offset + attribute_header_size <= datagram.size();) {
    const auto type = read_big_endian<std::uint16_t>(&datagram[offset]);
    const std::size_t size = read_big_endian<std::uint16_t>(&datagram[offset + 2]);
    const ByteView remainder = datagram.subspan(offset + attribute_header_size);
    if (size > remainder.size()) break;
    if (type == username_type) request.username = to_string_view(remainder.first(size));
    if (type == integrity_type) {
      const Integrity expected = compute_integrity(datagram.first(offset), password);
      if (std::ranges::equal(remainder.first(size), expected)) return request;
      break;
    }
    offset += attribute_header_size + pad_to_word(size);
  }
  return std::nullopt;
}

Bytes write_reverse_check(const BindingRequest& request, std::string_view browser_password) {
  const std::size_t separator = std::min(request.username.find(':'), request.username.size());
  const std::string_view node_fragment = request.username.substr(0, separator);
  const std::string_view browser_fragment =
      request.username.substr(std::min(separator + 1, request.username.size()));
  TransactionId transaction_id = request.transaction_id;
  std::ranges::reverse(transaction_id);
  StunWriter writer{StunType::request, transaction_id};
  writer.add_attribute(
      username_type, to_byte_view(std::string{browser_fragment}.append(":").append(node_fragment)));
  writer.add_attribute(priority_type, to_big_endian(peer_reflexive_priority));
  writer.add_attribute(ice_controlled_type, to_big_endian(std::uint64_t{0}));
  const ByteView message = writer.finish_message(browser_password);
  return {message.begin(), message.end()};
}

StunWriter::StunWriter(StunType type, const TransactionId& transaction_id) : bytes_(header_size) {
  write_big_endian(bytes_.data(), type);
  write_big_endian(&bytes_[4], magic_cookie);
  copy_bytes(transaction_id, &bytes_[8]);
}

void StunWriter::add_attribute(std::uint16_t type, ByteView value, std::uint8_t padding) {
  append_integer<std::uint16_t>(bytes_, type);
  append_integer<std::uint16_t>(bytes_, value.size());
  append_bytes(bytes_, value);
  bytes_.resize(pad_to_word(bytes_.size()), padding);
}

void StunWriter::add_mapped_address(const Address& address) {
  Bytes value;
  append_integer<std::uint16_t>(value, address.is_ipv4() ? 1 : 2);
  append_integer<std::uint16_t>(value, address.port ^ (magic_cookie >> 16));
  const std::uint8_t* mask = &bytes_[4];  // The magic cookie, then the transaction id.
  for (const std::uint8_t byte : ByteView{address.ip}.last(address.is_ipv4() ? 4 : 16)) {
    value.push_back(byte ^ *mask++);
  }
  add_attribute(mapped_address_type, value);
}

void StunWriter::add_error_code(std::uint16_t code) {
  add_attribute(error_code_type, to_big_endian<std::uint32_t>((code / 100U << 8) | code % 100U));
}

ByteView StunWriter::finish_message(std::string_view password) {
  add_attribute(integrity_type, compute_integrity(bytes_, password));
  const std::size_t final_size = bytes_.size() + attribute_header_size + sizeof(fingerprint_mask);
  write_big_endian(&bytes_[2], static_cast<std::uint16_t>(final_size - header_size));
  boost::crc_32_type crc;
  crc.process_bytes(bytes_.data(), bytes_.size());
  add_attribute(fingerprint_type, to_big_endian<std::uint32_t>(crc.checksum() ^ fingerprint_mask));
  return bytes_;
}

}  // namespace fogrelay::webrtc
