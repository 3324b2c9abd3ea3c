#include "load/test_origin.h"

#include <algorithm>
#include <utility>

#include "drivers/posix/event_loop.h"
#include "drivers/storage/file_storage.h"
#include "policy/supply_model.h"
#include "testing/checker/payload.h"
#include "wire/coding/erasure_code.h"

namespace fogrelay::load {
namespace {

constexpr std::size_t max_chunk_count = 1 << 15;
constexpr Duration peak_buffer = 700ms;  // A peak of 2 s at 1.25 times the rate, and a keyframe.

StreamContract create_contract(const StreamShape& shape, Bitrate rate) {
  if (shape.peak_ratio == 1) return {rate, rate};
  return create_stream_contract(static_cast<double>(rate.bits_per_second) / 1000, shape.peak_ratio,
                                peak_buffer);
}

// Many fog nodes get each parity stripe, so a thread keeps those of the last few chunks.
ByteView get_parity(const SourceChunk& chunk, std::uint8_t stripe_index) {
  struct Entry {
    const SourceChunk* chunk = nullptr;
    Bytes stripe;
  };
  constexpr std::size_t cached_chunk_count = 16;
  thread_local std::vector<Entry> entries(cached_chunk_count * stripe_index_count);
  Entry& entry = entries[chunk.index % cached_chunk_count * stripe_index_count + stripe_index];
  if (std::exchange(entry.chunk, &chunk) != &chunk) {
    entry.stripe.resize(chunk.sealed_bytes.size() / data_stripe_count);
    encode_stripe(chunk.sealed_bytes, stripe_index, entry.stripe);
  }
  return entry.stripe;
}

}  // namespace

TestOrigin::TestOrigin(origin::OriginConfig config, StreamShape shape,
                       const std::filesystem::path& log_directory)
    : shape_(std::move(shape)),
      tracks_(shape_.rates.size()),
      chunks_(max_chunk_count),
      frame_time_(posix::get_monotonic_time()),
      loop_({.send_thread_count = posix::origin_fan_out_thread_count, .keeps_send_order = true}),
      storage_(storage::create_file_storage(log_directory, [this] {
        loop_.post([this](TimePoint now) { origin_->handle_timeout(now); });
      })) {
  config.origins = {get_address()};
  for (const TrackId id : list_track_ids(tracks_.size())) {
    tracks_[id.value].chunks.resize(max_chunk_count);
    config.tracks.push_back(
        {.id = id, .contract = create_contract(shape_, shape_.rates[id.value])});
  }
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

const SourceChunk* TestOrigin::find_chunk(SequenceNumber sequence, TrackId track_id) const {
  const Track& track = tracks_.at(track_id.value);
  return sequence.get_index() < track.chunk_count ? track.chunks[sequence.get_index()] : nullptr;
}

const SourceChunk* TestOrigin::find_latest_chunk(TrackId track_id, TimePoint time) const {
  const Track& track = tracks_.at(track_id.value);
  for (std::size_t count = track.chunk_count; count > 0; --count) {
    if (track.chunks[count - 1]->publish_time.load() <= time) return track.chunks[count - 1];
  }
  return nullptr;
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
  const SourceChunk* chunk = find_chunk(stripe.header.sequence, stripe.header.track_id);
  const std::size_t size = stripe.data.size();
  if (chunk != nullptr && chunk->sealed_bytes.size() == size * data_stripe_count) {
    const std::uint8_t index = stripe.header.stripe_index;
    const std::uint8_t* expected = index < data_stripe_count ? &chunk->sealed_bytes[index * size]
                                                             : get_parity(*chunk, index).data();
    if (std::memcmp(expected, stripe.data.data(), size) == 0) return chunk;
  }
  ++tally.corrupt_count;
  return nullptr;
}

void TestOrigin::handle_sealed_chunk(TimePoint now, const origin::SealedChunk& chunk) {
  SourceChunk& source = chunks_.at(chunk_count_);
  source.index = chunk_count_;
  source.track_id = chunk.header.track_id;
  source.sequence = chunk.header.sequence;
  source.sealed_bytes.assign(chunk.sealed_bytes.begin(), chunk.sealed_bytes.end());
  source.payload_size = chunk.payload.size();
  source.seal_time = now;
  Track& track = tracks_.at(source.track_id.value);
  track.chunks.at(source.sequence.get_index()) = &source;
  ++track.chunk_count;
  ++chunk_count_;
}

void TestOrigin::handle_published_chunk(TimePoint now, TrackId track_id, SequenceNumber sequence) {
  tracks_.at(track_id.value).chunks.at(sequence.get_index())->publish_time = now;
}

void TestOrigin::feed_frames(TimePoint now) {
  const std::int64_t period = shape_.keyframe_interval / frame_interval;
  const double other_ratio =
      (static_cast<double>(period) - shape_.keyframe_ratio) / static_cast<double>(period - 1);
  for (; frame_time_ <= now; frame_time_ += frame_interval, ++frame_count_) {
    const bool is_keyframe = frame_count_ % period == 0;
    const double ratio = (is_keyframe ? shape_.keyframe_ratio : other_ratio) *
                         (peak_.contains_time(frame_time_) ? shape_.peak_ratio : 1);
    for (const TrackId id : list_track_ids(tracks_.size())) {
      frame_.resize(static_cast<std::size_t>(shape_.rates[id.value].get_bytes_per_second() *
                                             to_seconds(frame_interval) * ratio));
      std::uint64_t& input_size = tracks_[id.value].input_size;
      checker::fill_payload(payload_seed + id.value, input_size, frame_);
      input_size += frame_.size();
      origin_->handle_input(now, id, {.bytes = frame_, .is_random_access = is_keyframe});
    }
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
  if (handle_repair_ && stripe->header.is_repair) {
    handle_repair_(now, *chunk, stripe->header.stripe_index);
    return nullptr;
  }
  if (!chunk->is_expired(now)) {
    tally_.timely_stripes.add_count(chunk->index);
  } else {
    ++tally_.late_count;
  }
  return chunk;
}

}  // namespace fogrelay::load
