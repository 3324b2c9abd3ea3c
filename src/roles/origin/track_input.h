// The input of one track, on the leader and on standbys: measured, and then shaped.
#pragma once

#include "roles/origin/input_delay_line.h"
#include "roles/origin/input_history.h"
#include "roles/origin/input_listener.h"
#include "roles/origin/input_monitor.h"
#include "roles/origin/input_shaper.h"
#include "roles/origin/object_history.h"
#include "wire/catalog.h"

namespace fogrelay::origin {

class TrackInput {
 public:
  // `config` and `listener` must outlive *this.
  TrackInput(const OriginConfig& config, TrackConfig track, InputListener& listener, TimePoint now);
  TrackInput(const TrackInput&) = delete;
  TrackInput& operator=(const TrackInput&) = delete;

  void set_contract(const StreamContract& contract);
  void add_input(TimePoint now, InputData input);
  // Measures `input`, but does not pass it on.
  void discard_input(TimePoint now, const InputData& input);
  // The same for input that is of no use to viewers, which does not count as discarded.
  void omit_input(TimePoint now, const InputData& input);
  void handle_pause(TimePoint now, Duration pause_duration);
  // The input since the newest published chunk, which arrived at `time`, is kept for longer.
  void set_publication_time(TimePoint time);
  // True if this origin has enough input to continue `chain`, which is newest first.
  [[nodiscard]] bool can_continue_chain(TimePoint now, const std::vector<ChainLink>& chain);
  // See InputHistory. A CMAF track keeps its runs for replay_input.
  [[nodiscard]] UnpublishedInput continue_chain(TimePoint now, const std::vector<ChainLink>& chain,
                                                std::optional<TimePoint> origin_time);
  // Replaces the input that is not yet released.
  void replay_input(TimePoint now, UnpublishedInput input);
  void end_term();
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min(delay_line_.get_next_timeout(), shaper_.get_next_timeout());
  }
  // Call several times a second.
  void update_rates(TimePoint now) { monitor_.update_rates(now); }

  [[nodiscard]] const TrackConfig& get_track() const { return track_; }
  [[nodiscard]] const InputHistory& get_history() const { return history_; }
  // Empty unless the track is CMAF.
  [[nodiscard]] const std::optional<ObjectHistory>& get_objects() const { return objects_; }
  [[nodiscard]] InputShaper& get_shaper() { return shaper_; }
  [[nodiscard]] const InputShaper& get_shaper() const { return shaper_; }
  [[nodiscard]] bool has_input(TimePoint now) const { return monitor_.has_input(now); }
  [[nodiscard]] Duration get_input_duration(TimePoint now) const {
    return monitor_.get_input_duration(now);
  }
  [[nodiscard]] bool is_continuous(TimePoint now) const {
    return monitor_.is_input_continuous(now);
  }
  [[nodiscard]] std::uint32_t get_damage_mask() const { return monitor_.get_damage_mask(); }
  // The rates for the catalog and the chunk headers, before packing.
  [[nodiscard]] CatalogTrack get_catalog_entry() const;
  [[nodiscard]] InputMetrics get_input_metrics() const;

 private:
  void shape_input(TimePoint now, const InputData& input);
  void log_discard(std::string_view cause) const;

  const OriginConfig& config_;
  TrackConfig track_;
  InputListener& listener_;
  InputMonitor monitor_;
  // Replaces the next three for a CMAF track, whose ingest paces it.
  std::optional<ObjectHistory> objects_;
  InputDelayLine delay_line_;
  InputShaper shaper_;
  InputHistory history_{config_};
  bool has_lost_input_ = false;
  std::uint64_t discarded_size_ = 0;
};

}  // namespace fogrelay::origin
