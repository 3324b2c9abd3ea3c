#include "load/test_origin.h"

#include <algorithm>

#include "drivers/posix/event_loop.h"
#include "drivers/storage/file_storage.h"
#include "testing/checker/payload.h"
#include "wire/coding/erasure_code.h"

namespace fogrelay::load {
namespace {

constexpr std::size_t max_chunk_count = 1 << 15;
constexpr Duration playout_deadline = 2s;

}  // namespace

TestOrigin::TestOrigin(origin::OriginConfig config, const std::filesystem::path& log_directory)
    : chunks_(max_chunk_count),
      frame_(
          static_cast<std::size_t>(config.tracks.front().contract.mean_rate.get_bytes_per_second() *
                                   to_seconds(frame_interval))),
      frame_time_(posix::get_monotonic_time()),
      loop_({.send_thread_count = posix::origin_fan_out_thread_count, .keeps_send_order = true}),
      storage_(storage::create_file_storage(log_directory, [this] {
        loop_.post([this](TimePoint now) { origin_->handle_timeout(now); });
      })) {
  config.origins = {get_address()};
  const ReplicaConfig replica_config{.server = static_cast<const ServerConfig&>(config),
                                     .name = {Role::origin, 0}};
  origin_ = origin::create_origin(
      std::move(config), {.network = loop_.get_network(), .storage = *storage_, .observer = this},
      frame_time_);
  replica_.emplace(replica_config, std::filesystem::path{}, *origin_, loop_);
  loop_.add_periodic_task(1ms, [this](TimePoint now) { feed_frames(now); });
  thread_ = std::jthread([this] { loop_.run_node(replica_->get_replica()); });
}

TestOrigin::~TestOrigin() { loop_.request_stop(); }

const SourceChunk* TestOrigin::find_chunk(SequenceNumber sequence) const {
  return sequence.get_index() < chunk_count_ ? &chunks_[sequence.get_index()] : nullptr;
}

Tally TestOrigin::collect_publish_delays(const Window& window) const {
  Tally tally;
  for (const SourceChunk& chunk : list_chunks()) {
    if (window.contains_time(chunk.seal_time))
      tally.add_delay(chunk.publish_time.load() - chunk.seal_time);
  }
  return tally;
}

const SourceChunk* TestOrigin::verify_stripe(const Stripe& stripe, Tally& tally) const {
  const SourceChunk* chunk = find_chunk(stripe.header.sequence);
  const std::size_t size = stripe.data.size();
  if (chunk != nullptr && chunk->sealed_bytes.size() == size * data_stripe_count) {
    thread_local Bytes parity;
    const std::uint8_t index = stripe.header.stripe_index;
    if (index >= data_stripe_count) {
      parity.resize(size);
      encode_stripe(chunk->sealed_bytes, index, parity);
    }
    const std::uint8_t* expected =
        index < data_stripe_count ? &chunk->sealed_bytes[index * size] : parity.data();
    if (std::memcmp(expected, stripe.data.data(), size) == 0) return chunk;
  }
  ++tally.corrupt_count;
  return nullptr;
}

void TestOrigin::handle_sealed_chunk(TimePoint now, const origin::SealedChunk& chunk) {
  SourceChunk& source = chunks_.at(chunk.header.sequence.get_index());
  source.sealed_bytes.assign(chunk.sealed_bytes.begin(), chunk.sealed_bytes.end());
  source.payload_size = chunk.payload.size();
  source.seal_time = now;
  ++chunk_count_;
}

void TestOrigin::handle_published_chunk(TimePoint now, TrackId /*track_id*/,
                                        SequenceNumber sequence) {
  chunks_.at(sequence.get_index()).publish_time = now;
}

void TestOrigin::feed_frames(TimePoint now) {
  for (; frame_time_ <= now; frame_time_ += frame_interval, ++frame_count_) {
    checker::fill_payload(payload_seed, frame_count_ * frame_.size(), frame_);
    origin_->handle_input(
        now, {}, {.bytes = frame_, .is_random_access = frame_count_ % (1s / frame_interval) == 0});
  }
}

const SourceChunk* StripeCounter::count_packet(TimePoint now, ByteView datagram,
                                               const Key128& tag_key) {
  const bool is_measured = window_.contains_time(now);
  if (is_measured) tally_.wire_bytes += datagram.size() + ipv4_udp_overhead;
  const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
  const auto stripe = packet ? receiver_.receive_packet(*packet, tag_key) : std::nullopt;
  const SourceChunk* chunk = stripe ? origin_.verify_stripe(*stripe, tally_) : nullptr;
  if (chunk == nullptr) return nullptr;
  if (is_measured) tally_.payload_bytes += chunk->payload_size / data_stripe_count;
  if (now - chunk->publish_time.load() <= playout_deadline) {
    const std::size_t index = stripe->header.sequence.get_index();
    if (index >= tally_.timely_counts.size()) tally_.timely_counts.resize(index + 1);
    ++tally_.timely_counts[index];
  } else {
    ++tally_.late_count;
  }
  return chunk;
}

}  // namespace fogrelay::load
