// Turns the objects of one source into the records of its tracks. A player receives one track, so
// each has one video, and all audio, text and manifests.
#pragma once

#include <map>
#include <set>

#include "media/cmaf/document.h"
#include "media/cmaf_ingest/record_pacer.h"

namespace fogrelay::cmaf_ingest {

// The indices of the tracks that carry a video. Empty for an object that all tracks carry.
using Destination = std::set<std::size_t>;

class TrackMultiplexer {
 public:
  void add_track(Bitrate declared_rate, RecordPacer::InputHandler handle_input);
  void set_time(TimePoint now) { now_ = now; }  // Of the following calls.

  // Call it before a manifest names the object, and before the following calls for it. Those have
  // no effect once the object has ended.
  void announce_object(const std::string& name, const Destination& destination);
  // A segment starts at `offset` of an object that holds several.
  void start_range(const std::string& name, std::uint64_t offset);
  // Repeated bytes of the segment are omitted. Bytes that differ replace all that follow them.
  void add_bytes(const std::string& name, std::uint64_t offset, ByteView bytes);
  // `bytes` are those of `source`.
  void add_copy(const std::string& name, std::uint64_t offset, ByteView bytes,
                const CopySource& source);
  void end_object(const std::string& name, std::uint64_t size);
  void cancel_object(const std::string& name);
  // Viewers may request the object `name` as `alias` too.
  void publish_alias(const std::string& alias, const std::string& name,
                     const Destination& destination);

  void start_segment(const Destination& destination, const SegmentStart& start);
  // The same for a segment that stays on the CDN. Viewers keep their admission and can join.
  void skip_segment(const Destination& destination, const SegmentStart& start);
  // Sends nothing if the content is unchanged. It is repeated until remove_document. From
  // `expiry_time` on, viewers are told that the source may have a later version.
  void publish_document(cmaf::Document document, const Destination& destination,
                        TimePoint expiry_time = infinite_future);
  void set_expiry_time(const std::string& name, TimePoint expiry_time);
  void withdraw_document(const std::string& name);  // Until it is published again.
  // The published content, or nullptr.
  [[nodiscard]] const std::string* find_document(const std::string& name) const;
  void remove_document(const std::string& name) { documents_.erase(name); }
  // For a new leader, whose viewers may have other versions than its differences need.
  void repeat_documents();
  // Forgets all objects and documents, as viewers then do. Returns false, and does not tell them,
  // if they have received neither media nor its manifest since the last restart.
  bool restart_source();
  void release_records();
  // For these two, see RecordPacer.
  void release_late_records();
  void mark_damage();

  [[nodiscard]] bool has_run_content() const { return has_run_content_; }
  [[nodiscard]] bool has_carried_video() const { return has_carried_video_; }
  [[nodiscard]] TimePoint get_video_time() const { return video_time_; }
  [[nodiscard]] Duration get_delivery_interval() const { return delivery_interval_; }
  [[nodiscard]] std::uint64_t get_discarded_size() const;

 private:
  struct Repetition {
    TokenBucket budget;
    std::string last_name;
  };
  struct Track {
    RecordPacer pacer;
    Repetition compact_repetition;
    Repetition plain_repetition;            // For players of release 0.4.0.
    Duration media_time = Duration::min();  // Of the last segment.
    // Set while another track has started a segment and this one has not. Shared records wait, so
    // that they follow the switch point in both, and a switch neither loses nor repeats one.
    std::optional<TimePoint> deferral_start_time;
    std::vector<Bytes> deferred_records;
  };
  struct PublishedDocument {
    cmaf::Document document;
    Destination destination;
    Bytes snapshot;  // These two are encodings without a base. Empty until they are needed.
    Bytes compact_snapshot;
    TimePoint expiry_time = infinite_future;
    bool is_withdrawn = false;
  };
  struct OpenObject {
    Destination destination;
    std::uint64_t offset = 0;  // Of `bytes`.
    Bytes bytes;               // Of the current segment.
    std::uint32_t checksum = initial_checksum;
  };

  // Sends `record`, which puts `bytes` at its offset.
  void append_to_object(const std::string& name, ObjectRecord record, ByteView bytes);
  void send_object_record(const std::string& name, ObjectRecord record);
  void send_record(const Destination& destination, ObjectRecord record);
  void send_to_track(Track& track, ObjectRecord record);
  void end_deferral(Track& track);
  void repeat_state(std::size_t track_index, bool ignores_budget);
  void repeat_large_documents(std::size_t track_index, bool is_compact, bool ignores_budget);
  std::size_t send_snapshot(Track& track, PublishedDocument& entry, bool is_compact);  // Its size.

  std::vector<Track> tracks_;
  std::map<std::string, OpenObject> open_objects_;
  std::map<std::string, PublishedDocument> documents_;
  TimePoint now_;
  TimePoint video_time_ = infinite_past;
  bool has_carried_video_ = false;
  bool has_run_content_ = true;  // At first, viewers may have that of another origin.
  Duration delivery_interval_{};
};

}  // namespace fogrelay::cmaf_ingest
