// Follows the segments of one DASH representation in one period. Each segment has a download of
// its own, so a missing one holds no other.
#pragma once

#include "media/cmaf_ingest/media_download.h"
#include "media/cmaf_ingest/mpd_parser.h"

namespace fogrelay::cmaf_ingest {

struct PeriodTiming {
  Duration start_time{};  // Since the Unix epoch.
  std::optional<Duration> duration;
  // Set if the timeline lists segments before their time. Each is then due this much before it.
  std::optional<Duration> prepared_lead;
};

class RepresentationFollower {
 public:
  // `context` must outlive *this.
  RepresentationFollower(SourceContext& context, Destination destination, StartPosition position)
      : context_{context}, destination_{std::move(destination)}, start_position_{position} {}
  ~RepresentationFollower() { finish_period(); }
  RepresentationFollower(const RepresentationFollower&) = delete;
  RepresentationFollower& operator=(const RepresentationFollower&) = delete;

  // These two throw SourceError.
  void update_representation(const Representation& representation, const PeriodTiming& timing);
  void advance_downloads();
  [[nodiscard]] const Destination& get_destination() const { return destination_; }
  [[nodiscard]] Duration get_lag() const { return lag_; }
  // `lag` is that of the previous period. It applies until a segment of this one has appeared.
  void inherit_lag(Duration lag);

 private:
  struct Entry {
    DashSegment segment;
    std::unique_ptr<MediaDownload> download;
  };

  // The request for a segment at some distance from an outdated one.
  struct Probe {
    std::unique_ptr<Download> download;  // Null once it has been answered.
    Duration outdated_time{};            // The modification time of the outdated segment.
    Duration distance{};                 // From that one, in media time.
    bool is_ahead = false;
  };

  [[nodiscard]] Duration get_period_time() const { return context_.wall_time - timing_.start_time; }
  // These two are by the MPD, since the period's start.
  [[nodiscard]] Duration get_end_time(const DashSegment& segment) const;
  [[nodiscard]] Duration get_availability_time(const DashSegment& segment) const;
  [[nodiscard]] Duration get_chunk_duration(const DashSegment& segment) const;
  [[nodiscard]] HttpUrl get_url(const DashSegment& segment) const;
  [[nodiscard]] bool is_in_period(std::uint64_t time) const;
  [[nodiscard]] bool has_ended() const;  // No further segment is in the period.
  [[nodiscard]] bool is_period_over() const;
  [[nodiscard]] std::optional<DashSegment> find_latest_segment(Duration period_time) const;
  [[nodiscard]] bool is_finished(const DashSegment& segment) const;
  [[nodiscard]] bool is_request_due(const DashSegment& segment) const;
  [[nodiscard]] Duration get_poll_interval(const Entry& entry, bool is_first_absent) const;
  void choose_first_segment();
  void set_newest_segment(const DashSegment& segment);
  void update_next_segments();
  void start_downloads();
  void request_overdue_segment(const DashSegment& latest);
  void search_old_files();
  void detect_prepared_files();
  void start_probe();
  void start_download(const DashSegment& segment);
  void observe_downloads();
  void observe_stream_end();
  void start_segment(const DashSegment& segment);
  void finish_last_segment();
  void check_progress();
  void finish_period();

  SourceContext& context_;
  Destination destination_;
  std::optional<StartPosition> start_position_;  // Until the first MPD.
  Representation representation_;
  PeriodTiming timing_;
  HttpUrl base_url_;
  RunEvidence evidence_;
  std::shared_ptr<InitializationFollower> initialization_;
  std::optional<Probe> probe_;
  std::uint64_t first_time_ = 0;            // Of the first segment to carry.
  std::uint64_t min_required_time_ = 0;     // Earlier segments precede the origin's start.
  std::optional<DashSegment> newest_;       // The source has it.
  std::optional<DashSegment> next_;         // The successor of newest_, or the first segment.
  std::optional<TimePoint> next_due_time_;  // Set if the stream of newest_ has ended.
  std::optional<std::uint64_t> started_time_;
  std::map<std::uint64_t, Entry> entries_;  // By the segment's time.
  std::set<std::string> announced_names_;   // Of segments without an entry.
  Duration lag_{};                          // These two are the packager's, against its MPD.
  Duration lead_{};
  bool delivers_whole_files_ = false;
  TimePoint progress_time_ = context_.now;  // When newest_ appeared.
};

// The URL that the representation's templates are relative to. Throws SourceError.
[[nodiscard]] HttpUrl resolve_base_url(SourceContext& context,
                                       const Representation& representation);
// Removes the representations on other hosts, such as advertisements. Throws SourceError.
void remove_external_media(SourceContext& context, Mpd& mpd);

}  // namespace fogrelay::cmaf_ingest
