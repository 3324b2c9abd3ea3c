#include "apps/rehearsal/viewer_recorder.h"

#include <utility>

#include "testing/checker/session_check.h"

namespace fogrelay::rehearsal {
namespace {

// For the chunks of a silence, whose sequence numbers the player does not know.
constexpr Duration assumed_chunk_interval = 100ms;
// The first chunk is a keyframe, which may follow the admission by this much.
constexpr Duration max_keyframe_wait = 4s;

}  // namespace

ViewerRecorder::ViewerRecorder(HostRecorder& host, std::uint32_t viewer_index, Duration time,
                               Duration playout_deadline)
    : host_(host), viewer_index_(viewer_index), time_(time), playout_deadline_(playout_deadline) {
  start_session();
}

void ViewerRecorder::set_corrupt_count(std::uint64_t count) {
  const std::uint64_t increase = count - (count >= corrupt_count_ ? corrupt_count_ : 0);
  corrupt_count_ = count;
  if (increase > 0)
    host_.update_record([&](HostRecord& record, auto&) { record.corrupt_count += increase; });
}

void ViewerRecorder::play_chunk(const PlayedChunk& chunk) {
  track_id_ = chunk.track_id;
  host_.add_payload(time_, viewer_index_, chunk);
  SequenceNumber& played_sequence = played_sequences_[track_id_];
  if (played_sequence.is_set() && chunk.sequence <= played_sequence)
    add_violation(checker::Promise::order, "sequence_not_increasing", chunk.sequence);
  played_sequence = std::max(played_sequence, chunk.sequence);
  check_continuity(chunk.sequence);

  const Duration origin_time = time_ - chunk.delay;
  const bool is_due = session_.admission_time && origin_time >= *session_.admission_time;
  const bool is_on_time = chunk.delay <= playout_deadline_;
  if (!session_.first_play_time) session_.first_play_time = time_;
  if (std::exchange(is_in_gap_, false))
    session_.longest_gap = std::max(session_.longest_gap, origin_time - played_origin_time_);
  played_origin_time_ = origin_time;
  session_.played_count += is_due ? 1 : 0;
  session_.on_time_count += is_due && is_on_time ? 1 : 0;
  host_.update_record([&](HostRecord& record, auto&) {
    ++record.totals.played_count;
    record.played_bytes += chunk.payload.size();
    get_second(record, time_).fog_bytes += chunk.fog_bytes;
    if (!is_due) return;
    checker::SecondRecord& second = get_second(record, origin_time);
    second.delays_ms.add_value(checker::to_milliseconds(std::max(chunk.delay, 0us)));
    second.on_time_count += is_on_time ? 1 : 0;
  });
}

void ViewerRecorder::report_skip(SequenceNumber sequence, SkipReason /*reason*/) {
  check_continuity(sequence);
  is_in_gap_ = true;
  add_skip();
}

void ViewerRecorder::report_late_skip(TrackId /*track_id*/, SequenceNumber /*sequence*/,
                                      SkipReason /*reason*/) {
  add_skip();
}

void ViewerRecorder::add_skip() {
  const Duration origin_time = time_ - playout_deadline_;
  const bool is_due = session_.admission_time && origin_time >= *session_.admission_time;
  session_.skipped_count += is_due ? 1 : 0;
  host_.update_record([&](HostRecord& record, auto&) {
    ++record.totals.skipped_count;
    ++(is_due ? get_second(record, origin_time).delays_ms.infinite_count
              : record.catch_up_skip_count);
  });
}

void ViewerRecorder::report_notice(PlayerNotice notice, std::string_view detail) {
  using enum PlayerNotice;
  if (notice == gap) {
    released_sequence_ = {};
    is_in_gap_ = true;
  }
  if (notice == ended) return restart_session(SessionEnd::exit);
  if (notice == access_denied || notice == unknown_stream) {
    host_.update_record([&](auto&, HostProgress& progress) { progress.denial = detail; });
    // A player goes on playing while edges refuse only its new channels.
    if (detail.starts_with("a server ended the session")) restart_session(SessionEnd::denied);
  } else if (notice == waiting || notice == admitted) {
    const bool is_playing = !is_in_gap_ && time_ - release_time_ < checker::max_timely_delay;
    restart_session(is_playing ? SessionEnd::yielded : SessionEnd::expired);
  } else {
    return;
  }
  if (!session_.answer_time) session_.answer_time = time_;
  if (notice != admitted) return;
  session_.admission_time = release_time_ = played_origin_time_ = time_;
  host_.update_record([](HostRecord& record, HostProgress& progress) {
    ++record.totals.admission_count;
    ++progress.admitted_count;
    --progress.waiting_count;
  });
}

void ViewerRecorder::report_rendition(const RenditionChange& change) {
  session_.renditions.push_back({time_, change.bitrate});
  track_id_ = change.track_id;
  released_sequence_ = {};
}

void ViewerRecorder::start_session() {
  session_ = {.viewer_index = viewer_index_, .join_time = time_};
  released_sequence_ = {};
  is_in_gap_ = false;
  host_.update_record([](auto&, HostProgress& progress) { ++progress.waiting_count; });
}

void ViewerRecorder::end_session(SessionEnd cause) {
  session_.end_time = time_;
  session_.end_cause = cause;
  host_.update_record([&](HostRecord& record, HostProgress& progress) {
    if (session_.admission_time) add_unreleased_chunks(record);
    --(session_.admission_time ? progress.admitted_count : progress.waiting_count);
    record.sessions.push_back(std::move(session_));
  });
}

void ViewerRecorder::restart_session(SessionEnd cause) {
  if (!session_.admission_time) return;
  end_session(cause);
  start_session();
}

void ViewerRecorder::add_unreleased_chunks(HostRecord& record) {
  const Duration first_time = release_time_ + (session_.first_play_time ? 0s : max_keyframe_wait);
  for (Duration origin_time = first_time; origin_time < time_ - checker::max_timely_delay;
       origin_time += assumed_chunk_interval) {
    ++session_.skipped_count;
    ++get_second(record, origin_time).delays_ms.infinite_count;
    is_in_gap_ = true;
  }
  if (is_in_gap_) {
    session_.longest_gap =
        std::max(session_.longest_gap, time_ - playout_deadline_ - played_origin_time_);
  }
}

void ViewerRecorder::check_continuity(SequenceNumber sequence) {
  if (released_sequence_.is_set() && sequence.get_epoch() == released_sequence_.get_epoch() &&
      sequence.value > released_sequence_.value + 1) {
    add_violation(checker::Promise::skip, "unlogged_skip", sequence);
    ++session_.skipped_count;
    is_in_gap_ = true;
  }
  released_sequence_ = sequence;
  release_time_ = time_;
}

void ViewerRecorder::add_violation(checker::Promise promise, std::string_view rule,
                                   SequenceNumber sequence) {
  host_.update_record([&](HostRecord& record, auto&) {
    record.violations.add_violation(
        promise, rule,
        {.time = time_, .node = viewer_index_, .sequence = sequence, .track = track_id_});
  });
}

}  // namespace fogrelay::rehearsal
