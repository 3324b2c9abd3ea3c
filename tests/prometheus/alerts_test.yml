# `promtool test rules`. Each series is healthy for 2 minutes and then shows the fault.
rule_files:
  - ../../packaging/prometheus/alerts.yml
evaluation_interval: 5s
tests:
  - interval: 5s
    input_series:
      - { series: 'fogrelay_packager_stalled{instance="a"}', values: 0x10 1x37 }
      - { series: 'fogrelay_packager_stalled{instance="b"}', values: 0x24 stale }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayNoPackager, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayNoPackager
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Every packager is down or stalled, so the CDN has no stream.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_scheduler_duplicate_boxes{job="fogrelay"}', values: 0x24 1x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayDuplicateBoxes, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayDuplicateBoxes
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Several running boxes share a node id.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_controls_digest{role="edge",site="0"}', values: 7x10 8x13 9x23 }
      - { series: 'fogrelay_controls_digest{role="edge",site="1"}', values: 7x11 8x36 }
      - { series: 'fogrelay_controls_digest{role="origin"}', values: 3x48 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayControlsDiffer, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayControlsDiffer
        exp_alerts:
          - exp_labels: { severity: critical, role: edge }
            exp_annotations:
              summary: Servers of this role have different controls, such as revocations.
  - name: One of three streams stops, and another has ended
    interval: 5s
    input_series:
      - { series: 'fogrelay_origin_input_has_video{instance="a"}', values: 1x48 }
      - { series: 'fogrelay_origin_track_input_has_video{instance="a",stream="final",track="0"}', values: 1x10 0x37 }
      - { series: 'fogrelay_origin_track_input_has_video{instance="a",stream="final",track="1"}', values: 1x24 0x23 }
      - { series: 'fogrelay_origin_track_input_has_video{instance="a",stream="derby",track="2"}', values: 1x48 }
      - { series: 'fogrelay_origin_track_input_has_video{instance="a",stream="early",track="3"}', values: 0x48 }
      - { series: 'fogrelay_origin_track_match_ended{instance="a",stream="early",track="3"}', values: 1x48 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayStreamStopped, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayStreamStopped
        exp_alerts:
          - exp_labels: { severity: critical, instance: a, stream: final }
            exp_annotations:
              summary: This origin receives no video for the running match on final.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_controls_write_failed{job="fogrelay"}', values: 0x48 }
      - { series: 'fogrelay_deliveries_write_failed{job="fogrelay"}', values: 0x24 1x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayStateNotStored, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayStateNotStored
        exp_alerts:
          - exp_labels: { severity: warning, job: fogrelay }
            exp_annotations:
              summary: This server cannot write to its state directory, so a restart would lose records.
  - name: Only a lasting failure of the copy is reported
    interval: 1m
    input_series:
      - { series: 'fogrelay_scheduler_copy_failed{job="fogrelay"}', values: 1x12 }
    alert_rule_test:
      - { eval_time: 9m, alertname: FogrelayCreditNotCopied, exp_alerts: [] }
      - eval_time: 11m
        alertname: FogrelayCreditNotCopied
        exp_alerts:
          - exp_labels: { severity: warning, job: fogrelay }
            exp_annotations:
              summary: This scheduler cannot copy the previous site's credit, which is then on one disk only.
  - name: The edges lose the origin
    interval: 5s
    input_series:
      - { series: 'fogrelay_edge_viewers_stalled{stream="main"}', values: 1x24 4x23 }
      - { series: 'fogrelay_edge_players_admitted', values: 4x48 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayViewersStalled, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayViewersStalled
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Admitted viewers get no stream.
  - name: The edges die
    interval: 5s
    input_series:
      - { series: 'fogrelay_ready{role="edge",site="0"}', values: 1x10 0x37 }
      - { series: 'fogrelay_ready{role="edge",site="1"}', values: 1x24 stale }
      - { series: 'fogrelay_ready{role="origin"}', values: 1x48 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayNoReadyEdge, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayNoReadyEdge
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Every edge is down, drained or without the stream.
  - name: The last login key is withdrawn
    interval: 5s
    input_series:
      - { series: 'fogrelay_login_keys{site="0"}', values: 1x24 0x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayNoLoginKey, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayNoLoginKey
        exp_alerts:
          - exp_labels: { severity: critical, site: "0" }
            exp_annotations:
              summary: This server has no login key, and denies every viewer.
  - name: An edge does not know an origin
    interval: 5s
    input_series:
      - { series: 'fogrelay_ready{role="edge",site="0"}', values: 1x48 }
      - { series: 'fogrelay_ready{role="edge",site="1"}', values: 1x48 }
      - { series: 'fogrelay_origin_edges{instance="a"}', values: 2x24 1x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayFailoverAtRisk, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayFailoverAtRisk
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: Ready servers have no contact with this origin.
  - name: A clock steps
    interval: 5s
    input_series:
      - { series: 'fogrelay_clock_seconds{instance="a"}', values: 1+5x24 200+5x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayClockWrong, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayClockWrong
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: This server's clock differs from that of Prometheus by over 10 s.
  - name: The end of the last match is no fault
    interval: 5s
    input_series:
      - { series: 'fogrelay_scheduler_fleet_idle{job="fogrelay"}', values: 0x24 1x23 }
      - { series: 'fogrelay_scheduler_fog_nodes{job="fogrelay"}', values: 4000x24 0x23 }
      - { series: 'fogrelay_origin_input_bytes_total{job="fogrelay"}', values: 0+100x24 2400x23 }
      - { series: 'fogrelay_origin_active{job="fogrelay"}', values: 1x24 0x23 }
    alert_rule_test:
      - { eval_time: 2m50s, alertname: FogrelayFogNodesLost, exp_alerts: [] }
      - { eval_time: 2m50s, alertname: FogrelayInputStopped, exp_alerts: [] }
      - { eval_time: 2m50s, alertname: FogrelayNoActiveOrigin, exp_alerts: [] }
      - { eval_time: 2m50s, alertname: FogrelayNoReadyEdge, exp_alerts: [] }
  - interval: 5s
    input_series:
      - { series: 'fogrelay_edge_player_played_chunks_total{job="fogrelay"}', values: 0+100000x48 }
      - { series: 'fogrelay_edge_player_skipped_chunks_total{job="fogrelay"}', values: 0+50x24 2200+1000x23 }
      - { series: 'fogrelay_edge_players_admitted{job="fogrelay"}', values: 1000x48 }
      - { series: 'fogrelay_edge_players_skipping{job="fogrelay"}', values: 2x24 300x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayViewersSkipChunks, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayViewersSkipChunks
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Viewers skip more than 0.1% of chunks.
      - eval_time: 2m50s
        alertname: FogrelayEdgeViewersSkipChunks
        exp_alerts:
          - exp_labels: { severity: warning, job: fogrelay }
            exp_annotations:
              summary: More than 2% of this edge's viewers skip chunks.
  # Four of 40 viewers skip half of their chunks.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_edge_player_played_chunks_total{job="fogrelay"}', values: 0+3800x48 }
      - { series: 'fogrelay_edge_player_skipped_chunks_total{job="fogrelay"}', values: 0+200x48 }
      - { series: 'fogrelay_edge_players_admitted{job="fogrelay"}', values: 40x48 }
      - { series: 'fogrelay_edge_players_skipping{job="fogrelay"}', values: 4x48 }
    alert_rule_test:
      - { eval_time: 2m50s, alertname: FogrelayViewersSkipChunks, exp_alerts: [] }
  - interval: 5s
    input_series:
      - { series: 'fogrelay_login_keys_failing{job="fogrelay"}', values: 0x24 1x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayKeysUnreadable, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayKeysUnreadable
        exp_alerts:
          - exp_labels: { severity: warning, job: fogrelay }
            exp_annotations:
              summary: This server cannot read its key files or the login keys, and uses the previous ones.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_edge_players_starved{job="fogrelay"}', values: 0x24 7x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayViewersStarved, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayViewersStarved
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Admitted viewers lack stripes that no edge can supply.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_edge_player_delay_p99_seconds{job="fogrelay"}', values: 0.3x24 1.8x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayDelayHigh, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayDelayHigh
        exp_alerts:
          - exp_labels: { severity: warning, job: fogrelay }
            exp_annotations:
              summary: The p99 delay at this edge is near the playout deadline.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_edge_viewers_waiting{job="fogrelay"}', values: 0x24 90x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayViewersWaiting, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayViewersWaiting
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: New viewers wait for admission.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_edge_spare_bytes_per_second{job="fogrelay"}', values: 9000x24 1000x23 }
      - { series: 'fogrelay_edge_reserve_bytes_per_second{job="fogrelay"}', values: 5000x24 5000x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayReserveLow, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayReserveLow
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The edges could not absorb the configured fog loss now.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_scheduler_fog_nodes{job="fogrelay"}', values: 4000x24 3800x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayFogNodesLost, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayFogNodesLost
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: More than 3% of the fog nodes vanished within a minute.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_scheduler_banned_nodes{job="fogrelay"}', values: 0x24 2x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayFogNodesCorrupt, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayFogNodesCorrupt
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Fog nodes were banned for sending corrupt stripes.
  - interval: 5s
    input_series:
      - { series: 'up{job="fogrelay"}', values: 1x24 0x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayServerDown, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayServerDown
        exp_alerts:
          - exp_labels: { severity: warning, job: fogrelay }
            exp_annotations:
              summary: This server does not answer.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_ready{job="fogrelay"}', values: 1x24 0x23 }
      - { series: 'fogrelay_draining{job="fogrelay"}', values: 0x24 0x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayServerNotReady, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayServerNotReady
        exp_alerts:
          - exp_labels: { severity: warning, job: fogrelay }
            exp_annotations:
              summary: This server is running but not ready.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_edge_joins_frozen{job="fogrelay"}', values: 0x24 0x200 }
      - { series: 'fogrelay_draining{job="fogrelay"}', values: 0x24 1x200 }
    alert_rule_test:
      - { eval_time: 10m, alertname: FogrelayControlLeftOn, exp_alerts: [] }
      - eval_time: 18m
        alertname: FogrelayControlLeftOn
        exp_alerts:
          - exp_labels: { severity: warning, job: fogrelay }
            exp_annotations:
              summary: This server has been drained or closed to joins for 15 minutes.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_origin_active{job="fogrelay"}', values: 1x24 0x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayNoActiveOrigin, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayNoActiveOrigin
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No origin publishes the stream.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_origin_input_bytes_total{job="fogrelay"}', values: 0+2500000x24 60000000x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayInputStopped, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayInputStopped
        exp_alerts:
          - exp_labels: { severity: critical, job: fogrelay }
            exp_annotations:
              summary: This origin receives nothing from the encoder.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_origin_input_has_video{job="fogrelay"}', values: 1x24 0x23 }
      - { series: 'fogrelay_origin_input_bytes_per_second{job="fogrelay"}', values: 500000x48 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayInputWithoutVideo, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayInputWithoutVideo
        exp_alerts:
          - exp_labels: { severity: critical, job: fogrelay }
            exp_annotations:
              summary: The encoder sends to this origin, but no video.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_origin_input_rate_alarm{job="fogrelay"}', values: 0x24 1x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayInputAboveDeclaredRate, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayInputAboveDeclaredRate
        exp_alerts:
          - exp_labels: { severity: critical, job: fogrelay }
            exp_annotations:
              summary: The encoder exceeds the rate that viewers were admitted against.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_origin_storage_healthy{job="fogrelay"}', values: 1x24 0x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayOriginStorageFailing, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayOriginStorageFailing
        exp_alerts:
          - exp_labels: { severity: critical, job: fogrelay }
            exp_annotations:
              summary: Writes to the log of this origin fail or stall.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_origin_etcd_failing{job="fogrelay"}', values: 0x24 1x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayEtcdFailing, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayEtcdFailing
        exp_alerts:
          - exp_labels: { severity: warning, job: fogrelay }
            exp_annotations:
              summary: This origin cannot read etcd, so a takeover can fail.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_origin_etcd_failing{job="fogrelay"}', values: 0x48 }
      - { series: 'fogrelay_origin_etcd_members_failing{job="fogrelay"}', values: 0x24 1x23 }
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayEtcdMemberFailing, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayEtcdMemberFailing
        exp_alerts:
          - exp_labels: { severity: warning, job: fogrelay }
            exp_annotations:
              summary: A member of etcd fails, so the loss of another would prevent a failover.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_key_ring_digest{job="fogrelay", instance="a"}', values: 1x24 2x48 }
      - { series: 'fogrelay_key_ring_digest{job="fogrelay", instance="b"}', values: 1x73 }
    alert_rule_test:
      - { eval_time: 3m, alertname: FogrelayKeysDiffer, exp_alerts: [] }
      - eval_time: 5m
        alertname: FogrelayKeysDiffer
        exp_alerts:
          - exp_labels: { severity: critical, job: fogrelay }
            exp_annotations:
              summary: Some servers have other keys than the rest.
  - interval: 5s
    input_series:
      - series: 'fogrelay_origin_track_discarded_input_bytes_total{stream="main", rendition="low"}'
        values: 0x24 1x23
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayInputDiscarded, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayInputDiscarded
        exp_alerts:
          - exp_labels: { severity: warning, stream: main, rendition: low }
            exp_annotations:
              summary: The origin discarded input of main/low.
  - interval: 5s
    input_series:
      - series: 'fogrelay_origin_track_rendition_stopped{stream="main", rendition="low"}'
        values: 0x24 1x23
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayRenditionStopped, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayRenditionStopped
        exp_alerts:
          - exp_labels: { severity: warning, stream: main, rendition: low }
            exp_annotations:
              summary: The rendition main/low has no input.
  - interval: 5s
    input_series:
      - series: 'fogrelay_origin_track_rendition_misaligned{stream="main", rendition="low"}'
        values: 0x24 1x23
    alert_rule_test:
      - { eval_time: 2m, alertname: FogrelayRenditionMisaligned, exp_alerts: [] }
      - eval_time: 2m50s
        alertname: FogrelayRenditionMisaligned
        exp_alerts:
          - exp_labels: { severity: critical, stream: main, rendition: low }
            exp_annotations:
              summary: The keyframes of main/low are misaligned.
  # A drained server is not ready on purpose.
  - interval: 5s
    input_series:
      - { series: 'fogrelay_ready{job="fogrelay"}', values: 0x48 }
      - { series: 'fogrelay_draining{job="fogrelay"}', values: 1x48 }
    alert_rule_test:
      - { eval_time: 3m, alertname: FogrelayServerNotReady, exp_alerts: [] }
