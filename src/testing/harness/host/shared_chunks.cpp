#include "testing/harness/host/shared_chunks.h"

#include <tuple>

#include "testing/scenario/scenario.h"
#include "wire/coding/erasure_code.h"

namespace fogrelay::harness {
namespace {

constexpr std::size_t entry_count = 32;  // Per track. It covers the playout deadline.

class ThreadChunk final : public player::SharedChunk {
 public:
  bool share_stripe(std::uint8_t index, ByteView data) override {
    Bytes& stripe = stripes_[index];
    if (stripe.empty()) stripe.assign(data.begin(), data.end());
    return !data.empty() && to_string_view(stripe) == to_string_view(data);
  }
  [[nodiscard]] ByteView get_stripe(std::uint8_t index) const override { return stripes_[index]; }

  void set_verified_chunk(ByteView sealed_chunk, const Key256& public_key) override {
    if (header_) return;
    header_ = parse_chunk_header(sealed_chunk);
    sealed_chunk_.assign(sealed_chunk.begin(), sealed_chunk.end());
    public_key_ = public_key;
  }

  const ChunkHeader* find_header(const player::StripeSet& indices) override {
    if (!header_) return nullptr;
    if (const player::StripeSet new_indices = indices & ~compared_indices_; new_indices.any()) {
      for (std::size_t index = 0; index < new_indices.size(); ++index) {
        if (new_indices[index]) compare_stripe(static_cast<std::uint8_t>(index));
      }
    }
    return (indices & ~intact_indices_).none() ? &*header_ : nullptr;
  }
  [[nodiscard]] const Key256& get_public_key() const override { return public_key_; }

  std::optional<ChunkContent> open_content(const ContentKey& key) override {
    if (!content_ || std::tie(key.id, key.key, key.track_id) !=
                         std::tie(content_key_.id, content_key_.key, content_key_.track_id)) {
      content_ = open_chunk(sealed_chunk_, key, plaintext_);
      content_key_ = key;
    }
    return content_;
  }

 private:
  void compare_stripe(std::uint8_t index) {
    Bytes expected_stripe(sealed_chunk_.size() / data_stripe_count);
    encode_stripe(sealed_chunk_, index, expected_stripe);
    intact_indices_[index] = stripes_[index] == expected_stripe;
    compared_indices_.set(index);
  }

  std::array<Bytes, stripe_index_count> stripes_;
  player::StripeSet compared_indices_;
  player::StripeSet intact_indices_;  // These equal the encoding of sealed_chunk_.
  std::optional<ChunkHeader> header_;
  Bytes sealed_chunk_;
  Key256 public_key_{};
  ContentKey content_key_;
  std::optional<ChunkContent> content_;  // It may reference plaintext_.
  Bytes plaintext_;
};

}  // namespace

std::shared_ptr<player::SharedChunk> find_shared_chunk(TrackId track_id, SequenceNumber sequence) {
  struct Entry {
    SequenceNumber sequence;
    std::shared_ptr<ThreadChunk> chunk;
  };
  thread_local std::array<std::array<Entry, entry_count>, scenario::max_rendition_count> tracks;
  if (track_id.value >= tracks.size()) return nullptr;
  Entry& entry = tracks[track_id.value][sequence.value % entry_count];
  if (entry.sequence < sequence) entry = {sequence, std::make_shared<ThreadChunk>()};
  return entry.sequence == sequence ? entry.chunk : nullptr;
}

}  // namespace fogrelay::harness
