#include "testing/checker/timing_record.h"

#include <algorithm>

#include "testing/checker/record.h"

namespace fogrelay::checker {
namespace {

template <typename Element>
Element& get_or_add_element(std::vector<Element>& elements, std::size_t index) {
  if (index >= elements.size()) elements.resize(index + 1);
  return elements[index];
}

ChunkArrivals& get_or_add_arrivals(std::vector<ChunkArrivals>& arrivals, RelayPhase phase,
                                   TrackId track, SequenceNumber sequence) {
  const auto get_key = [](const ChunkArrivals& entry) {
    return std::tuple{entry.sequence, entry.track, entry.phase};
  };
  const std::tuple key{sequence, track, phase};
  const auto entry = std::ranges::lower_bound(arrivals, key, {}, get_key);
  if (entry != arrivals.end() && get_key(*entry) == key) return *entry;
  return *arrivals.insert(entry, {sequence, track, phase});
}

}  // namespace

void ChunkArrivals::add_time(std::uint64_t time_ms, std::uint32_t count) {
  if (counts.empty()) first_ms = time_ms;
  if (time_ms < first_ms) {
    counts.insert(counts.begin(), first_ms - time_ms, 0);
    first_ms = time_ms;
  }
  get_or_add_element(counts, time_ms - first_ms) += count;
}

void TimingRecord::add_arrival(RunTime time, RelayPhase phase, TrackId track,
                               SequenceNumber sequence) {
  if (time < 0us || !sequence.is_set()) return;
  get_or_add_arrivals(arrivals, phase, track, sequence).add_time(to_milliseconds(time), 1);
}

void TimingRecord::add_record(const TimingRecord& other) {
  for (const ChunkArrivals& source : other.arrivals) {
    ChunkArrivals& sum = get_or_add_arrivals(arrivals, source.phase, source.track, source.sequence);
    for (std::size_t index = 0; index < source.counts.size(); ++index)
      sum.add_time(source.first_ms + index, source.counts[index]);
  }
  for (std::size_t index = 0; index < other.phase_delays_ms.size(); ++index)
    get_or_add_element(phase_delays_ms, index).add_histogram(other.phase_delays_ms[index]);
  for (std::size_t index = 0; index < other.cause_delays.size(); ++index) {
    CauseDelays& sum = get_or_add_element(cause_delays, index);
    sum.own_ms.add_histogram(other.cause_delays[index].own_ms);
    sum.inherited_ms.add_histogram(other.cause_delays[index].inherited_ms);
  }
  for (std::size_t index = 0; index < other.site_traffic.size(); ++index) {
    SiteTraffic& sum = get_site_traffic(index);
    const SiteTraffic& source = other.site_traffic[index];
    sum.received_bytes += source.received_bytes;
    sum.borrowed_bytes += source.borrowed_bytes;
    sum.sent_bytes += source.sent_bytes;
    sum.lent_bytes += source.lent_bytes;
  }
}

Histogram& TimingRecord::get_phase_delays(PlayerPhase phase) {
  return get_or_add_element(phase_delays_ms, static_cast<std::size_t>(phase));
}

CauseDelays& TimingRecord::get_cause_delays(DelayCause cause) {
  return get_or_add_element(cause_delays, static_cast<std::size_t>(cause));
}

SiteTraffic& TimingRecord::get_site_traffic(std::size_t site_index) {
  return get_or_add_element(site_traffic, site_index);
}

}  // namespace fogrelay::checker
