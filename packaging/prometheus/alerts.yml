# Alert rules for a fogrelay cluster. docs/runbook.md says what to do about each.
groups:
  - name: fogrelay
    rules:
      - alert: FogrelayViewersSkipChunks
        expr: >-
          sum(rate(fogrelay_edge_player_skipped_chunks_total[30s]))
          > 0.001 * sum(rate(fogrelay_edge_player_played_chunks_total[30s]))
          and sum(max_over_time(fogrelay_edge_players_skipping[30s]))
          > 0.02 * sum(fogrelay_edge_players_admitted)
          + clamp_max(0.5 * sum(fogrelay_edge_players_admitted), 5)
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: Viewers skip more than 0.1% of chunks.
      - alert: FogrelayEdgeViewersSkipChunks
        expr: >-
          fogrelay_edge_players_skipping > 0.02 * fogrelay_edge_players_admitted + 5
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: More than 2% of this edge's viewers skip chunks.
      - alert: FogrelayKeysUnreadable
        expr: fogrelay_key_files_invalid == 1 or fogrelay_login_keys_failing == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: This server cannot read its key files or the login keys, and uses the previous ones.
      - alert: FogrelayKeysDiffer
        expr: min by (job) (fogrelay_key_ring_digest) != max by (job) (fogrelay_key_ring_digest)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Some servers have other keys than the rest.
      - alert: FogrelayViewersStarved
        expr: sum(fogrelay_edge_players_starved) > 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: Admitted viewers lack stripes that no edge can supply.
      - alert: FogrelayViewersStalled
        expr: >-
          sum(fogrelay_edge_viewers_stalled)
          > 0.02 * sum(fogrelay_edge_players_admitted)
          + clamp_max(0.5 * sum(fogrelay_edge_players_admitted), 5)
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: Admitted viewers get no stream.
      - alert: FogrelayNoReadyEdge
        expr: absent(fogrelay_ready{role="edge"} == 1) unless on () min(fogrelay_scheduler_fleet_idle) == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: Every edge is down, drained or without the stream.
      - alert: FogrelayNoLoginKey
        expr: fogrelay_login_keys == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: This server has no login key, and denies every viewer.
      - alert: FogrelayFailoverAtRisk
        expr: >-
          fogrelay_origin_peers < on () group_left count(fogrelay_ready{role="origin"} == 1) - 1
          or fogrelay_origin_edges < on () group_left count(fogrelay_ready{role=~"edge|packager"} == 1)
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: Ready servers have no contact with this origin.
      - alert: FogrelayClockWrong
        expr: abs(fogrelay_clock_seconds - timestamp(fogrelay_clock_seconds)) > 10
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: This server's clock differs from that of Prometheus by over 10 s.
      - alert: FogrelayDelayHigh
        expr: fogrelay_edge_player_delay_p99_seconds > 1.5
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: The p99 delay at this edge is near the playout deadline.
      - alert: FogrelayViewersWaiting
        expr: sum(fogrelay_edge_viewers_waiting) > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: New viewers wait for admission.
      - alert: FogrelayReserveLow
        expr: >-
          sum(fogrelay_edge_spare_bytes_per_second unless fogrelay_draining == 1)
          < sum(fogrelay_edge_reserve_bytes_per_second)
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The edges could not absorb the configured fog loss now.
      - alert: FogrelayFogNodesLost
        expr: >-
          sum(fogrelay_scheduler_fog_nodes)
          < 0.97 * sum(fogrelay_scheduler_fog_nodes offset 1m)
          unless min(fogrelay_scheduler_fleet_idle) == 1
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: More than 3% of the fog nodes vanished within a minute.
      - alert: FogrelayFogNodesCorrupt
        expr: sum(fogrelay_scheduler_banned_nodes) > 0
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: Fog nodes were banned for sending corrupt stripes.
      - alert: FogrelayDuplicateBoxes
        expr: sum(fogrelay_scheduler_duplicate_boxes) > 0
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: Several running boxes share a node id.
      - alert: FogrelayServerDown
        expr: up{job="fogrelay"} == 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: This server does not answer.
      - alert: FogrelayServerNotReady
        expr: fogrelay_ready == 0 unless fogrelay_draining == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: This server is running but not ready.
      - alert: FogrelayNoPackager
        expr: >-
          absent(fogrelay_packager_stalled == 0)
          and on () max(max_over_time(fogrelay_packager_stalled[1d])) >= 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: Every packager is down or stalled, so the CDN has no stream.
      - alert: FogrelayControlsDiffer
        expr: max by (role) (fogrelay_controls_digest) != min by (role) (fogrelay_controls_digest)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Servers of this role have different controls, such as revocations.
      - alert: FogrelayControlLeftOn
        expr: fogrelay_edge_joins_frozen == 1 or fogrelay_draining == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: This server has been drained or closed to joins for 15 minutes.
      - alert: FogrelayNoActiveOrigin
        expr: absent(fogrelay_origin_active == 1) unless min(fogrelay_scheduler_fleet_idle) == 1
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: No origin publishes the stream.
      - alert: FogrelayEtcdFailing
        expr: fogrelay_origin_etcd_failing == 1
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: This origin cannot read etcd, so a takeover can fail.
      - alert: FogrelayEtcdMemberFailing
        expr: fogrelay_origin_etcd_members_failing > 0 and fogrelay_origin_etcd_failing == 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: A member of etcd fails, so the loss of another would prevent a failover.
      - alert: FogrelayInputStopped
        expr: >-
          rate(fogrelay_origin_input_bytes_total[15s]) == 0
          unless on () min(fogrelay_scheduler_fleet_idle) == 1
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: This origin receives nothing from the encoder.
      - alert: FogrelayInputWithoutVideo
        expr: fogrelay_origin_input_has_video == 0 and fogrelay_origin_input_bytes_per_second > 0
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: The encoder sends to this origin, but no video.
      - alert: FogrelayStreamStopped
        expr: >-
          max without (track, rendition) (
            fogrelay_origin_track_input_has_video unless fogrelay_origin_track_match_ended == 1
          ) == 0
          and ignoring (stream) fogrelay_origin_input_has_video == 1
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: This origin receives no video for the running match on {{ $labels.stream }}.
      - alert: FogrelayInputAboveDeclaredRate
        expr: fogrelay_origin_input_rate_alarm == 1
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: The encoder exceeds the rate that viewers were admitted against.
      - alert: FogrelayInputDiscarded
        expr: increase(fogrelay_origin_track_discarded_input_bytes_total[1m]) > 0
        for: 5s
        labels: { severity: warning }
        annotations:
          summary: The origin discarded input of {{ $labels.stream }}/{{ $labels.rendition }}.
      - alert: FogrelayRenditionStopped
        expr: fogrelay_origin_track_rendition_stopped == 1
        for: 5s
        labels: { severity: warning }
        annotations:
          summary: The rendition {{ $labels.stream }}/{{ $labels.rendition }} has no input.
      - alert: FogrelayRenditionMisaligned
        expr: fogrelay_origin_track_rendition_misaligned == 1
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: The keyframes of {{ $labels.stream }}/{{ $labels.rendition }} are misaligned.
      - alert: FogrelayOriginStorageFailing
        expr: fogrelay_origin_storage_healthy == 0
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: Writes to the log of this origin fail or stall.
      - alert: FogrelayStateNotStored
        expr: >-
          fogrelay_controls_write_failed == 1 or fogrelay_audit_write_failed == 1
          or fogrelay_deliveries_write_failed == 1 or fogrelay_edge_sessions_write_failed == 1
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: This server cannot write to its state directory, so a restart would lose records.
      - alert: FogrelayCreditNotCopied
        expr: fogrelay_scheduler_copy_failed == 1 or fogrelay_edge_copy_failed == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: This scheduler cannot copy the previous site's credit, which is then on one disk only.
