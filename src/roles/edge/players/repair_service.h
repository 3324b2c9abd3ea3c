// Answers players' requests for missing stripes and for stripe hashes.
#pragma once

#include "roles/edge/players/player_sessions.h"

namespace fogrelay::edge {

// It neither sends nor names a chunk after `last_sequence`.
void handle_repair_request(EdgeContext& context, PlayerSessions& sessions, TimePoint now,
                           PeerIndex peer, const RepairRequest& request,
                           SequenceNumber last_sequence = {UINT64_MAX});
void handle_audit_request(EdgeContext& context, PlayerSessions& sessions, TimePoint now,
                          PeerIndex peer, const AuditRequest& request);

}  // namespace fogrelay::edge
