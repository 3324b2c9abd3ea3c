// What one running player has asked of edges, and what it has heard from them.
#pragma once

#include "testing/checker/session_record.h"
#include "wire/messages.h"

namespace fogrelay::checker {

class EdgeContacts {
 public:
  void add_packet(const ControlPacket& packet);
  // Direct stripes that `update` adds are a request only for chunks after `heard_sequence`.
  void add_update(RunTime now, NodeIndex edge, const PlayerUpdate& update,
                  SequenceNumber heard_sequence);
  // Returns true if `status` refuses stripes that the player needs.
  bool add_status(RunTime now, NodeIndex edge, const EdgeStatus& status, Duration grace_period);
  void add_repair_request(RunTime now, NodeIndex edge, TrackId track, const StripeRequest& request);
  void add_repair_refusal(NodeIndex edge, TrackId track, SequenceNumber sequence, Period period);

  // Forgets what concerns only chunks up to `sequence`. No later chunk's t0 precedes `min_t0`.
  void release_chunk(TrackId track, SequenceNumber sequence, RunTime min_t0);
  // Also releases the chunk.
  [[nodiscard]] SkipRecord describe_skip(const RunDescription& description, NodeIndex player,
                                         RunTime now, TrackId track, SequenceNumber sequence);

  [[nodiscard]] bool is_connecting(NodeIndex edge) { return get_contact(edge).is_connecting; }
  [[nodiscard]] TrackId get_requested_track(NodeIndex edge) { return get_contact(edge).track; }
  [[nodiscard]] StripeMask get_requested_mask(NodeIndex edge) {
    return get_contact(edge).requested_mask;
  }
  // When the player sent the update that `status` answers; `never` for an announcement.
  [[nodiscard]] RunTime get_request_time(const EdgeStatus& status) const {
    return status.echoed_send_time == 0us ? never : status.echoed_send_time + clock_offset_;
  }
  // A time of over `grace_period` without an answered update that lasts, or has just ended.
  [[nodiscard]] std::optional<Period> find_absence(RunTime now, Duration grace_period) const;
  // When the player sent the update whose answer ended the last such absence.
  [[nodiscard]] RunTime get_return_time() const { return return_time_; }

  // Keeps the recent packets for the record. Others are forgotten as contact continues.
  void retain_packets() { retained_count_ = packets_.size(); }
  [[nodiscard]] std::vector<ControlPacket> get_retained_packets() const;

 private:
  struct Contact {
    NodeIndex edge = 0;
    StripeMask requested_mask = 0;
    TrackId track;                    // Of requested_mask.
    std::uint64_t message_count = 0;  // Of the packets to the edge that were no hellos.
    bool is_optional = false;         // Of the last PlayerUpdate.
    bool has_unsent_update = false;
    bool is_connecting = false;  // The last packet to the edge was a hello.
  };
  struct Request {
    TrackId track;
    SequenceNumber sequence;  // Not set for direct stripes.
    EdgeRequest request;
    SequenceNumber heard_sequence;    // For direct stripes.
    std::uint64_t message_count = 0;  // Of the contact, when the request was made.
  };
  struct Refusal {
    TrackId track;
    SequenceNumber sequence;  // Not set for direct stripes.
    EdgeRefusal refusal;
  };
  Contact& get_contact(NodeIndex edge);
  void add_request(RunTime now, NodeIndex edge, TrackId track, SequenceNumber sequence,
                   StripeMask mask);
  void add_round_trip(RunTime send_time, RunTime now, Duration grace_period);

  std::vector<Contact> contacts_;
  std::vector<Request> requests_;
  std::vector<Refusal> refusals_;
  std::vector<Refusal> deferrals_;  // Of the chunks after the edge's latest sequence number.
  std::vector<ControlPacket> packets_;
  std::size_t retained_count_ = 0;
  Duration clock_offset_{};        // The harness's clock minus the player's.
  RunTime contact_time_ = never;   // When the newest answered update was sent.
  std::optional<Period> absence_;  // The last that has ended.
  RunTime return_time_ = -never;
  RunTime skip_time_ = -never;
};

}  // namespace fogrelay::checker
