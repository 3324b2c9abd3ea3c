#include "drivers/webrtc/dtls_handshake.h"

#include <nettle/hmac.h>
#include <sodium.h>

#include "base/byte_writer.h"
#include "drivers/webrtc/dtls_identity.h"
#include "wire/credentials.h"

namespace fogrelay::webrtc {
namespace {

constexpr std::uint8_t named_curve_type = 3;
constexpr std::uint16_t ecdsa_sha256_algorithm = 0x0403;
constexpr std::uint16_t hello_flight_message_count = 4;
constexpr std::size_t master_secret_size = 48;
constexpr std::size_t verify_data_size = 12;
constexpr std::size_t poly1305_tag_size = 16;

using Parts = std::initializer_list<ByteView>;

void update_hash(sha256_ctx& context, Parts parts) {
  for (const ByteView part : parts) sha256_update(&context, part.size(), part.data());
}

Key256 compute_digest(sha256_ctx context) {
  Key256 digest{};
  sha256_digest(&context, digest.size(), digest.data());
  return digest;
}

// The PRF of RFC 5246, section 5. It fills `fields` in order.
void expand_secret(ByteView secret, std::string_view label, Parts seed,
                   std::initializer_list<MutableByteView> fields) {
  hmac_sha256_ctx context{};
  hmac_sha256_set_key(&context, secret.size(), secret.data());
  const auto compute_mac = [&](Parts parts) {
    for (const ByteView part : parts) hmac_sha256_update(&context, part.size(), part.data());
    Key256 mac{};
    hmac_sha256_digest(&context, mac.size(), mac.data());
    return mac;
  };
  Bytes labeled_seed{label.begin(), label.end()};
  for (const ByteView part : seed) append_bytes(labeled_seed, part);
  std::optional<Key256> chain;
  Key256 block{};
  std::size_t offset = 0;
  for (const MutableByteView field : fields) {
    for (std::uint8_t& byte : field) {
      if (offset % block.size() == 0) {
        chain = compute_mac({chain ? ByteView{*chain} : labeled_seed});
        block = compute_mac({*chain, labeled_seed});
      }
      byte = block.at(offset++ % block.size());
    }
  }
}

void append_extension(Bytes& extensions, ExtensionType type, ByteView value) {
  append_bytes(extensions, to_big_endian(type));
  append_vector(extensions, 2, value);
}

Bytes write_server_hello(const ClientHello& hello, const Key256& server_random,
                         SrtpProfile srtp_profile) {
  Bytes body;
  append_integer<std::uint16_t>(body, dtls_1_2);
  append_bytes(body, server_random);
  append_vector(body, 1, {});  // No session id.
  append_integer<std::uint16_t>(body, cipher_suite);
  body.push_back(0);  // No compression.
  Bytes extensions;
  append_extension(extensions, ExtensionType::extended_master_secret, {});
  Bytes srtp_parameters;
  append_vector(srtp_parameters, 2, to_big_endian(srtp_profile));
  append_vector(srtp_parameters, 1, {});  // No master key identifier.
  append_extension(extensions, ExtensionType::use_srtp, srtp_parameters);
  if (hello.has_renegotiation_info) {
    append_extension(extensions, ExtensionType::renegotiation_info, Bytes{0});
  }
  append_vector(body, 2, extensions);
  return body;
}

Bytes write_certificate_list() {
  Bytes entry;
  append_vector(entry, 3, get_certificate());
  Bytes body;
  append_vector(body, 3, entry);
  return body;
}

Bytes write_server_key_exchange(const Key256& client_random, const Key256& server_random,
                                const Key256& public_key) {
  Bytes body{named_curve_type};
  append_integer<std::uint16_t>(body, x25519_group);
  append_vector(body, 1, public_key);
  sha256_ctx context{};
  sha256_init(&context);
  update_hash(context, {client_random, server_random, body});
  append_integer<std::uint16_t>(body, ecdsa_sha256_algorithm);
  append_vector(body, 2, sign_with_public_identity(compute_digest(context)));
  return body;
}

Bytes write_finished(ByteView master_secret, std::string_view label, const sha256_ctx& transcript,
                     std::uint16_t message_number) {
  std::array<std::uint8_t, verify_data_size> verify_data{};
  expand_secret(master_secret, label, {compute_digest(transcript)}, {verify_data});
  return write_message(MessageType::finished, message_number, verify_data);
}

}  // namespace

ExchangeKey ExchangeKey::generate_key() {
  ExchangeKey key;
  crypto_box_keypair(key.public_key.data(), key.secret_key.data());
  return key;
}

std::optional<DtlsHandshake> DtlsHandshake::answer_hello(const HelloFragment& hello,
                                                         const ExchangeKey& key, bool prefers_gcm) {
  const std::optional<ClientHello> offer = parse_client_hello(hello.bytes);
  if (!offer) return std::nullopt;
  DtlsHandshake handshake;
  handshake.secret_key_ = key.secret_key;
  handshake.srtp_profile_ =
      prefers_gcm && offer->offers_gcm ? SrtpProfile::aes_gcm : SrtpProfile::aes_cm_hmac_sha1;
  handshake.client_random_ = offer->random;
  randombytes_buf(handshake.server_random_.data(), handshake.server_random_.size());
  handshake.hello_record_number_ = hello.record_number;
  handshake.hello_message_number_ = hello.message_number;

  Bytes messages;
  std::uint16_t message_number = hello.message_number;
  const auto add_message = [&](MessageType type, ByteView body) {
    append_bytes(messages, write_message(type, message_number++, body));
  };
  add_message(MessageType::server_hello,
              write_server_hello(*offer, handshake.server_random_, handshake.srtp_profile_));
  add_message(MessageType::certificate, write_certificate_list());
  add_message(MessageType::server_key_exchange,
              write_server_key_exchange(offer->random, handshake.server_random_, key.public_key));
  add_message(MessageType::server_hello_done, {});
  append_record(handshake.hello_flight_,
                {RecordType::handshake, dtls_1_2, hello.record_number, messages});
  sha256_init(&handshake.transcript_);
  update_hash(
      handshake.transcript_,
      {write_message(MessageType::client_hello, hello.message_number, hello.bytes), messages});
  return handshake;
}

void DtlsHandshake::add_record(const DtlsRecord& record) {
  if (record.type != RecordType::handshake) return;
  if (record.is_encrypted()) {
    if (record.body.size() != message_header_size + verify_data_size + poly1305_tag_size) return;
    finished_record_number_ = record.number;
    finished_body_.assign(record.body.begin(), record.body.end());
  } else {
    add_key_fragments(record.body);
  }
}

// RFC 6347, section 4.2.3: a record may hold several fragments, in any order and with overlaps.
void DtlsHandshake::add_key_fragments(ByteView fragments) {
  while (fragments.size() >= message_header_size &&
         static_cast<MessageType>(fragments[0]) == MessageType::client_key_exchange) {
    const auto read_24_bits = [&](std::size_t index) -> std::size_t {
      return read_big_endian<std::uint32_t>(&fragments[index - 1]) & 0xff'ffff;
    };
    const std::size_t offset = read_24_bits(6);
    const std::size_t size = read_24_bits(9);
    if (read_24_bits(1) != key_exchange_size || offset + size > key_exchange_size ||
        message_header_size + size > fragments.size()) {
      return;
    }
    for (std::size_t index = 0; index < size; ++index) {
      client_key_exchange_.at(offset + index) = fragments[message_header_size + index];
      received_key_bytes_.set(offset + index);
    }
    fragments = fragments.subspan(message_header_size + size);
  }
}

std::optional<DtlsSession> DtlsHandshake::finish_handshake() const {
  Key256 premaster_secret{};
  if (crypto_scalarmult(premaster_secret.data(), secret_key_.data(),
                        ByteView{client_key_exchange_}.last(sizeof(Key256)).data()) != 0) {
    return std::nullopt;
  }
  sha256_ctx transcript = transcript_;
  update_hash(transcript, {write_message(MessageType::client_key_exchange,
                                         hello_message_number_ + 1, client_key_exchange_)});
  std::array<std::uint8_t, master_secret_size> master_secret{};
  expand_secret(premaster_secret, "extended master secret", {compute_digest(transcript)},
                {master_secret});
  RecordKey client;
  RecordKey server;
  expand_secret(
      master_secret, "key expansion", {server_random_, client_random_},
      {client.key, server.key, client.initialization_vector, server.initialization_vector});

  DtlsSession session{.cipher = {server, client}, .srtp_profile = srtp_profile_};
  const Bytes expected_finished =
      write_finished(master_secret, "client finished", transcript, hello_message_number_ + 2);
  // A copy opens it, so that the session still accepts one repetition of the record.
  const std::optional<Bytes> finished = RecordCipher{session.cipher}.open_record(
      {RecordType::handshake, dtls_1_2, finished_record_number_, finished_body_});
  if (!finished || !are_secrets_equal(*finished, expected_finished)) return std::nullopt;
  update_hash(transcript, {expected_finished});
  append_record(session.last_flight,
                {RecordType::change_cipher_spec, dtls_1_2, hello_record_number_ + 1, Bytes{1}});
  session.cipher.seal_record(RecordType::handshake,
                             write_finished(master_secret, "server finished", transcript,
                                            hello_message_number_ + hello_flight_message_count),
                             session.last_flight);
  SrtpMasterKey client_srtp;
  const std::size_t salt_size = get_salt_size(srtp_profile_);
  expand_secret(
      master_secret, "EXTRACTOR-dtls_srtp", {client_random_, server_random_},
      {client_srtp.key, session.srtp_key.key, MutableByteView{client_srtp.salt}.first(salt_size),
       MutableByteView{session.srtp_key.salt}.first(salt_size)});
  return session;
}

}  // namespace fogrelay::webrtc
