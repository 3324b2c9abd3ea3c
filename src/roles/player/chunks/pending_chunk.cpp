#include "roles/player/chunks/pending_chunk.h"

#include <algorithm>
#include <map>

#include "wire/coding/erasure_code.h"

namespace fogrelay::player {
namespace {

constexpr std::size_t max_stripe_count = 48;
constexpr std::size_t max_data_size = 1 << 19;  // Bounds a cycle of corrupt stripes and audits.

}  // namespace

bool StripeBuffer::add_stripe(std::uint8_t index, ByteView data, StripeSender sender) {
  if (indices_[index] || entries_.size() == max_stripe_count || data_.size() > max_data_size) {
    return false;
  }
  const bool is_shared = shared_chunk_ && shared_chunk_->share_stripe(index, data);
  indices_.set(index);
  entries_.push_back({index, is_shared, static_cast<std::uint16_t>(data.size()),
                      static_cast<std::uint32_t>(data_.size()), sender});
  if (is_shared) return true;
  if (data_.empty()) data_.reserve(data.size() * data_stripe_count);
  data_.insert(data_.end(), data.begin(), data.end());
  return true;
}

void StripeBuffer::copy_stripes(const StripeBuffer& source, StripeSender sender) {
  for (const Entry& entry : source.entries_) {
    if (entry.sender == sender && get_count() < data_stripe_count)
      add_stripe(entry.index, source.get_data(entry), sender);
  }
}

void StripeBuffer::copy_all_stripes(const StripeBuffer& source) {
  for (const Entry& entry : source.entries_)
    add_stripe(entry.index, source.get_data(entry), entry.sender);
}

const ChunkHeader* StripeBuffer::find_shared_header() const {
  const bool is_all_shared = shared_chunk_ && entries_.size() >= data_stripe_count &&
                             std::ranges::all_of(entries_, &Entry::is_shared);
  return is_all_shared ? shared_chunk_->find_header(indices_) : nullptr;
}

bool StripeBuffer::decode_chunk(Bytes& sealed_chunk) const {
  std::array<IndexedStripe, data_stripe_count> stripes{};
  const std::size_t size = entries_.front().size;
  for (std::size_t position = 0; position < data_stripe_count; ++position) {
    const Entry& entry = entries_[position];
    if (entry.size != size) return false;
    stripes[position] = {.index = entry.index, .data = get_data(entry).data()};
  }
  sealed_chunk.resize(size * data_stripe_count);
  decode_stripes(stripes, sealed_chunk);
  return true;
}

std::optional<StripeBuffer> StripeBuffer::select_consistent_stripes() const {
  std::vector<const Entry*> entries;
  std::vector<IndexedStripe> stripes;
  for (const Entry& entry : entries_) {
    if (entries.empty() ? std::ranges::count(entries_, entry.size, &Entry::size) > data_stripe_count
                        : entry.size == entries.front()->size) {
      entries.push_back(&entry);
      stripes.push_back({entry.index, get_data(entry).data()});
    }
  }
  if (entries.empty()) return std::nullopt;
  const std::vector<std::size_t> scores = score_corruption(stripes, entries.front()->size);
  std::multimap<std::size_t, const Entry*> ranking;
  for (std::size_t index = 0; index < entries.size(); ++index)
    ranking.emplace(scores[index], entries[index]);
  StripeBuffer subset;
  for (const auto& [score, entry] : ranking) {
    if (subset.get_count() < data_stripe_count)
      subset.add_stripe(entry->index, get_data(*entry), entry->sender);
  }
  return subset;
}

AuditRequest StripeBuffer::make_audit_request(SequenceNumber sequence) const {
  AuditRequest request{.sequence = sequence};
  for (const Entry& entry : entries_) {
    request.stripe_indices.push_back(entry.index);
    request.hashes.push_back(hash_stripe(get_data(entry)));
  }
  return request;
}

std::vector<std::uint64_t> StripeBuffer::remove_corrupt(const AuditReply& reply) {
  std::vector<std::uint64_t> node_ids;
  for (std::size_t position = 0;
       position < std::min(reply.stripe_indices.size(), reply.hashes.size()); ++position) {
    const auto entry = std::ranges::find(entries_, reply.stripe_indices[position], &Entry::index);
    if (entry == entries_.end() || hash_stripe(get_data(*entry)) == reply.hashes[position])
      continue;
    if (const StripeSender sender = entry->sender) node_ids.push_back(*sender);
    indices_.reset(entry->index);
    entries_.erase(entry);
  }
  return node_ids;
}

void StripeBuffer::remove_fog_stripes() {
  std::erase_if(entries_, [](const Entry& entry) { return entry.sender.has_value(); });
  indices_.reset();
  for (const Entry& entry : entries_) indices_.set(entry.index);
}

void StripeBuffer::clear_stripes() {
  indices_.reset();
  entries_.clear();
  data_.clear();
  shared_chunk_.reset();
}

void StripeBuffer::release_data() {
  for (Entry& entry : entries_) entry.offset = entry.size = 0;
  data_ = Bytes{};
}

std::vector<std::uint64_t> StripeBuffer::list_fog_nodes() const {
  std::vector<std::uint64_t> node_ids;
  for (const Entry& entry : entries_) {
    if (entry.sender && std::ranges::count(node_ids, *entry.sender) == 0)
      node_ids.push_back(*entry.sender);
  }
  return node_ids;
}

std::size_t StripeBuffer::get_fog_count() const {
  return static_cast<std::size_t>(
      std::count_if(entries_.begin(), entries_.begin() + data_stripe_count,
                    [](const Entry& entry) { return entry.sender.has_value(); }));
}

}  // namespace fogrelay::player
