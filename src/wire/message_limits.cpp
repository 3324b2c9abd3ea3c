#include "wire/message_limits.h"

#include <utility>

namespace fogrelay::inline wire {
namespace {

bool exceeds_size(const auto& message, std::size_t max_size) {
  return encode_control_message(message).size() > max_size;
}

// `elements` is a member of `message`.
void remove_last_elements(const auto& message, std::size_t max_size, auto& elements,
                          std::size_t min_count = 0) {
  while (elements.size() > min_count && exceeds_size(message, max_size)) elements.pop_back();
}

}  // namespace

void shorten_message(AssignmentRequest& request, std::size_t max_size) {
  remove_last_elements(request, max_size, request.excluded_node_ids);
}

void shorten_message(ReceiverReport& report, std::size_t max_size) {
  report.sources.resize(std::min(report.sources.size(), max_reported_source_count));
  remove_last_elements(report, max_size, report.sources);
}

void shorten_message(FeedUpdate& update, std::size_t max_size, std::size_t first_index) {
  if (!exceeds_size(update, max_size)) return;
  remove_last_elements(update, max_size, update.index_requests, 1);
  for (std::size_t offset = 0; offset < update.other_tracks.size(); ++offset) {
    TrackFeed& track = update.other_tracks[(first_index + offset) % update.other_tracks.size()];
    if (!track.resume_sequence.is_set() && track.missing_stripes.empty()) continue;
    if (!exceeds_size(update, max_size)) return;
    track = {track.track_id};
  }
  remove_last_elements(update, max_size, update.missing_stripes);
  remove_last_elements(update, max_size, update.substitute_requests);
  remove_last_elements(update, max_size, update.extensions);
  remove_last_elements(update, max_size, update.index_requests);
}

std::optional<RepairRequest> shorten_message(PlayerUpdate& update, std::size_t max_size) {
  if (!exceeds_size(update, max_size)) return std::nullopt;
  std::optional<RepairRequest> repair = std::exchange(update.repair, std::nullopt);
  // PlayerUpdate::max_rate is below all excluded renditions.
  if (exceeds_size(update, max_size)) update.exclusion.reset();
  return repair;
}

// A CatalogPage with the catalog's tail would leave a player that loses the status with a page too
// many for the whole tail of a later one.
std::optional<EdgeStatus> shorten_message(EdgeStatus& status, std::size_t max_size) {
  std::optional<EdgeStatus> announcement;
  if (!status.catalog.empty() && !status.overflow_url.empty() && exceeds_size(status, max_size)) {
    announcement = status;
    announcement->echoed_send_time = {};
    announcement->catalog.clear();
    announcement->keys.clear();
    announcement->index_updates.clear();
    status.overflow_url.clear();
  }
  remove_last_elements(status, max_size, status.keys);
  return announcement;
}

}  // namespace fogrelay::inline wire
