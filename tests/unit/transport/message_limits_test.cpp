#include "wire/message_limits.h"

#include <gtest/gtest.h>

#include <boost/core/demangle.hpp>

#include "policy/lender_directory.h"
#include "policy/reachability.h"
#include "transport/key_announcer.h"
#include "transport/path.h"
#include "transport/subscription_packet.h"
#include "wire/catalog.h"
#include "wire/codec.h"
#include "wire/index_record.h"
#include "wire/origin_messages.h"
#include "wire/overflow_url.h"
#include "wire/receipts.h"
#include "wire/record_chain.h"

namespace fogrelay {
namespace {

constexpr std::size_t max_source_count = 48;  // Of a player, and the stripes of its audit.
constexpr std::size_t max_key_count = 6;      // Of add_keys.
constexpr std::size_t max_program_count = 4;
constexpr std::size_t max_span_record_size = 170;
constexpr std::size_t max_fog_index_reply_size = 448;
constexpr Duration max_interval = 2s;  // Of a delay, or of a chunk.

// Sets each number to the value with the longest encoding, and leaves the lists empty.
template <typename Value>
void maximize_numbers(Value& value) {
  if constexpr (std::is_same_v<Value, Duration>) {
    value = Duration{(std::int64_t{1} << 56) - 1};  // The wall time of the year 4253.
  } else if constexpr (std::is_same_v<Value, Bitrate>) {
    value = Bitrate::from_mbps(4e6);
  } else if constexpr (std::is_enum_v<Value>) {
    value = Value{1};
  } else if constexpr (codec::is_varint<Value>) {
    value = codec::from_varint<Value>(UINT64_MAX);
  } else if constexpr (codec::is_optional<Value>) {
    maximize_numbers(value.emplace());
  } else if constexpr (std::is_same_v<Value, Address>) {
    value.ip.fill(0xfd);
  } else if constexpr (!std::ranges::range<Value>) {
    codec::visit_fields(value, [](std::uint32_t, auto& field) { maximize_numbers(field); });
  }
}

template <typename Value>
bool has_empty_list(const Value& value) {
  if constexpr (codec::is_varint<Value> || std::is_same_v<Value, Address>) {
    return false;
  } else if constexpr (codec::is_optional<Value>) {
    return value && has_empty_list(*value);
  } else if constexpr (std::ranges::range<Value>) {
    return value.empty();
  } else {
    bool is_empty = false;
    codec::visit_fields(
        value, [&](std::uint32_t, const auto& field) { is_empty |= has_empty_list(field); });
    return is_empty;
  }
}

template <typename Element>
void fill_list(std::vector<Element>& list, std::size_t count) {
  Element element{};
  maximize_numbers(element);
  list.assign(count, element);
}

Bytes create_lease() { return issue_lease({}, {}); }

// Each overload of fill_lists gives a message the largest lists that its sender can have. The test
// fails for a list that it leaves empty, so a new list or message needs its bound here.
void fill_lists(auto& /*message*/) {}

void fill_lists(RepairRequest& request) {
  fill_list(request.requests, max_message_size / max_stripe_request_size);
  request.lease = create_lease();
}
void fill_lists(PlayerUpdate& update) {
  update.lease = update.queue_lease = create_lease();
  update.stream_name.assign(max_track_name_size, 'a');
  fill_list(update.exclusion.value().track_ids, max_track_count);
  fill_list(update.index_requests, max_index_request_count);
  fill_lists(update.repair.value());
}
void fill_lists(EdgeStatus& status) {
  const std::string stream_name(max_track_name_size, 'a');
  status.lease = create_lease();
  fill_list(status.keys, max_key_count);
  status.overflow_url = create_overflow_url(
      std::string(501, 'a') + "/index.m3u8",
      {.stream_name = stream_name, .wall_time = 4'000'000'000s}, *make_key_ring({}));
  status.catalog.resize(catalog_page_size);
  status.index_updates.resize(1);  // An edge adds them only as far as they fit.
}
void fill_lists(TrackSwitch& offer) {
  fill_lists(offer.status);
  offer.status.catalog = {0};  // An offer has neither.
  offer.status.overflow_url = "a";
}
void fill_lists(RepairRefusal& refusal) { fill_list(refusal.sequences, max_requested_count); }
void fill_lists(AuditRequest& request) {
  fill_list(request.stripe_indices, max_source_count);
  fill_list(request.hashes, max_source_count);
  request.lease = create_lease();
}
void fill_lists(AuditReply& reply) {
  fill_list(reply.stripe_indices, max_requested_count);
  fill_list(reply.hashes, max_requested_count);
}
void fill_lists(FeedUpdate& update) {
  fill_list(update.stripe_indices, 2 * std::size_t{data_stripe_count});
  fill_list(update.missing_stripes, 40);
  fill_list(update.other_tracks, max_track_count - 1);
  for (TrackFeed& track : update.other_tracks) fill_list(track.missing_stripes, 1);
  fill_list(update.index_requests, max_index_request_count);
  fill_list(update.extensions, max_track_count);
  fill_list(update.substitute_requests, max_substitute_request_count);
}
void fill_lists(FeedStatus& status) {
  fill_list(status.other_tracks, max_listed_track_count);
  for (TrackStatus& track : status.other_tracks) track.chunk_interval = 60s;
  status.index_updates.resize(1);
}
void fill_lists(Heartbeat& heartbeat) {
  fill_list(heartbeat.stripe_indices, stripe_index_count);
  fill_list(heartbeat.borrower_site_ids, max_borrower_count);
}
void fill_lists(HeartbeatReply& reply) { fill_list(reply.stripe_indices, stripe_index_count); }
void fill_lists(Introduction& introduction) { introduction.ice_check.resize(max_ice_check_size); }
void fill_lists(AssignmentRequest& request) {
  request.lease = create_lease();
  fill_list(request.held_stripe_indices, stripe_index_count);
  fill_list(request.held_node_ids, max_source_count);
  fill_list(request.excluded_node_ids, 2 * max_source_count);
}
void fill_lists(Assignment& assignment) {
  fill_list(assignment.grants, (max_message_size - max_assignment_header_size) / max_grant_size);
  for (FogGrant& grant : assignment.grants) grant.path_class = path_class_count - 1;
  assignment.retry_after = max_interval;
  assignment.grant_count = max_stripes_per_player;
}
void fill_lists(ReceiverReport& report) { fill_list(report.sources, 2 * max_source_count); }
void fill_lists(SubscriptionUpdate& update) {
  fill_list(update.substitute_requests, max_substitute_request_count);
}
void fill_lists(SubscriptionStatus& status) {
  IndexUpdate update;
  SignedRecord record;
  for (record.signed_bytes.resize(max_span_record_size); !record.signed_bytes.empty();) {
    if (!try_append_record(update, record, max_fog_index_reply_size))
      record.signed_bytes.pop_back();
  }
  status.index_records = update.signed_records;
  status.receipt_offer.reset();  // A status with records has none.
}
void fill_lists(SiteListPage& page) { page.bytes.resize(site_list_page_size); }
void fill_lists(PoolReport& report) { fill_list(report.groups, 2 * reachability_count); }
void fill_lists(StreamReport& report) {
  fill_list(report.claims, max_claim_count);
  for (StreamClaim& claim : report.claims) claim.max_stream_count = 100;
}
void fill_lists(ReceiptReport& report) {
  fill_list(report.receipts,
            (max_message_size - max_receipt_report_header_size) / max_receipt_size);
  for (Receipt& receipt : report.receipts) receipt.serial = max_receipt_serial;
}
void fill_lists(ReceiptStatus& status) {
  status.stored_ranges.assign(
      (max_message_size - max_receipt_status_header_size) / max_serial_range_size,
      {max_receipt_serial, max_receipt_serial});
  status.end_serial = status.first_uncopied_serial = max_receipt_serial;
}
void fill_lists(FinalReceipts& receipts) {
  fill_list(receipts.receipts, max_message_size / max_final_receipt_size);
  for (FinalReceipt& receipt : receipts.receipts) {
    receipt.receipt.serial = max_receipt_serial;
  }
}
void fill_lists(QuotaTransfer& transfer) {
  transfer.entries.assign(max_message_size / max_quota_entry_size,
                          {UINT64_MAX, std::uint64_t{1} << 48});
}
void fill_lists(FileRequest& request) { request.name.assign(255, 'a'); }
void fill_lists(FilePage& page) { page.bytes.resize(file_page_size); }
void fill_lists(LoanRequest& request) { fill_list(request.isp_demands, max_isp_demand_count); }
void fill_lists(CatalogPage& page) { page.bytes.resize(catalog_page_size); }
void fill_lists(OriginPoll& poll) {
  fill_list(poll.index_requests, chain_kinds.size());
  fill_list(poll.input_programs, max_program_count);
  poll.input_stream_name.assign(max_track_name_size, 'a');
}
void fill_lists(OriginStatus& status) {
  fill_list(status.clocks, max_status_clock_count);
  // An epoch start replaces two ranges, and a range has at most 135 s of chunks.
  status.stored_ranges.assign(max_status_range_count - 2, {SequenceNumber{UINT64_MAX}, 13'500});
  fill_list(status.epoch_starts, 1);
  fill_list(status.track_ids, max_status_track_count);
  fill_list(status.input_programs, max_program_count);
  fill_list(status.checkpoints, chain_kinds.size());
  status.codec_headers = {0};  // An origin adds them only if they fit.
  status.balance.reset();      // These are for edges and packagers, which get no ranges.
  status.wall_time.reset();
  status.previous_committed_rate = {};
  status.previous_commitment_age = {};
}
void fill_lists(CatalogUpdate& update) { update.signed_catalog.resize(catalog_page_size); }
void fill_lists(IndexUpdate& update) { update.signed_records = {Bytes(max_signed_record_size)}; }
void fill_lists(PendingRecords& records) {
  records.signed_records = {Bytes(max_signed_record_size)};
}
void fill_lists(KeyUpdate& update) {
  KeyRing ring = *make_key_ring({});
  for (int seed = 1; seed <= 16; ++seed) {
    ring =
        ring.stage_generation(expand_test_seed(seed), expand_test_seed(seed)).activate_generation();
  }
  update.certificates = KeyAnnouncer{0}.make_update(ring).certificates;
  update.sealed_fog_token.resize(issue_fog_token({}, UINT64_MAX).size() + noise::mac_size);
}
void fill_lists(ContentKeyGrant& grant) { fill_list(grant.keys, 4); }

template <typename Message>
Message create_largest_message() {
  Message message;
  maximize_numbers(message);
  fill_lists(message);
  return message;
}

// The messages that a sender makes of `message`.
template <typename Message>
std::vector<Message> list_sent_messages(Message message) {
  std::vector<Message> messages;
  if constexpr (std::is_same_v<Message, EdgeStatus>) {
    if (auto announcement = shorten_message(message, max_message_size))
      messages.push_back(*announcement);
  } else if constexpr (std::is_same_v<Message, FeedUpdate>) {
    shorten_message(message, max_message_size, 0);
  } else if constexpr (std::is_same_v<Message, PlayerUpdate>) {
    std::ignore = shorten_message(message, max_message_size);
  } else if constexpr (requires { shorten_message(message, max_message_size); }) {
    shorten_message(message, max_message_size);
  } else if constexpr (std::is_same_v<Message, Assignment>) {
    Assignment& for_browser = messages.emplace_back(message);
    for_browser.grants.resize((max_message_size - max_assignment_header_size) /
                              (max_grant_size + introduction_token_size + 2));
    for (FogGrant& grant : for_browser.grants)
      grant.introduction_token.resize(introduction_token_size);
  }
  messages.push_back(std::move(message));
  return messages;
}

template <typename Message>
constexpr std::size_t get_size_limit() {
  using boost::mp11::mp_contains;
  using boost::mp11::mp_list;
  if (mp_contains<mp_list<SubscriptionUpdate, SubscriptionStatus>, Message>::value)
    return max_subscription_packet_size - subscription_packet_overhead;
  // Only servers exchange these, whose links carry a full datagram.
  constexpr std::size_t max_sealing_overhead = 41;
  if (mp_contains<mp_list<StreamReport, OriginStatus>, Message>::value)
    return max_datagram_size - max_sealing_overhead;
  return max_message_size;
}

template <typename Variant>
void expect_messages_fit(const auto& encode) {
  boost::mp11::mp_for_each<Variant>([&]<typename Message>(const Message&) {
    SCOPED_TRACE(boost::core::demangle(typeid(Message).name()));
    const auto message = create_largest_message<Message>();
    EXPECT_FALSE(has_empty_list(message));
    for (const Message& sent : list_sent_messages(message))
      EXPECT_LE(encode(sent).size(), get_size_limit<Message>());
  });
}

TEST(MessageLimitsTest, EveryMessageFitsIntoADatagramWithItsLargestContent) {
  expect_messages_fit<ControlMessage>(
      [](const auto& message) { return encode_control_message(message); });
  expect_messages_fit<OriginMessage>(encode_origin_message);
  expect_messages_fit<KeyMessage>(encode_key_message);
}

TEST(MessageLimitsTest, LargestAdmissionKeepsItsLeaseCatalogUrlAndCurrentKeys) {
  const auto largest = create_largest_message<EdgeStatus>();
  EdgeStatus status = largest;
  const EdgeStatus announcement = shorten_message(status, max_message_size).value();
  EXPECT_EQ(status.lease, largest.lease);
  EXPECT_EQ(status.catalog, largest.catalog);
  EXPECT_GE(status.keys.size(), 4);
  EXPECT_EQ(announcement.lease, largest.lease);  // A player takes the URL only with a lease.
  EXPECT_EQ(announcement.overflow_url, largest.overflow_url);
  EXPECT_EQ(announcement.echoed_send_time, 0us);
}

TEST(MessageLimitsTest, LargestFeedUpdateKeepsAllTracks) {
  auto update = create_largest_message<FeedUpdate>();
  shorten_message(update, max_message_size, 0);
  EXPECT_EQ(update.other_tracks.size(), max_track_count - 1);
}

TEST(MessageLimitsTest, LargestCatalogFitsIntoItsPages) {
  Catalog catalog{.version = {UINT64_MAX}};
  catalog.streams.resize(max_stream_count, {.name = std::string(max_track_name_size, 'a'),
                                            .format = TrackFormat::cmaf});
  for (CatalogStream& stream : catalog.streams)
    fill_list(stream.renditions, max_track_count / max_stream_count);
  CatalogStore store;
  store.sign_catalog(catalog, derive_signing_key({}));
  EXPECT_LE(store.get_pages({}).size(), max_catalog_page_count);
}

TEST(MessageLimitsTest, HalfOfTheLargestStripeFitsIntoABrowsersDatagram) {
  const Settings settings{.max_packet_size = 1480, .datagrams_per_stripe = 2};
  const SequenceNumber sequence = SequenceNumber::from_parts(1, 1001);
  const std::size_t stripe_size = get_max_stripe_size(settings, sequence);
  const std::size_t datagram_limit = max_datagram_size - data_channel_overhead;
  EXPECT_EQ(get_stripe_wire_size(settings, sequence, stripe_size, 0, datagram_limit),
            2 * datagram_limit);
}

}  // namespace
}  // namespace fogrelay
