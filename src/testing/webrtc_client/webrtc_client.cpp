#include "testing/webrtc_client/webrtc_client.h"

#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <stdexcept>

#include "base/byte_writer.h"
#include "drivers/webrtc/srtp_sender.h"
#include "drivers/webrtc/stun.h"

namespace fogrelay::webrtc_client {
namespace {

constexpr long handshake_mtu = 1200;
constexpr std::uint8_t init_type = 1;
constexpr std::uint8_t init_ack_type = 2;
constexpr std::uint8_t cookie_echo_type = 10;
constexpr std::uint8_t cookie_ack_type = 11;
constexpr std::size_t sctp_header_size = 12;
constexpr std::size_t init_size = 16;
constexpr Duration init_retry_interval = 1s;
constexpr int max_finished_count = 16;  // OpenSSL retransmits a flight at most 12 times.

SSL_CTX* create_context() {
  SSL_CTX* context = SSL_CTX_new(DTLS_client_method());
  SSL_CTX_set_options(context, SSL_OP_NO_QUERY_MTU);
  SSL_CTX_set_tlsext_use_srtp(context, "SRTP_AEAD_AES_128_GCM:SRTP_AES128_CM_SHA1_80");
  return context;
}

}  // namespace

Bytes write_ice_check(std::string_view username) {
  webrtc::StunWriter writer{webrtc::StunType::request, {1, 2, 3}};
  writer.add_attribute(0x0006, to_byte_view(username));
  writer.add_attribute(0x0024, Bytes(4));  // PRIORITY.
  writer.add_attribute(0x802a, Bytes(8));  // ICE-CONTROLLING.
  const ByteView message = writer.finish_message(webrtc::ice_password);
  return {message.begin(), message.end()};
}

Bytes write_sctp_packet(std::uint8_t chunk_type, std::uint8_t flags, ByteView value) {
  Bytes packet;
  packet.reserve(pad_to_word(sctp_header_size + 4 + value.size()));
  packet.resize(sctp_header_size);
  append_integer<std::uint8_t>(packet, chunk_type);
  append_integer<std::uint8_t>(packet, flags);
  append_integer<std::uint16_t>(packet, 4 + value.size());
  append_bytes(packet, value);
  packet.resize(pad_to_word(packet.size()));
  return packet;
}

Bytes write_sctp_data(std::uint32_t sequence_number, ByteView data, std::uint8_t flags,
                      std::uint16_t stream_id) {
  Bytes value(12);
  write_big_endian(value.data(), sequence_number);
  write_big_endian<std::uint16_t>(&value[4], stream_id);
  append_bytes(value, data);
  return write_sctp_packet(0, flags, value);
}

WebRtcClient::WebRtcClient(Network& network, const Address& server, const Options& options)
    : network_(network), server_(server), options_(options) {
  static SSL_CTX* const context = create_context();
  dtls_.reset(SSL_new(context), SSL_free);
  SSL_set_bio(dtls_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_mtu(dtls_.get(), handshake_mtu);
  // Protocol names of 100 bytes make the hello as large as Chromium's.
  const Bytes protocols(options.has_large_hello ? std::size_t{12} * 101 : 0, 100);
  SSL_set_alpn_protos(dtls_.get(), protocols.data(), protocols.size());
  SSL_set_app_data(dtls_.get(), &options_.first_retry_interval);
  DTLS_set_timer_cb(dtls_.get(), [](SSL* session, unsigned interval_us) {
    return interval_us > 0
               ? 2 * interval_us
               : static_cast<unsigned>(*static_cast<Duration*>(SSL_get_app_data(session)) / 1us);
  });
  SSL_connect(dtls_.get());
  flush_records();
}

std::optional<ByteView> WebRtcClient::handle_datagram(ByteView datagram) {
  alignas(4) thread_local std::array<std::uint8_t, max_datagram_size> buffer;
  const int size = static_cast<int>(datagram.size());
  if (datagram[0] < 4) return std::nullopt;
  if (datagram[0] >= 128) {
    copy_bytes(datagram, buffer.data());
    if (!unprotect_packet_ || !unprotect_packet_({buffer.data(), datagram.size()}) ||
        buffer[1] != opus_payload_type) {
      throw std::runtime_error("invalid SRTP packet from " + format_address(server_));
    }
    return decoder_.decode_payload(read_big_endian<std::uint32_t>(&buffer[4]),
                                   ByteView{buffer}
                                       .first(size - webrtc::get_tag_size(profile_))
                                       .subspan(webrtc::rtp_header_size));
  }
  std::optional<ByteView> message;
  if (cipher_) {
    while (const auto record = webrtc::take_record(datagram)) {
      const auto packet = record->type == webrtc::RecordType::application_data
                              ? cipher_->open_record(*record)
                              : std::nullopt;
      if (packet && handle_sctp_packet(*packet)) message = message_;
    }
    return message;
  }
  BIO_write(SSL_get_rbio(dtls_.get()), datagram.data(), size);
  while (SSL_read(dtls_.get(), buffer.data(), buffer.size()) > 0) {
    if (handle_sctp_packet(buffer)) message = message_;
  }
  flush_records();
  if (!unprotect_packet_ && SSL_is_init_finished(dtls_.get()) != 0) start_association();
  return message;
}

void WebRtcClient::retransmit_setup(TimePoint now) {
  if (!unprotect_packet_) {
    DTLSv1_handle_timeout(dtls_.get());
    flush_records();
  } else if (!init_time_) {
    init_time_ = now;
  } else if (!is_open_ && now - *init_time_ >= init_retry_interval) {
    init_time_ = now;
    send_sctp_packet(write_sctp_packet(init_type, 0, Bytes(init_size)));
  }
}

bool WebRtcClient::handle_sctp_packet(ByteView packet) {
  const std::uint8_t* chunk = &packet[sctp_header_size];
  const bool is_data = chunk[0] == 0;
  if (is_data) message_.assign(chunk + 16, chunk + read_big_endian<std::uint16_t>(chunk + 2));
  handle_sctp_chunk(chunk[0]);
  return is_data;
}

void WebRtcClient::handle_sctp_chunk(std::uint8_t type) {
  if (is_open_) return;
  if (type == init_type) send_sctp_packet(write_sctp_packet(init_ack_type, 0, Bytes(init_size)));
  if (type == init_ack_type) send_sctp_packet(write_sctp_packet(cookie_echo_type, 0, Bytes(4)));
  is_open_ = type == cookie_ack_type;
}

void WebRtcClient::send_datagram(ByteView datagram) {
  if (is_open_)
    send_sctp_packet(write_sctp_data(sequence_number_++, datagram, 7, options_.stream_id));
}

void WebRtcClient::close_connection() {
  if (cipher_) return send_record(webrtc::RecordType::alert, Bytes{1, 0});  // close_notify.
  SSL_shutdown(dtls_.get());
  flush_records();
}

Key256 WebRtcClient::get_fingerprint() const {
  Key256 digest{};
  X509_digest(SSL_get0_peer_certificate(dtls_.get()), EVP_sha256(), digest.data(), nullptr);
  return digest;
}

void WebRtcClient::start_association() {
  constexpr std::string_view label = "EXTRACTOR-dtls_srtp";
  std::array<std::uint8_t, 60> block{};  // Two keys, then two salts, each the client's first.
  SSL_export_keying_material(dtls_.get(), block.data(), block.size(), label.data(), label.size(),
                             nullptr, 0, 0);
  profile_ = static_cast<webrtc::SrtpProfile>(SSL_get_selected_srtp_profile(dtls_.get())->id);
  const std::size_t salt_size = webrtc::get_salt_size(profile_);
  webrtc::SrtpMasterKey key;
  copy_bytes(ByteView{block}.subspan(key.key.size(), key.key.size()), key.key.data());
  copy_bytes(ByteView{block}.subspan(2 * key.key.size() + salt_size, salt_size), key.salt.data());
  unprotect_packet_ = options_.uses_independent_libraries ? create_libsrtp_receiver(profile_, key)
                                                          : create_fast_receiver(profile_, key);
  if (!options_.uses_independent_libraries) create_record_cipher();
  send_sctp_packet(write_sctp_packet(init_type, 0, Bytes(init_size)));
}

// RFC 5246, section 6.3.
void WebRtcClient::create_record_cipher() {
  std::array<std::uint8_t, SSL_MAX_MASTER_KEY_LENGTH> secret{};
  SSL_SESSION_get_master_key(SSL_get_session(dtls_.get()), secret.data(), secret.size());
  std::array<std::uint8_t, SSL3_RANDOM_SIZE> random{};
  Bytes seed;
  append_bytes(seed, to_byte_view("key expansion"));
  for (const auto get_random : {SSL_get_server_random, SSL_get_client_random}) {
    get_random(dtls_.get(), random.data(), random.size());
    append_bytes(seed, random);
  }
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context{
      EVP_PKEY_CTX_new_id(EVP_PKEY_TLS1_PRF, nullptr), EVP_PKEY_CTX_free};
  EVP_PKEY_derive_init(context.get());
  EVP_PKEY_CTX_set_tls1_prf_md(context.get(), EVP_sha256());
  EVP_PKEY_CTX_set1_tls1_prf_secret(context.get(), secret.data(), secret.size());
  EVP_PKEY_CTX_add1_tls1_prf_seed(context.get(), seed.data(), static_cast<int>(seed.size()));
  std::array<std::uint8_t, 2 * sizeof(webrtc::RecordKey)> block{};
  std::size_t size = block.size();
  if (EVP_PKEY_derive(context.get(), block.data(), &size) != 1)
    throw std::runtime_error("cannot derive the DTLS record keys");
  webrtc::RecordKey client;
  webrtc::RecordKey server;
  ByteView remainder = block;
  for (const MutableByteView part : std::array<MutableByteView, 4>{
           client.key, server.key, client.initialization_vector, server.initialization_vector}) {
    copy_bytes(remainder.first(part.size()), part.data());
    remainder = remainder.subspan(part.size());
  }
  cipher_.emplace(client, server);
  // Skips the record numbers that OpenSSL may have used for repetitions of its Finished.
  Bytes unused_records;
  for (int count = 0; count < max_finished_count; ++count)
    cipher_->seal_record(webrtc::RecordType::application_data, {}, unused_records);
}

void WebRtcClient::send_record(webrtc::RecordType type, ByteView plaintext) {
  Bytes datagram;
  cipher_->seal_record(type, plaintext, datagram);
  network_.send(server_, datagram, {});
}

void WebRtcClient::send_sctp_packet(ByteView packet) {
  if (cipher_) return send_record(webrtc::RecordType::application_data, packet);
  SSL_write(dtls_.get(), packet.data(), static_cast<int>(packet.size()));
  flush_records();
}

void WebRtcClient::flush_records() {
  Bytes output(BIO_ctrl_pending(SSL_get_wbio(dtls_.get())));
  BIO_read(SSL_get_wbio(dtls_.get()), output.data(), static_cast<int>(output.size()));
  for (ByteView start = output, remainder = start; webrtc::take_record(remainder);
       start = remainder) {
    network_.send(server_, start.first(start.size() - remainder.size()), {});
  }
}

}  // namespace fogrelay::webrtc_client
