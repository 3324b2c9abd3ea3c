// Decides whether a response is of the packager's present run. A server keeps the files of the
// previous run until the packager replaces them. See journal/cmaf-source-evidence.md.
#pragma once

#include "media/cmaf_ingest/download.h"

namespace fogrelay::cmaf_ingest {

enum class Provenance : std::uint8_t {
  unknown,    // The response has not come far enough.
  outdated,   // The file is older than the run.
  suspect,    // It was complete before its time, or has the bytes of an earlier run.
  plausible,  // Nothing shows its run. It may be sent, but needs a later comparison to end.
  present,
};

enum class RunDifference : std::uint8_t { unknown, equal, different };

// What the objects of one representation or playlist have shown.
struct RunEvidence {
  std::optional<Duration> min_modification_time;  // Of a file of this run, by the server's clock.
  RunDifference difference = RunDifference::unknown;  // Between this run and the files before it.
  bool expects_old_files = false;   // The next name may have a file without a modification time.
  bool has_prepared_files = false;  // They were written ahead of time, so their times show no run.

  void add_modification_time(std::optional<Duration> time) {
    min_modification_time = std::max(min_modification_time, time);
  }
};

struct ObjectSchedule {
  bool is_listed = false;  // A manifest states that the packager has finished the object.
  Duration duration{};
  Duration end_time{};  // By the source's clock. Unused for a listed object.
};

class ProvenanceCheck {
 public:
  // The references must outlive *this.
  ProvenanceCheck(const SourceContext& context, RunEvidence& evidence, const Download& download,
                  const ObjectSchedule& schedule);

  // Call it while a response arrives, and once at its end. `is_finished`: the packager had
  // finished the object before the request.
  void examine_response(bool is_finished);
  [[nodiscard]] Provenance get_provenance() const { return provenance_; }
  // Of the last response that was outdated.
  [[nodiscard]] Duration get_outdated_time() const { return outdated_time_; }
  // The response has lasted so long that the server is probably waiting for the packager.
  [[nodiscard]] bool is_live_response() const { return response_duration_ >= min_live_duration; }

 private:
  static constexpr Duration min_live_duration = 100ms;

  [[nodiscard]] bool is_outdated(const Response& response) const;
  [[nodiscard]] bool shows_present_run(const Response& response) const;
  [[nodiscard]] Provenance classify_complete_response(bool is_finished);

  const SourceContext& context_;
  RunEvidence& evidence_;
  const Download& download_;
  ObjectSchedule schedule_;
  TimePoint start_time_;
  std::optional<Fingerprint> old_fingerprint_;  // Of the name in an earlier run.
  Provenance provenance_ = Provenance::unknown;
  Duration outdated_time_{};
  bool was_absent_ = false;
  std::optional<std::size_t> first_size_;  // Of the first complete response.
  Duration response_duration_{};           // 0 unless the response is chunked.
};

}  // namespace fogrelay::cmaf_ingest
