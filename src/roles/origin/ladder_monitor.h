// Watches the renditions of one stream: which of them have input, and whether their keyframes
// align.
#pragma once

#include <deque>

#include "roles/origin/track_input.h"

namespace fogrelay::origin {

class LadderMonitor {
 public:
  // `inputs` is not empty. The inputs and `config` must outlive *this.
  LadderMonitor(const OriginConfig& config, const std::vector<const TrackInput*>& inputs);

  // Records a keyframe. Returns true if the chunk before it should end there, so that players can
  // switch renditions.
  [[nodiscard]] bool add_keyframe(TimePoint now, TrackId track_id, std::uint32_t switch_point);
  // Call several times a second. `catalog` is the published one. `expects_takeover`: another origin
  // has inputs that this one lacks, and is about to replace it.
  void update_renditions(TimePoint now, const Catalog& catalog, bool expects_takeover);

  // True while the rendition is not listed and has no video, and another one has. Viewers leave it
  // only after its last chunk, so its audio and tables must not be published.
  [[nodiscard]] bool is_stopped(TimePoint now, TrackId track_id) const;
  [[nodiscard]] CatalogStream get_catalog_entry() const;
  [[nodiscard]] InputMetrics get_input_metrics(TrackId track_id) const;

 private:
  struct Keyframe {
    TimePoint arrival_time;
    std::uint32_t switch_point = 0;
  };
  struct Rendition {
    const TrackInput* input = nullptr;
    bool is_listed = true;
    std::optional<TimePoint> change_time;  // Since when is_listed has contradicted the input.
    TimePoint instability_end_time = infinite_past;
    std::deque<Keyframe> keyframes;
    bool has_full_history = false;
    bool is_misaligned = false;
  };
  [[nodiscard]] bool has_listed_input(TimePoint now) const;
  void update_listing(TimePoint now, Rendition& rendition, Duration change_delay);
  void update_alignment(Rendition& rendition, const Rendition& reference) const;

  const OriginConfig& config_;
  std::vector<Rendition> renditions_;  // Highest configured rate first.
};

}  // namespace fogrelay::origin
