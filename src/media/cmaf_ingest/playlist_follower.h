// Follows one HLS media playlist. Each version enters the track after the media that it lists.
#pragma once

#include <list>

#include "media/cmaf_ingest/hls_parser.h"
#include "media/cmaf_ingest/media_download.h"
#include "media/cmaf_ingest/regression_check.h"
#include "media/cmaf_ingest/segment_composer.h"

namespace fogrelay::cmaf_ingest {

class PlaylistFollower {
 public:
  // `context` must outlive *this. Viewers request the playlist as `name`.
  PlaylistFollower(SourceContext& context, HttpUrl url, std::string name, Destination destination,
                   bool is_subtitles)
      : context_{context},
        url_{std::move(url)},
        name_{std::move(name)},
        destination_{std::move(destination)},
        is_subtitles_{is_subtitles} {}

  void advance_downloads();
  // Media sequence numbers may differ between playlists, but switch points must not. Adopts the
  // numbers of `reference` if both playlists end at the same date.
  void align_sequence(const PlaylistFollower& reference);
  // The source answers each reload with a status of 400 to 499, as for an expired session, or the
  // playlist has stopped advancing.
  [[nodiscard]] bool is_session_invalid() const;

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
    SegmentStart segment_start;  // Without the media time.
    bool is_in_break = false;    // Only for an external segment.
    cmaf::Document playlist;
  };
  // The next segment or part that has no task.
  struct Position {
    std::uint64_t sequence = 0;
    std::size_t part_index = 0;
  };
  struct CarriedObject {
    Position position;  // The part's index is SIZE_MAX for a segment.
    TimePoint time;
    std::string name;
    std::string alias;  // The name in the last playlist.
  };
  struct Composition {
    Task task;
    std::vector<std::shared_ptr<MediaDownload>> parts;
    std::unique_ptr<Download> download;
  };

  void reload_playlist();
  void handle_playlist(std::string_view text);
  void handle_older_playlist(const MediaPlaylist& playlist);
  void update_position(const MediaPlaylist& playlist);
  void set_position(const MediaPlaylist& playlist, StartPosition position);
  void add_segment_tasks(const MediaPlaylist& playlist, const HlsSegment& segment);
  void add_initialization_task(const MediaPlaylist& playlist, const HlsSegment& segment);
  void announce_hint(const MediaPlaylist& playlist);
  void add_media_task(TaskKind kind, const MediaPlaylist& playlist, const HlsResource& resource);
  [[nodiscard]] bool advance_task(Task& task);  // Returns true once it is done.
  void start_download(const Task& task);
  void start_segment(const Task& task);
  [[nodiscard]] SegmentStart get_segment_start(const Task& task) const;
  void publish_aliases(const MediaPlaylist& playlist);
  void follow_initialization(const Task& task);
  [[nodiscard]] TimePoint get_expiry_time() const;
  [[nodiscard]] bool advance_composition(Composition& composition);

  SourceContext& context_;
  HttpUrl url_;
  std::string name_;
  Destination destination_;
  bool is_subtitles_;

  std::unique_ptr<Download> playlist_download_;
  TimePoint reload_time_;
  std::size_t upload_hash_ = 0;
  std::string text_;  // These three are of the newest version.
  std::optional<MediaPlaylist> playlist_;
  TimePoint version_time_ = context_.now;
  TimePoint response_time_ = context_.now;  // Of the last response that was no refusal.
  bool is_unchanged_ = false;               // The last response repeated the newest version.
  bool is_withheld_ = false;                // The newest version may be the previous run's.
  RegressionCheck regression_check_{context_};

  std::uint64_t sequence_offset_ = 0;  // To the reference playlist, modulo 2^64.
  Position position_;
  std::optional<HlsResource> map_;
  RunEvidence evidence_;
  std::shared_ptr<InitializationFollower> initialization_;
  std::string previous_initialization_name_;
  std::string hinted_name_;
  std::uint64_t min_required_sequence_ = 0;        // Earlier segments precede the origin's start.
  std::optional<std::uint64_t> started_sequence_;  // Of the last published segment.
  std::deque<Task> tasks_;
  std::shared_ptr<MediaDownload> download_;                   // Of tasks_.front().
  std::list<std::shared_ptr<MediaDownload>> late_downloads_;  // No task waits for these.
  std::vector<std::shared_ptr<MediaDownload>> parts_;         // Of the segment parts_sequence_.
  std::uint64_t parts_sequence_ = 0;
  std::string range_object_name_;  // Of the last byte range.
  std::list<Composition> compositions_;
  std::deque<CarriedObject> carried_objects_;  // Those that viewers still have, oldest first.
};

}  // namespace fogrelay::cmaf_ingest
