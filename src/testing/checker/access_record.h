// What the harness records of controls and content keys. It is serialized with wire/codec.h.
#pragma once

#include "testing/checker/run_description.h"

namespace fogrelay::checker {

// A server received a command's request, or confirmed that it is in force and stored.
struct ControlReceipt {
  RunTime time{};
  NodeIndex server = 0;
  std::uint32_t command_index = 0;
  bool is_confirmed = false;
  std::uint32_t match_serial = 0;  // Of end-match and start-match.

  auto operator<=>(const ControlReceipt&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.time);
    visit(2, self.server);
    visit(3, self.command_index);
    visit(4, self.is_confirmed);
    visit(5, self.match_serial);
  }
};

// A server crashed, and has an empty or a stale disk.
struct DiskLoss {
  RunTime time{};
  NodeIndex server = 0;

  auto operator<=>(const DiskLoss&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.time);
    visit(2, self.server);
  }
};

// An origin encrypted a chunk.
struct KeyUse {
  TrackId track;
  std::uint32_t key_id = 0;
  SequenceNumber sequence;

  auto operator<=>(const KeyUse&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.track);
    visit(2, self.key_id);
    visit(3, self.sequence);
  }
};

// An edge sent a content key to a player.
struct KeyGrant {
  RunTime time{};
  NodeIndex edge = 0;
  NodeIndex player = 0;
  std::uint64_t player_id = 0;
  TrackId track;
  std::uint32_t key_id = 0;

  auto operator<=>(const KeyGrant&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.time);
    visit(2, self.edge);
    visit(3, self.player);
    visit(4, self.player_id);
    visit(5, self.track);
    visit(6, self.key_id);
  }
};

// An edge fed, or a scheduler assigned, a fog node that a command has revoked before.
struct FogNodeUse {
  RunTime time{};
  NodeIndex server = 0;
  NodeIndex fog = 0;

  auto operator<=>(const FogNodeUse&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.time);
    visit(2, self.server);
    visit(3, self.fog);
  }
};

// A leader committed a span record of the stream index.
struct CommittedSpan {
  TrackId track;
  SequenceNumber id;  // These three are fields of the IndexRecord.
  SequenceNumber first_sequence;
  std::uint32_t match_serial = 0;
  RunTime time{};

  auto operator<=>(const CommittedSpan&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.track);
    visit(2, self.id);
    visit(3, self.first_sequence);
    visit(4, self.match_serial);
    visit(5, self.time);
  }
};

// An edge or a player received a span record.
struct SpanReceipt {
  NodeIndex node = 0;
  RunTime time{};
  std::uint32_t match_serial = 0;

  auto operator<=>(const SpanReceipt&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.node);
    visit(2, self.time);
    visit(3, self.match_serial);
  }
};

// Only a run with commands has key, fog node and span entries.
struct AccessRecord {
  std::vector<ControlReceipt> receipts;
  std::vector<DiskLoss> disk_losses;
  std::vector<KeyUse> key_uses;
  std::vector<KeyGrant> key_grants;
  std::vector<FogNodeUse> fog_node_uses;
  std::vector<SpanReceipt> span_receipts;
  std::vector<CommittedSpan> spans;

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.receipts);
    visit(2, self.disk_losses);
    visit(3, self.key_uses);
    visit(4, self.key_grants);
    visit(5, self.fog_node_uses);
    visit(6, self.span_receipts);
    visit(7, self.spans);
  }
};

}  // namespace fogrelay::checker
