#include "roles/player/fog/scheduler_set.h"

namespace fogrelay::player {
namespace {

constexpr std::size_t max_scheduler_count = 2 * max_site_link_count;

}  // namespace

bool SchedulerSet::set_own_sites(std::vector<Site> sites) {
  const bool has_new_first = own_count_ == 0 || front().site.id != sites.front().id;
  if (has_new_first) hello_count_ = 0;
  own_count_ = sites.size();
  std::vector<const SchedulerConnection*> others;
  for (const SchedulerConnection& scheduler : *this) {
    if (scheduler.use_time &&
        std::ranges::count(sites, scheduler.site.scheduler, &Site::scheduler) == 0) {
      others.push_back(&scheduler);
    }
  }
  std::ranges::stable_sort(others, std::greater{}, &SchedulerConnection::use_time);
  for (const SchedulerConnection* scheduler : others) {
    if (sites.size() < max_scheduler_count) sites.push_back(scheduler->site);
  }
  set_sites(sites);
  for (SchedulerConnection& scheduler : *this) {
    for (std::size_t id = 0; !scheduler.id; ++id) {
      if (std::ranges::count(*this, std::optional{id}, &SchedulerConnection::id) == 0) {
        scheduler.id = id;
      }
    }
  }
  return has_new_first;
}

}  // namespace fogrelay::player
