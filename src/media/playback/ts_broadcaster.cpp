#include "media/playback/ts_broadcaster.h"

#include <spdlog/spdlog.h>

namespace fogrelay::playback {
namespace {

// A new reader waits for the next random access point instead of starting further behind.
constexpr Duration max_start_delay = 2s;

}  // namespace

void TsBroadcaster::add_reader(TimePoint now, http::HttpResponder& responder, bool ends_at_gap) {
  readers_.push_back({.stream = responder.start_stream({.content_type = "video/mp2t"}, {}),
                      .ends_at_gap = ends_at_gap});
  expire_recent_chunks(now);
  for (const auto& chunk : recent_chunks_) {
    send_chunk(now, readers_.back(), *chunk);
  }
  std::erase_if(readers_, [](const Reader& reader) { return !reader.stream->is_open(); });
}

void TsBroadcaster::add_chunk(TimePoint now, const std::shared_ptr<const OwnedChunk>& chunk) {
  const bool is_random_access = chunk->get_view().random_access_offset.has_value();
  if (is_random_access || chunk->follows_gap()) {
    recent_chunks_.clear();
    random_access_time_ = is_random_access ? now : infinite_past;
  }
  recent_chunks_.push_back(chunk);
  expire_recent_chunks(now);

  std::erase_if(readers_, [](const Reader& reader) { return !reader.stream->is_open(); });
  for (Reader& reader : readers_) {
    send_chunk(now, reader, *chunk);
  }
}

void TsBroadcaster::end_match() {
  recent_chunks_.clear();
  random_access_time_ = infinite_past;
  for (Reader& reader : readers_) {
    if (reader.ends_at_gap && !reader.cursor.is_waiting()) reader.stream->finish();
    reader.cursor.restart_at_random_access();
  }
}

void TsBroadcaster::handle_timeout(TimePoint now) {
  std::erase_if(readers_, [](const Reader& reader) { return !reader.stream->is_open(); });
  for (Reader& reader : readers_) {
    send_bytes(reader, http::copy_to_shared_bytes(reader.cursor.handle_timeout(now)));
  }
}

void TsBroadcaster::send_chunk(TimePoint now, Reader& reader, const OwnedChunk& chunk) {
  if (reader.ends_at_gap && chunk.follows_gap() && !reader.cursor.is_waiting()) {
    reader.cursor.restart_at_random_access();
    reader.stream->finish();
    return;
  }
  if (chunk.follows_skip()) {
    reader.cursor.handle_skip();
  }
  send_bytes(reader, chunk.share_bytes(reader.cursor.select_bytes(now, chunk.get_view())));
}

void TsBroadcaster::send_bytes(Reader& reader, const http::SharedBytes& bytes) {
  if (!bytes->empty() && !reader.stream->write(bytes)) {
    spdlog::warn("an HTTP reader is too slow; it continues at the next keyframe");
    reader.cursor.restart_at_random_access();
    if (reader.ends_at_gap) {
      reader.stream->finish();
    }
  }
}

void TsBroadcaster::expire_recent_chunks(TimePoint now) {
  if (now - random_access_time_ > max_start_delay) {
    recent_chunks_.clear();
  }
}

}  // namespace fogrelay::playback
