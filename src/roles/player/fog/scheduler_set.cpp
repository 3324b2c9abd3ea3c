#include "roles/player/fog/scheduler_set.h"

namespace fogrelay::player {
namespace {

constexpr std::size_t max_scheduler_count = max_site_link_count + 8;

}  // namespace

bool SchedulerSet::set_own_sites(std::vector<Site> sites) {
  const bool has_new_first = own_count_ == 0 || front().site.id != sites.front().id;
  if (has_new_first) hello_count_ = 0;
  own_count_ = sites.size();
  connect_sites(std::move(sites), false);
  return has_new_first;
}

std::size_t SchedulerSet::add_lender(const Site& site) {
  if (const SchedulerConnection* known = find_server(site.scheduler)) return get_index(*known);
  std::vector<Site> sites;
  for (std::size_t index = 0; index < own_count_; ++index) sites.push_back((*this)[index].site);
  sites.push_back(site);
  connect_sites(std::move(sites), true);
  return own_count_;
}

void SchedulerSet::connect_sites(std::vector<Site> sites, bool keeps_unused) {
  std::vector<const SchedulerConnection*> others;
  for (const SchedulerConnection& scheduler : *this) {
    if ((keeps_unused || scheduler.use_time) &&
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
}

}  // namespace fogrelay::player
