#include "testing/fakes/virtual_disk.h"

#include <algorithm>
#include <utility>

namespace fogrelay::fakes {

VirtualDisk::VirtualDisk(std::uint64_t seed) : random_{expand_test_seed(seed)} {}

void VirtualDisk::crash(DiskState state) {
  if (auto write = std::exchange(pending_write_, std::nullopt)) {
    // The file may have grown by the whole write while only a prefix reached the medium.
    const auto intact_size =
        static_cast<std::ptrdiff_t>(random_.generate_integer() % (write->bytes.size() + 1));
    if (random_.generate_fraction() < 0.5) {
      write->bytes.resize(intact_size);
    } else {
      std::fill(write->bytes.begin() + intact_size, write->bytes.end(), 0);
    }
    store_bytes(write->segment_id, write->bytes);
  }
  if (state == DiskState::empty) segments_.clear();
  if (state == DiskState::stale) {
    const double fraction = 0.1 + 0.8 * random_.generate_fraction();
    discard_newest_bytes(static_cast<std::size_t>(fraction * static_cast<double>(get_used_size())));
  }
}

std::size_t VirtualDisk::get_used_size() const {
  std::size_t used_size = 0;
  for (const auto& [id, contents] : segments_) used_size += contents.size();
  return used_size;
}

std::vector<Segment> VirtualDisk::read_segments() {
  std::vector<Segment> segments;
  segments.reserve(segments_.size());
  for (const auto& [id, contents] : segments_) segments.push_back({id, contents});
  return segments;
}

void VirtualDisk::append_and_sync(TimePoint now, SegmentId segment_id, Bytes bytes) {
  // The latencies of the chunks of a seed do not depend on the number of index writes between them.
  const bool has_only_index_records = to_string_view(bytes).starts_with("FRI");
  const Duration latency =
      has_only_index_records ? sync_latency_ : random_.add_jitter(sync_latency_);
  pending_write_ = Write{segment_id, std::move(bytes), now + latency};
}

std::optional<WriteResult> VirtualDisk::poll_write_result(TimePoint now) {
  if (!pending_write_ || now < pending_write_->completion_time) return std::nullopt;
  const bool is_complete = store_bytes(pending_write_->segment_id, pending_write_->bytes);
  pending_write_.reset();
  return WriteResult{.error = is_complete ? "" : "No space left on device",
                     .is_out_of_space = !is_complete};
}

TimePoint VirtualDisk::get_next_timeout() const {
  return pending_write_ ? pending_write_->completion_time : infinite_future;
}

void VirtualDisk::remove_segment(SegmentId segment_id) { segments_.erase(segment_id); }

bool VirtualDisk::store_bytes(SegmentId segment_id, ByteView bytes) {
  const std::size_t free_size = capacity_ - std::min(capacity_, get_used_size());
  const ByteView stored_bytes = bytes.first(std::min(bytes.size(), free_size));
  Bytes& contents = segments_[segment_id];
  contents.insert(contents.end(), stored_bytes.begin(), stored_bytes.end());
  return stored_bytes.size() == bytes.size();
}

void VirtualDisk::discard_newest_bytes(std::size_t byte_count) {
  while (byte_count > 0 && !segments_.empty()) {
    const auto newest = std::prev(segments_.end());
    const std::size_t discarded_size = std::min(byte_count, newest->second.size());
    byte_count -= discarded_size;
    newest->second.erase(newest->second.end() - static_cast<std::ptrdiff_t>(discarded_size),
                         newest->second.end());
    if (newest->second.empty()) segments_.erase(newest);
  }
}

}  // namespace fogrelay::fakes
