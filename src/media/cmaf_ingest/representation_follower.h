// Follows the segments of one DASH representation in one period.
#pragma once

#include "media/cmaf_ingest/initialization_follower.h"
#include "media/cmaf_ingest/mpd_parser.h"

namespace fogrelay::cmaf_ingest {

struct PeriodTiming {
  Duration start_time{};  // Since the Unix epoch.
  std::optional<Duration> duration;
};

class RepresentationFollower {
 public:
  // `context` must outlive *this. Without `starts_at_live_edge`, it starts with the first segment.
  RepresentationFollower(SourceContext& context, Destination destination, bool starts_at_live_edge)
      : context_{context},
        destination_{std::move(destination)},
        starts_at_live_edge_{starts_at_live_edge} {}
  ~RepresentationFollower() { finish_period(); }
  RepresentationFollower(const RepresentationFollower&) = delete;
  RepresentationFollower& operator=(const RepresentationFollower&) = delete;

  // These two throw SourceError.
  void update_representation(const Representation& representation, const PeriodTiming& timing);
  void advance_downloads();
  [[nodiscard]] const Destination& get_destination() const { return destination_; }

 private:
  [[nodiscard]] Duration get_period_time() const { return context_.wall_time - timing_.start_time; }
  [[nodiscard]] HttpUrl get_url(const DashSegment& segment) const;
  [[nodiscard]] bool is_in_period(std::uint64_t time) const;
  // The segment at next_time_, or the expected one if the timeline does not have it yet.
  [[nodiscard]] std::optional<DashSegment> predict_segment() const;
  [[nodiscard]] bool is_request_due(const DashSegment& segment) const;
  void announce_segments();
  void start_download(const DashSegment& segment);
  void probe_live_edge();
  void finish_period();

  SourceContext& context_;
  Destination destination_;
  bool starts_at_live_edge_;
  Representation representation_;
  PeriodTiming timing_;
  HttpUrl base_url_;
  std::optional<InitializationFollower> initialization_;
  std::uint64_t next_time_ = 0;    // The start of the first incomplete segment.
  bool follows_download_ = false;  // The segment before next_time_ was received.
  DashSegment segment_;            // These two are of download_.
  std::string segment_name_;
  std::unique_ptr<Download> download_;
  std::set<std::string> announced_names_;
  std::uint64_t probed_time_ = 0;
  std::unique_ptr<Download> probe_;
};

// The URL that the representation's templates are relative to. Throws SourceError.
[[nodiscard]] HttpUrl resolve_base_url(SourceContext& context,
                                       const Representation& representation);
// Removes the representations on other hosts, such as advertisements. Throws SourceError.
void remove_external_media(SourceContext& context, Mpd& mpd);

}  // namespace fogrelay::cmaf_ingest
