#include "drivers/webrtc/dtls_record.h"

#include <nettle/memxor.h>

#include "base/byte_writer.h"
#include "wire/aead.h"

namespace fogrelay::webrtc {
namespace {

constexpr std::size_t header_size = 13;
constexpr std::size_t tag_size = aead_tag_size;

auto make_nonce(const RecordKey& key, const DtlsRecord& record) {
  auto nonce = key.initialization_vector;
  memxor(&nonce[4], to_big_endian(record.number).data(), sizeof(record.number));
  return nonce;
}

auto make_associated_data(const DtlsRecord& record, std::size_t plaintext_size) {
  std::array<std::uint8_t, header_size> data{};
  write_big_endian(data.data(), record.number);
  write_big_endian(&data[8], record.type);
  write_big_endian(&data[9], record.version);
  write_big_endian(&data[11], static_cast<std::uint16_t>(plaintext_size));
  return data;
}

}  // namespace

std::optional<DtlsRecord> take_record(ByteView& datagram) {
  if (datagram.size() < header_size) return std::nullopt;
  const std::size_t size = read_big_endian<std::uint16_t>(&datagram[11]);
  if (datagram.size() < header_size + size) return std::nullopt;
  const DtlsRecord record{.type = static_cast<RecordType>(datagram[0]),
                          .version = read_big_endian<std::uint16_t>(&datagram[1]),
                          .number = read_big_endian<std::uint64_t>(&datagram[3]),
                          .body = datagram.subspan(header_size, size)};
  datagram = datagram.subspan(header_size + size);
  return record;
}

void append_record(Bytes& datagram, const DtlsRecord& record) {
  datagram.push_back(static_cast<std::uint8_t>(record.type));
  append_integer<std::uint16_t>(datagram, record.version);
  append_integer<std::uint64_t>(datagram, record.number);
  append_integer<std::uint16_t>(datagram, record.body.size());
  append_bytes(datagram, record.body);
}

ByteView RecordCipher::write_record(RecordType type, ByteView plaintext, MutableByteView buffer) {
  const DtlsRecord record{.type = type, .number = (*next_number_)++};
  write_big_endian(buffer.data(), record.type);
  write_big_endian(&buffer[1], record.version);
  write_big_endian(&buffer[3], record.number);
  write_big_endian(&buffer[11], static_cast<std::uint16_t>(plaintext.size() + tag_size));
  const auto associated_data = make_associated_data(record, plaintext.size());
  get_aead().seal_message(send_key_.key, make_nonce(send_key_, record), associated_data, plaintext,
                          &buffer[header_size]);
  return buffer.first(header_size + plaintext.size() + tag_size);
}

void RecordCipher::seal_record(RecordType type, ByteView plaintext, Bytes& datagram) {
  const std::size_t offset = datagram.size();
  datagram.resize(offset + header_size + plaintext.size() + tag_size);
  write_record(type, plaintext, MutableByteView{datagram}.subspan(offset));
}

std::optional<Bytes> RecordCipher::open_record(const DtlsRecord& record) {
  if (record.body.size() <= tag_size) return std::nullopt;
  Bytes plaintext(record.body.size() - tag_size);
  const auto associated_data = make_associated_data(record, plaintext.size());
  if (!get_aead().open_message(receive_key_.key, make_nonce(receive_key_, record), associated_data,
                               record.body, plaintext.data()) ||
      !replay_window_.accept_counter(record.number)) {
    return std::nullopt;
  }
  return plaintext;
}

}  // namespace fogrelay::webrtc
