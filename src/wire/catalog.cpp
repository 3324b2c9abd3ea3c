#include "wire/catalog.h"

#include <utility>

#include "base/byte_writer.h"
#include "wire/codec.h"

namespace fogrelay::inline wire {
namespace {

// The label keeps the signature apart from those of chunks, which use the same key.
Key256 hash_catalog(ByteView message) { return derive_key({}, "catalog", {message}); }

}  // namespace

const CatalogStream* find_stream(const Catalog& catalog, std::string_view name) {
  const auto stream = name.empty() ? catalog.streams.begin()
                                   : std::ranges::find(catalog.streams, name, &CatalogStream::name);
  return stream == catalog.streams.end() ? nullptr : &*stream;
}

const CatalogStream* find_stream_of_track(const Catalog& catalog, TrackId track_id) {
  const auto stream = std::ranges::find_if(catalog.streams, [&](const CatalogStream& candidate) {
    return std::ranges::count(candidate.renditions, track_id, &CatalogTrack::id) > 0;
  });
  return stream == catalog.streams.end() ? nullptr : &*stream;
}

const CatalogTrack* find_track(const Catalog& catalog, TrackId track_id) {
  const CatalogStream* stream = find_stream_of_track(catalog, track_id);
  return stream == nullptr ? nullptr
                           : &*std::ranges::find(stream->renditions, track_id, &CatalogTrack::id);
}

bool is_valid_track_name(std::string_view name) {
  return !name.empty() && name.size() <= max_track_name_size &&
         std::ranges::all_of(name, [](unsigned char character) {
           return std::isalnum(character) != 0 || character == '.' || character == '_' ||
                  character == '-';
         });
}

void CatalogStore::sign_catalog(Catalog catalog, const SigningKey& signing_key) {
  catalog_ = std::move(catalog);
  const ByteView message = encode_message<CatalogMessage>(catalog_);
  Bytes signed_catalog(message.begin(), message.end());
  append_bytes(signed_catalog, sign_message(hash_catalog(message), signing_key));
  split_catalog(signed_catalog);
}

void CatalogStore::add_page(const CatalogPage& page) {
  if (page.version <= catalog_.version || page.index >= max_catalog_page_count) return;
  if (std::exchange(received_version_, page.version) != page.version) received_pages_.clear();
  received_pages_[page.index] = page.bytes;
}

void CatalogStore::update_catalog(ByteView tail, const Key256& origin_public_key) {
  if (!received_pages_.empty() && !tail.empty()) {
    Bytes signed_catalog;
    for (const auto& [index, bytes] : received_pages_) append_bytes(signed_catalog, bytes);
    append_bytes(signed_catalog, tail);
    if (try_adopt_catalog(signed_catalog, origin_public_key)) return;
  }
  try_adopt_catalog(tail, origin_public_key);
}

bool CatalogStore::try_adopt_catalog(ByteView signed_catalog, const Key256& origin_public_key) {
  if (signed_catalog.size() < sizeof(Signature)) return false;
  const ByteView message = signed_catalog.first(signed_catalog.size() - sizeof(Signature));
  const std::optional<CatalogMessage> decoded = decode_message<CatalogMessage>(message);
  if (!decoded || std::get<Catalog>(*decoded).version <= catalog_.version) return false;
  const ByteView signature = signed_catalog.subspan(message.size());
  if (!verify_signature(signature, hash_catalog(message), origin_public_key)) return false;
  catalog_ = std::get<Catalog>(*decoded);
  split_catalog(signed_catalog);
  return true;
}

void CatalogStore::split_catalog(ByteView signed_catalog) {
  received_pages_.clear();
  pages_.clear();
  while (signed_catalog.size() > catalog_page_size) {
    const ByteView bytes = signed_catalog.first(catalog_page_size);
    pages_.push_back({catalog_.version, static_cast<std::uint32_t>(pages_.size()),
                      Bytes(bytes.begin(), bytes.end())});
    signed_catalog = signed_catalog.subspan(catalog_page_size);
  }
  tail_.assign(signed_catalog.begin(), signed_catalog.end());
}

void CatalogStore::update_catalog(ByteView tail, const TrustedKeys& keys) {
  // The newest key first: once it has matched, the others cost no verification.
  const std::span<const Key256> accepted_keys = keys.get_accepted_origin_keys();
  std::for_each(accepted_keys.rbegin(), accepted_keys.rend(),
                [&](const Key256& key) { update_catalog(tail, key); });
}

}  // namespace fogrelay::inline wire
