#include "roles/origin/track_log.h"

namespace fogrelay::origin {
namespace {

// A longer step between two chunks is lost input, or a jump of the encoder's clock.
constexpr Duration max_media_step = 5s;
// Only a chunk of a burst holds more, so a longer step across a silence is lost input too.
constexpr Duration max_live_step = 1s;

// Returns nullopt if the timestamps do not show how much of the stream `successor` holds.
std::optional<Duration> find_media_duration(const ChunkHeader& header,
                                            const ChunkHeader& successor) {
  if (!header.media_time || !successor.media_time || successor.is_discontinuity)
    return std::nullopt;
  const Duration step = *successor.media_time - *header.media_time;
  const bool is_gap = step > max_live_step && successor.origin_time - header.origin_time > step / 2;
  if (step <= 0us || step > max_media_step || is_gap) return std::nullopt;
  return step;
}

}  // namespace

void TrackLog::add_chunk(TimePoint now, LoggedChunk chunk) {
  abandoned_cache_.reset();
  chunk.arrival_time = now;
  const SequenceNumber sequence = chunk.header.sequence;
  restore_abandoned_chunks(chunk.header.predecessor);
  chunks_.emplace(sequence, std::move(chunk));
  unneeded_set_ += sequence.value;
  unwritten_sequences_.insert(sequence);
}

void TrackLog::set_open_spans(std::vector<IndexRecord> spans) {
  abandoned_cache_.reset();
  open_spans_ = std::move(spans);
  for (const IndexRecord& span : open_spans_) restore_abandoned_chunks(span.predecessor);
}

// A leader that did not know of an epoch's end can inherit its chunks, so they are needed again.
void TrackLog::restore_abandoned_chunks(SequenceNumber last) {
  if (!boost::icl::contains(abandoned_set_, last.value)) return;
  const SequenceNumber first = SequenceNumber::from_parts(last.get_epoch(), 0);
  const SequenceSet needed_set = abandoned_set_ & SequenceInterval{first.value, last.value + 1};
  abandoned_set_ -= needed_set;
  unneeded_set_ -= needed_set;
}

const LoggedChunk* TrackLog::take_unwritten_chunk() {
  if (unwritten_sequences_.empty()) return nullptr;
  return &chunks_.at(unwritten_sequences_.extract(std::prev(unwritten_sequences_.end())).value());
}

void TrackLog::set_write_result(SequenceNumber sequence, bool is_durable) {
  if (!chunks_.contains(sequence)) return;
  if (is_durable) {
    unwritten_sequences_.erase(sequence);
    durable_set_ += sequence.value;
  } else if (!this->is_durable(sequence)) {
    unwritten_sequences_.insert(sequence);
  }
}

// The wall clock may have been stepped, so only stream time within an epoch proves an age.
void TrackLog::estimate_arrival_times() {
  const LoggedChunk* successor = nullptr;
  for (auto entry = chunks_.rbegin(); entry != chunks_.rend(); ++entry) {
    LoggedChunk& chunk = entry->second;
    if (successor != nullptr) {
      chunk.arrival_time = successor->arrival_time;
      if (successor->header.sequence.get_epoch() == entry->first.get_epoch()) {
        chunk.arrival_time -= std::clamp(successor->header.origin_time - chunk.header.origin_time,
                                         0us, log_retention);
      }
    }
    successor = &chunk;
  }
}

// Measuring published stream time keeps the last 60 s of video through downtime, clock steps, and
// epochs that commit nothing.
void TrackLog::remove_expired_chunks(const Settings& settings) {
  for (const auto& [sequence, chunk, depth] : trace_chain(settings, published_sequence_)) {
    if (chunk == nullptr) continue;
    // After a hole, the chain may continue in an epoch that published nothing.
    if (sequence.get_index() == 0 && history_.get_last_sequences().contains(sequence.get_epoch())) {
      observe_epoch_start({sequence.get_epoch(), chunk->header.predecessor});
    }
    if (depth >= log_retention) return remove_chunks_before(sequence);
  }
}

// Nothing expires while nothing is published, so the log would grow with each failed epoch.
void TrackLog::remove_abandoned_chunks(const Settings& settings, TimePoint max_arrival_time) {
  std::set<SequenceNumber> sequences;
  for (auto entry = chunks_.upper_bound(published_sequence_); entry != chunks_.end(); ++entry) {
    if (entry->second.arrival_time <= max_arrival_time &&
        ended_epochs_.contains(entry->first.get_epoch())) {
      sequences.insert(entry->first);
    }
  }
  if (sequences.empty()) return;
  abandoned_cache_.reset();
  for (const ChainLink& link : trace_chain(settings, find_chain_end(settings))) {
    sequences.erase(link.sequence);
  }
  for (const SequenceNumber sequence : sequences) {
    chunks_.erase(sequence);
    unwritten_sequences_.erase(sequence);
    durable_set_ -= sequence.value;
    abandoned_set_ += sequence.value;
  }
}

void TrackLog::remove_chunks_before(SequenceNumber sequence) {
  abandoned_cache_.reset();
  retained_sequence_ = std::max(retained_sequence_, sequence);
  chunks_.erase(chunks_.begin(), chunks_.lower_bound(retained_sequence_));
  unwritten_sequences_.erase(unwritten_sequences_.begin(),
                             unwritten_sequences_.lower_bound(retained_sequence_));
  unneeded_set_ += SequenceInterval{0, retained_sequence_.value};
  durable_set_ -= SequenceInterval{0, retained_sequence_.value};
  abandoned_set_ -= SequenceInterval{0, retained_sequence_.value};
}

void TrackLog::add_to_history(SequenceNumber sequence) {
  if (history_.find_last_before(sequence.get_epoch() + 1) >= sequence) return;
  history_.add_sequence(sequence);
  abandoned_cache_.reset();
}

void TrackLog::observe_epoch_start(const EpochStart& start) {
  add_to_history(start.predecessor);
  history_.add_start(start);
}

bool TrackLog::observe_publication(SequenceNumber sequence) {
  add_to_history(sequence);
  if (sequence <= published_sequence_) return false;
  abandoned_cache_.reset();
  published_sequence_ = sequence;
  return true;
}

void TrackLog::observe_epoch_end(std::uint32_t epoch) {
  if (epoch < published_sequence_.get_epoch() || !ended_epochs_.insert(epoch).second) return;
  abandoned_cache_.reset();
  const SequenceNumber last = find_newest_before(SequenceNumber::from_parts(epoch + 1, 0));
  if (last > published_sequence_ && last.get_epoch() == epoch) unwritten_epoch_ends_.insert(epoch);
  ended_epochs_.erase(ended_epochs_.begin(),
                      ended_epochs_.lower_bound(published_sequence_.get_epoch()));
}

SequenceNumber TrackLog::find_newest_before(SequenceNumber sequence) const {
  const auto entry = chunks_.lower_bound(sequence);
  return entry == chunks_.begin() ? SequenceNumber{} : std::prev(entry)->first;
}

// A leader whose voter had lost its disk can name too early a predecessor.
SequenceNumber TrackLog::get_predecessor(const ChunkHeader& header) const {
  return std::max(header.predecessor, history_.find_last_before(header.sequence.get_epoch()));
}

const SequenceSet& TrackLog::find_abandoned_sequences() const {
  if (!abandoned_cache_) abandoned_cache_ = compute_abandoned_sequences();
  return *abandoned_cache_;
}

SequenceSet TrackLog::compute_abandoned_sequences() const {
  SequenceSet sequences;
  for (const std::uint32_t epoch : ended_epochs_) {
    sequences += SequenceInterval{SequenceNumber::from_parts(epoch, 0).value,
                                  SequenceNumber::from_parts(epoch + 1, 0).value};
  }
  sequences -= SequenceInterval{0, published_sequence_.value + 1};
  // A leader that did not know of an epoch's end can have inherited and published its chunks.
  for (auto entry = chunks_.upper_bound(published_sequence_); entry != chunks_.end();
       entry =
           chunks_.upper_bound(SequenceNumber::from_parts(entry->first.get_epoch(), UINT32_MAX))) {
    const SequenceNumber predecessor = entry->second.header.predecessor;
    if (predecessor.get_epoch() == entry->first.get_epoch()) continue;
    sequences -= SequenceInterval{SequenceNumber::from_parts(predecessor.get_epoch(), 0).value,
                                  predecessor.value + 1};
  }
  for (const IndexRecord& span : open_spans_) {
    const std::uint32_t epoch = span.predecessor.get_epoch();
    if (epoch == span.id.get_epoch()) continue;
    sequences -=
        SequenceInterval{SequenceNumber::from_parts(epoch, 0).value, span.predecessor.value + 1};
  }
  // Each published epoch passes over everything after its predecessor.
  for (SequenceNumber sequence = published_sequence_; sequence.is_set();) {
    const LoggedChunk* first = find_chunk(SequenceNumber::from_parts(sequence.get_epoch(), 0));
    if (first == nullptr || first->header.predecessor >= first->header.sequence) break;
    sequence = get_predecessor(first->header);
    sequences += SequenceInterval{sequence.value + 1, first->header.sequence.value};
  }
  return sequences;
}

std::vector<ChainLink> TrackLog::trace_chain(const Settings& settings, SequenceNumber last,
                                             Duration max_depth) const {
  std::vector<ChainLink> chain;
  Duration depth{};
  Duration elapsed{};  // Bounds `depth`, because a file can be sent faster than real time.
  const ChunkHeader* successor = nullptr;
  for (SequenceNumber sequence = last; !has_expired(sequence);) {
    const LoggedChunk* chunk = find_chunk(sequence);
    if (chunk != nullptr && successor != nullptr && successor->sequence == sequence.get_next()) {
      const Duration interval = std::max(0us, successor->origin_time - chunk->header.origin_time);
      elapsed += interval;
      depth += find_media_duration(chunk->header, *successor)
                   .value_or(std::min(interval, settings.max_chunk_duration));
    }
    chain.push_back({sequence, chunk, std::min(depth, elapsed)});
    if (chain.back().depth > max_depth) break;
    if (chunk == nullptr || chunk->header.predecessor >= sequence) {
      sequence = find_newest_before(sequence);
      continue;
    }
    successor = &chunk->header;
    sequence = get_predecessor(chunk->header);
  }
  return chain;
}

// A crash can lose one of the last writes and keep later ones, which were never published.
SequenceNumber TrackLog::find_hole(const Settings& settings, SequenceNumber last) const {
  const std::vector<ChainLink> chain = trace_chain(settings, last);
  const auto hole = std::ranges::find(chain, nullptr, &ChainLink::chunk);
  const bool is_intact =
      hole == chain.end() || is_certainly_published(settings, *hole) ||
      (!published_sequence_.is_set() && hole != chain.begin() && hole + 1 == chain.end());
  return is_intact ? SequenceNumber{} : hole->sequence;
}

// A record is committed only after its predecessor.
const IndexRecord* TrackLog::find_last_span(const Settings& settings) const {
  const auto span = std::ranges::find_if(open_spans_, [&](const IndexRecord& candidate) {
    return candidate.predecessor <= published_sequence_ ||
           (!has_epoch_ended(candidate.id.get_epoch()) &&
            !find_hole(settings, candidate.predecessor).is_set());
  });
  return span != open_spans_.end() ? &*span : nullptr;
}

// Every chunk after the newest published one follows it, so any of them is a safe result. The
// search only avoids those that cannot have been published.
SequenceNumber TrackLog::find_chain_end(const Settings& settings) const {
  const IndexRecord* span = find_last_span(settings);
  const LoggedChunk* published = find_chunk(published_sequence_);
  // A chunk is published only after the record of its span, which a log of 0.3.0 lacks.
  const auto is_indexed = [&](const ChunkHeader& header) {
    const std::pair key{header.sequence.get_epoch(), header.key_id};
    return span == nullptr || key == std::pair{span->id.get_epoch(), span->key_id} ||
           (published != nullptr && key.first >= span->id.get_epoch() &&
            key == std::pair{published_sequence_.get_epoch(), published->header.key_id});
  };
  const SequenceNumber min_end =
      span != nullptr ? std::max(span->predecessor, published_sequence_) : published_sequence_;
  SequenceNumber last = find_newest_before({UINT64_MAX});
  while (last > min_end) {
    const LoggedChunk* chunk = find_chunk(last);
    if (chunk == nullptr || chunk->header.predecessor >= last || !is_indexed(chunk->header)) {
      last = find_newest_before(last);
    } else if (ended_epochs_.contains(last.get_epoch())) {
      last = chunk->header.predecessor;
    } else if (const SequenceNumber hole = find_hole(settings, last); hole.is_set()) {
      last = hole;
    } else {
      return last;
    }
  }
  return min_end;
}

// A leader resigns before it has sealed a playout deadline of input after an unpublished chunk.
bool TrackLog::is_certainly_published(const Settings& settings, const ChainLink& link) const {
  return link.sequence <= published_sequence_ || link.depth > settings.playout_deadline;
}

std::vector<EpochStart> TrackLog::list_epoch_starts(std::size_t max_count) const {
  const auto& last_sequences = history_.get_last_sequences();
  const std::uint32_t epoch =
      last_sequences.size() <= max_count
          ? 0
          : std::next(last_sequences.rbegin(), static_cast<std::ptrdiff_t>(max_count))->first;
  return history_.list_starts_after(epoch, max_count);
}

bool TrackLog::has_removed(const SequenceSet& sequences) const {
  if (sequences.empty() || boost::icl::last(sequences) < retained_sequence_.value) return true;
  return !abandoned_set_.empty() &&
         (sequences - SequenceInterval{0, retained_sequence_.value} - abandoned_set_).empty();
}

bool TrackLog::is_durable(SequenceNumber sequence) const {
  return boost::icl::contains(durable_set_, sequence.value);
}

bool TrackLog::can_remove_chunks(SequenceNumber last, TimePoint max_arrival_time) const {
  if (has_expired(last)) return true;
  // The newest chunk gives a restarted origin its epoch and key id.
  if (durable_set_.empty() || last.value >= boost::icl::last(durable_set_)) return false;
  // A chunk that a catch-up delivered late is at least as old as each of its successors.
  return std::any_of(chunks_.lower_bound(last), chunks_.end(), [&](const auto& entry) {
    return entry.second.arrival_time <= max_arrival_time;
  });
}

bool TrackLog::has_input_before(SequenceNumber last, TimePoint max_input_time) const {
  if (durable_set_.empty() || last.value >= boost::icl::last(durable_set_)) return false;
  TimePoint input_time = chunks_.rbegin()->second.arrival_time;
  for (auto entry = chunks_.rbegin(); std::next(entry) != chunks_.rend() && entry->first > last;
       ++entry) {
    const LoggedChunk& chunk = std::next(entry)->second;
    input_time = std::min(
        chunk.arrival_time,
        input_time - find_media_duration(chunk.header, entry->second.header).value_or(0us));
  }
  return input_time <= max_input_time;
}

SequenceSet TrackLog::get_published_set() const {
  return (unneeded_set_ - abandoned_set_) &
         SequenceInterval{retained_sequence_.value, published_sequence_.value + 1};
}

}  // namespace fogrelay::origin
