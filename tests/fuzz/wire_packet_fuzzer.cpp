// Feeds arbitrary bytes to the parsers of control messages, stripe packets and chunks.
#include "transport/path_probe.h"
#include "transport/subscription_packet.h"
#include "wire/catalog.h"
#include "wire/channel_credential.h"
#include "wire/coding/chunk.h"
#include "wire/credentials.h"
#include "wire/index_query.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  const ByteView bytes{data, size};
  if (const auto message = decode_control_message(bytes)) {
    const ByteView encoded =
        std::visit([](const auto& value) { return encode_control_message(value); }, *message);
    if (!decode_control_message(encoded)) __builtin_trap();
  }
  if (const auto packet = parse_stripe_packet(bytes)) {
    StripeReceiver receiver;
    receiver.add_reference(SequenceNumber::from_parts(1, 100));
    (void)receiver.receive_packet(*packet, {});
  }
  if (parse_subscription_packet(bytes)) (void)verify_subscription_packet(bytes, {});
  CredentialAssembler assembler;
  for (auto fragment = parse_credential_fragment(bytes); fragment;
       fragment = parse_credential_fragment(fragment->message)) {
    assembler.add_fragment(*fragment);
    (void)assembler.is_complete();
  }
  Bytes buffer;
  const ChunkHeader header = parse_chunk_header(bytes).value_or(ChunkHeader{});
  (void)open_chunk(bytes, {.id = header.key_id, .track_id = header.track_id}, buffer);
  CatalogStore{}.update_catalog(bytes, {});
  (void)parse_address(to_string_view(bytes));
  (void)parse_host_port(to_string_view(bytes));
  (void)parse_path_probe_reply(bytes);
  (void)answer_index_query({}, bytes);
  (void)parse_index_reply(bytes);
  (void)parse_fog_token(to_string_view(bytes));
  (void)open_lease({}, bytes);
  return 0;
}
