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
inline constexpr Duration playout_deadline = 2s;

[[nodiscard]] inline std::vector<TrackId> list_track_ids(std::size_t track_count) {
  std::vector<TrackId> ids;
  while (ids.size() < track_count) ids.push_back({static_cast<std::uint16_t>(ids.size())});
  return ids;
}

struct StreamShape {
  std::vector<Bitrate> rates;  // By track id, highest first.
  double peak_ratio = 1;       // See TestOrigin::set_peak.
  Duration keyframe_interval = 1s;
  double keyframe_ratio = 1;  // To the mean frame size.
};

struct SourceChunk {
  [[nodiscard]] bool is_expired(TimePoint now) const {
    return now - publish_time.load() > playout_deadline;
  }

  std::size_t index = 0;  // In TestOrigin::list_chunks.
  TrackId track_id;
  SequenceNumber sequence;
  Bytes sealed_bytes;
  std::size_t payload_size = 0;
  TimePoint seal_time;  // Before the signature, the write and the sync.
  std::atomic<TimePoint> publish_time = infinite_future;
};

class TestOrigin final : origin::OriginObserver {
 public:
  // The constructor sets config.origins and config.tracks.
  TestOrigin(origin::OriginConfig config, StreamShape shape,
             const std::filesystem::path& log_directory);
  ~TestOrigin() override;

  [[nodiscard]] const Address& get_address() const { return loop_.get_local_address(); }
  [[nodiscard]] const StreamShape& get_shape() const { return shape_; }
  // These are thread-safe.
  [[nodiscard]] const SourceChunk* find_chunk(SequenceNumber sequence, TrackId track_id = {}) const;
  // The last chunk of the track that was published by `time`.
  [[nodiscard]] const SourceChunk* find_latest_chunk(TrackId track_id, TimePoint time) const;
  // In this interval, every track has StreamShape::peak_ratio times its rate.
  void set_peak(TimePoint start_time, TimePoint end_time) {
    peak_.set_interval(start_time, end_time);
  }
  [[nodiscard]] std::span<const SourceChunk> list_chunks() const {
    return {chunks_.data(), chunk_count_};
  }
  // From sealing to publication, for each chunk that was sealed in `window`.
  [[nodiscard]] Tally collect_publish_delays(const Window& window) const;
  // Returns the stripe's chunk, or nullptr after counting the stripe as corrupt.
  const SourceChunk* verify_stripe(const Stripe& stripe, Tally& tally) const;

 private:
  struct Track {
    std::vector<SourceChunk*>
        chunks;  // By the index of their sequence number: a run has one epoch.
    std::atomic<std::size_t> chunk_count = 0;
    std::uint64_t input_size = 0;
  };

  void handle_sealed_chunk(TimePoint now, const origin::SealedChunk& chunk) override;
  void handle_published_chunk(TimePoint now, TrackId track_id, SequenceNumber sequence) override;
  void feed_frames(TimePoint now);

  StreamShape shape_;
  Window peak_;
  std::vector<Track> tracks_;
  std::vector<SourceChunk> chunks_;  // Of all tracks.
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
  using RepairHandler =
      std::function<void(TimePoint now, const SourceChunk& chunk, std::uint32_t stripe_index)>;

  // If `handle_repair` is set, it gets each correct repair, and count_packet then returns nullptr.
  StripeCounter(const TestOrigin& origin, const Window& window, Tally& tally, TrackId track_id = {},
                RepairHandler handle_repair = {})
      : origin_(origin),
        window_(window),
        tally_(tally),
        receiver_(track_id),
        handle_repair_(std::move(handle_repair)) {}

  void add_reference(SequenceNumber sequence) { receiver_.add_reference(sequence); }
  // Returns the chunk if `datagram` completes a correct stripe.
  const SourceChunk* count_packet(TimePoint now, ByteView datagram, const Key128& tag_key);

 private:
  const TestOrigin& origin_;
  const Window& window_;
  Tally& tally_;
  StripeReceiver receiver_;
  RepairHandler handle_repair_;
};

}  // namespace fogrelay::load
