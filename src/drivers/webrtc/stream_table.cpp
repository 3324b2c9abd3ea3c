#include "drivers/webrtc/stream_table.h"

#include "base/prefetch.h"

namespace fogrelay::webrtc {

void StreamTable::set_stream(const Address& peer, Stream stream) {
  const std::lock_guard lock{mutex_};
  streams_.insert_or_assign({peer.ip, peer.port}, std::move(stream));
}

void StreamTable::remove_stream(const Address& peer) {
  const std::lock_guard lock{mutex_};
  streams_.erase({peer.ip, peer.port});
}

StreamTable::Stream StreamTable::find_stream(const Address& peer) const {
  const std::shared_lock lock{mutex_};
  const auto entry = streams_.find({peer.ip, peer.port});
  return entry == streams_.end() ? nullptr : entry->second;
}

std::vector<StreamTable::Stream> StreamTable::find_streams(std::span<const Address> peers) const {
  std::vector<const Stream*> entries(peers.size());
  std::vector<Stream> streams(peers.size());
  const std::shared_lock lock{mutex_};
  // An atomic increment waits for all earlier loads, so the copies have a loop of their own.
  for (std::size_t index = 0; index < peers.size(); ++index) {
    if (!peers[index].is_browser()) continue;
    const auto entry = streams_.find({peers[index].ip, peers[index].port});
    if (entry == streams_.end()) continue;
    entries[index] = &entry->second;
    prefetch_object(*entry->second);
    // std::make_shared stores the reference counts directly before the object.
    prefetch_line(reinterpret_cast<const char*>(entry->second.get()) - sizeof(std::uint64_t));
  }
  for (const Stream* entry : entries) {
    if (entry != nullptr) (*entry)->prefetch_sender();
  }
  for (std::size_t index = 0; index < peers.size(); ++index) {
    if (entries[index] != nullptr) streams[index] = *entries[index];
  }
  return streams;
}

}  // namespace fogrelay::webrtc
