// Follows one HLS media playlist. Each version enters the track after the media that it lists.
#pragma once

#include <list>

#include "media/cmaf_ingest/hls_parser.h"
#include "media/cmaf_ingest/initialization_follower.h"
#include "media/cmaf_ingest/segment_composer.h"

namespace fogrelay::cmaf_ingest {

class PlaylistFollower {
 public:
  // `context` must outlive *this. Viewers request the playlist as `name`.
  PlaylistFollower(SourceContext& context, HttpUrl url, std::string name, Destination destination)
      : context_{context},
        url_{std::move(url)},
        name_{std::move(name)},
        destination_{std::move(destination)} {}

  void advance_downloads();

 private:
  enum class TaskKind : std::uint8_t {
    initialization,
    segment,  // If its parts are byte ranges of it, this shows whether they are of one version.
    part,
    composition,  // Of a segment from its parts.
    playlist,
    external,  // A segment on another host, such as an advertisement.
  };
  struct Task {
    TaskKind kind{};
    HttpUrl url;
    HlsResource resource;
    std::uint64_t sequence = 0;
    std::optional<SegmentStart> segment_start;
    bool is_hint = false;  // No playlist has listed the part yet.
    cmaf::Document playlist;
    bool has_started = false;  // Only for an initialization segment.
  };
  // The next segment or part that has no task.
  struct Position {
    std::uint64_t sequence = 0;
    std::size_t part_index = 0;
  };
  struct Composition {
    Task task;
    std::vector<CarriedPart> parts;
    std::unique_ptr<Download> download;
  };

  void reload_playlist();
  void handle_playlist(const std::string& text);
  void update_position(const MediaPlaylist& playlist);
  void add_segment_tasks(const MediaPlaylist& playlist, const HlsSegment& segment);
  void add_initialization_task(const MediaPlaylist& playlist, const HlsSegment& segment);
  void add_hint_task(const MediaPlaylist& playlist);
  void add_media_task(TaskKind kind, const MediaPlaylist& playlist, const HlsResource& resource);
  // Returns true if `resource` is the hinted part. Otherwise, withdraws the hint.
  bool confirm_hint(const HlsResource& resource);
  [[nodiscard]] bool advance_task(Task& task);  // Returns true once it is done.
  void handle_media_bytes(std::uint64_t offset, ByteView bytes);
  void follow_initialization(const Task& task);
  [[nodiscard]] TimePoint get_expiry_time() const;
  [[nodiscard]] bool advance_composition(Composition& composition);

  SourceContext& context_;
  HttpUrl url_;
  std::string name_;
  Destination destination_;

  std::unique_ptr<Download> playlist_download_;
  TimePoint reload_time_;
  std::string text_;  // These three are of the newest version.
  std::optional<MediaPlaylist> playlist_;
  TimePoint version_time_;
  TimePoint confirmation_time_;  // When the source last sent that version.

  Position position_;
  std::optional<HlsResource> map_;
  std::optional<InitializationFollower> initialization_;
  std::string previous_initialization_name_;
  std::optional<HlsResource> hint_;                // At position_.
  std::optional<std::uint64_t> started_sequence_;  // Of the last task with a segment_start.
  std::deque<Task> tasks_;
  std::unique_ptr<Download> download_;  // Of tasks_.front().
  std::vector<CarriedPart> parts_;      // Of the current segment.
  std::string range_object_name_;       // Of the last byte range.
  std::list<Composition> compositions_;
};

}  // namespace fogrelay::cmaf_ingest
