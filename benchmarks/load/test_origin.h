// An origin with a real log on a thread of its own, fed with the test stream. Clients compare what
// they receive with its chunks.
#pragma once

#include <filesystem>
#include <thread>

#include "apps/admin/replica_host.h"
#include "drivers/posix/event_loop.h"
#include "load/measurement.h"
#include "roles/origin/origin.h"
#include "wire/stripe_packet.h"

namespace fogrelay::load {

inline constexpr Duration frame_interval = 20ms;

struct SourceChunk {
  Bytes sealed_bytes;
  std::size_t payload_size = 0;
  TimePoint seal_time;  // Before the signature, the write and the sync.
  std::atomic<TimePoint> publish_time = infinite_future;
};

class TestOrigin final : origin::OriginObserver {
 public:
  // The constructor sets config.origins.
  TestOrigin(origin::OriginConfig config, const std::filesystem::path& log_directory);
  ~TestOrigin() override;

  [[nodiscard]] const Address& get_address() const { return loop_.get_local_address(); }
  // These are thread-safe.
  [[nodiscard]] const SourceChunk* find_chunk(SequenceNumber sequence) const;
  [[nodiscard]] std::span<const SourceChunk> list_chunks() const {
    return {chunks_.data(), chunk_count_};
  }
  // From sealing to publication, for each chunk that was sealed in `window`.
  [[nodiscard]] Tally collect_publish_delays(const Window& window) const;
  // Returns the stripe's chunk, or nullptr after counting the stripe as corrupt.
  const SourceChunk* verify_stripe(const Stripe& stripe, Tally& tally) const;

 private:
  void handle_sealed_chunk(TimePoint now, const origin::SealedChunk& chunk) override;
  void handle_published_chunk(TimePoint now, TrackId track_id, SequenceNumber sequence) override;
  void feed_frames(TimePoint now);

  std::vector<SourceChunk> chunks_;  // By index: a run has one epoch.
  std::atomic<std::size_t> chunk_count_ = 0;
  Bytes frame_;
  std::uint64_t frame_count_ = 0;
  TimePoint frame_time_;
  posix::EventLoop loop_;
  std::unique_ptr<Storage> storage_;
  std::unique_ptr<origin::Origin> origin_;
  std::optional<admin::ReplicaHost> replica_;  // An edge is ready only once this has answered.
  std::jthread thread_;
};

// Authenticates the stripe packets of one sender, compares their bytes, and counts them.
class StripeCounter {
 public:
  StripeCounter(const TestOrigin& origin, const Window& window, Tally& tally)
      : origin_(origin), window_(window), tally_(tally) {}

  void add_reference(SequenceNumber sequence) { receiver_.add_reference(sequence); }
  // Returns the chunk if `datagram` completes a correct stripe.
  const SourceChunk* count_packet(TimePoint now, ByteView datagram, const Key128& tag_key);

 private:
  const TestOrigin& origin_;
  const Window& window_;
  Tally& tally_;
  StripeReceiver receiver_;
};

}  // namespace fogrelay::load
