// Runs the LinkEstimator on a session's state, and sends the probes that it requests.
#pragma once

#include "roles/player/edges/edge_client.h"
#include "roles/player/renditions/link_estimator.h"

namespace fogrelay::player {

class LinkProber {
 public:
  // The references must outlive *this.
  LinkProber(const Settings& settings, Timeline& timeline, EdgeClient& client, LinkEstimator& link)
      : settings_(settings), timeline_(timeline), client_(client), link_(link) {}

  // Requires an admission. `is_lowering`: a switch to a lower rendition is in progress.
  void run_tick(TimePoint now, bool is_lowering);

 private:
  // Fits the join's backlog to the line. `rate` is that of the current rendition.
  void limit_catch_up(TimePoint now, const CatalogStream& ladder, Bitrate rate);
  [[nodiscard]] Duration get_delivery_delay(TimePoint now) const;
  [[nodiscard]] SequenceNumber choose_train_sequence(TimePoint now) const;
  [[nodiscard]] std::size_t count_supplied_stripes() const;

  const Settings& settings_;
  Timeline& timeline_;
  EdgeClient& client_;
  LinkEstimator& link_;
};

}  // namespace fogrelay::player
