# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry
describes the code as it was then, and *Replaced* marks a design that has changed since.
The [manual](../README.md#documentation) describes the present product, and [results.md](../docs/results.md) has its figures.

## Chunks, stripes and the protocol

- [baseline](baseline.md): The first commit that carried the final, against which later gains are measured.
- [stripe-layout](stripe-layout.md): What parity, stripes per node, redundancy and chunk length each gain.
- [wire-format](wire-format.md): Why a stripe packet has a nine-byte header, and how the erasure code works.
- [chunk-packing](chunk-packing.md): Lossless packing of MPEG-TS by its structure, instead of zstd.
- [cdn-fallback](cdn-fallback.md): The CDN as the way back, without any edge.
- [cmaf-loaders](cmaf-loaders.md): Loaders for hls.js, Shaka Player and dash.js, and their stalls.
- [cmaf-long-sources](cmaf-long-sources.md): Playlists of hours, URIs that are signed anew, and the pacing of whole segments.
- [cmaf-object-identity](cmaf-object-identity.md): Versions of objects across restarts of a packager, and media that stays on the CDN.
- [cmaf-push-ingest](cmaf-push-ingest.md): Uploads from a packager, followed by the code that pulls.
- [cmaf-source-evidence](cmaf-source-evidence.md): When a pulled object is complete, and which run of the packager it belongs to.
- [cmaf-track-format](cmaf-track-format.md): Carrying a packager's HLS and DASH objects byte for byte.
- [tracks](tracks.md): Separate keys and sequence numbers for each rendition and stream.
- [connections](connections.md): The separation of connections, server sets and subscriptions.
- [transport-selection](transport-selection.md): How a player chooses between UDP and TCP.
- [address-families](address-families.md): Host names, IPv6 and NAT64.
- [protocol-version-3](protocol-version-3.md): Refusing nodes of version 2 with a cause that both sides report.
- [rolling-upgrade](rolling-upgrade.md): Recorded messages and a rehearsal that keep released nodes compatible.
- [no-code-for-earlier-servers](no-code-for-earlier-servers.md): Deleting the code for mixed releases and rollbacks, and what it did to a current cluster.
- [message-limits](message-limits.md): How every message stays within a datagram.
- [dash-periods](dash-periods.md): DASH periods that are announced early, late or with a sliding start.

## Admission and capacity

- [local-admission](local-admission.md): Edges exchange rates instead of flags, so one slow edge stops no other.
- [explicit-sessions](explicit-sessions.md): The states of an edge's session, queue tickets, and a restart's predecessor.
- [nat-fairness](nat-fairness.md): Equal shares of a full cluster for the NAT types, and their cost.
- [ledger](ledger.md): One ledger for all of an edge's reservations, entitlements and debts.
- [reserved-entitlements](reserved-entitlements.md): Why a limited viewer reserves its whole entitlement.
- [admission](admission.md): Which server admits a player, and how large the reserve must be. *Replaced in part* by [ledger](ledger.md) and [grace-period](grace-period.md).
- [admission-policy](admission-policy.md): One policy for joins, grants, repairs and refusals. *Replaced in part* by [ledger](ledger.md).
- [thresholds](thresholds.md): The constants of joining, admission and repair at an early commit. *Replaced* by [ledger](ledger.md) and [deadline-guard](deadline-guard.md).
- [beyond-the-reserve](beyond-the-reserve.md): Who keeps playing when a power cut exceeds the reserve. *Replaced in part* by [grace-period](grace-period.md).
- [grace-period](grace-period.md): One rule for what a disconnected player keeps. The removed design is in [provisional-grants.patch](provisional-grants.patch).
- [delivered-capacity](delivered-capacity.md): One capacity estimator for slow links and for a lack of CPU time.
- [capacity-and-withdrawals](capacity-and-withdrawals.md): Measuring an edge's capacity, and withdrawing only the grants that do not fit. *Replaced in part* by [delivered-capacity](delivered-capacity.md).
- [delay-spikes](delay-spikes.md): Telling a longer network path from a queue.
- [backlog-budget](backlog-budget.md): One time budget for bitrate peaks, stalls and short outages.
- [stream-contract](stream-contract.md): Planning capacity from the encoder's declared rate and buffer.
- [other-audiences](other-audiences.md): Admission on 13 supplies and audiences that differ from the final.
- [real-final-losses](real-final-losses.md): Where the realistic final loses 8% of its physical bound.
- [planner](planner.md): How `fogrelay plan` predicts a scenario's audience.
- [limits-of-a-full-system](limits-of-a-full-system.md): Four listed bugs that are limits of a full system.

## Repair and recovery

- [request-budget](request-budget.md): One budget for a player's requests, why the kickoff collapsed, and a window for policed lines.
- [deadline-guard](deadline-guard.md): One component, now `RequestHedger`, that makes the last request for each chunk. The removed rules are in [removed-repair-heuristics.patch](removed-repair-heuristics.patch).
- [late-requests](late-requests.md): Why requests still missed their deadline, requests by number, and what still fails. A rejected deletion is in [six-player-heuristics.patch](six-player-heuristics.patch).
- [requests-before-the-deadline](requests-before-the-deadline.md): The earlier rules for asking an edge before each deadline. *Replaced* by [deadline-guard](deadline-guard.md).
- [repair-policy](repair-policy.md): Repair as small policies, and the gain of each. *Replaced in part* by [deadline-guard](deadline-guard.md).
- [repair-timing](repair-timing.md): Telling a lost stripe from a slow one.
- [scattered-loss](scattered-loss.md): Short faults that lose a part of the packets.
- [first-picture](first-picture.md): Starting a join at the newest keyframe, and why slow lines set the p99.
- [accounting-for-gaps](accounting-for-gaps.md): Logging every skip, even across origin restarts. *Replaced in part* by [deadline-guard](deadline-guard.md).
- [pause-detection](pause-detection.md): Why the driver, and not each role, detects that a process was paused.
- [failover-and-outages](failover-and-outages.md): The failover bugs that the first random fault schedules found.
- [rare-failures](rare-failures.md): The causes of the last percent of failed random schedules.
- [states-without-an-exit](states-without-an-exit.md): A search for states that no message could end.
- [regional-cut](regional-cut.md): A power cut that takes whole sites, and why large clusters hold keyframes for longer.
- [stalls-of-a-second](stalls-of-a-second.md): A stall of one second at all edges or all fog nodes.

## Renditions

- [entitlements](entitlements.md): Admitting viewers to lower renditions, and raising them to fill the supply.
- [short-outages](short-outages.md): Changes against short outages and false capacity estimates, which did not help on new schedules.
- [schedule-failures](schedule-failures.md): Unmeasured narrow lines, needless step downs, and the admission to a next match.
- [switch-in-place](switch-in-place.md): A rendition switch keeps its fog nodes, so that revocations are cheap and a cut costs no picture.
- [request-surge](request-surge.md): Unrequested offers and paced requests, so that players step down within the edges' CPU time.
- [step-down-on-refusal](step-down-on-refusal.md): Stepping down only on the edge's refusal, and a keyframe hold of 0.5 s.
- [substitute-stripes](substitute-stripes.md): Surviving fog nodes complete a released keyframe interval, in place of the long hold.
- [fast-restoration](fast-restoration.md): Restoring many viewers at one keyframe, on the fog nodes that they have kept.
- [raises-at-scale](raises-at-scale.md): Rules that allowed raises on two sites, and stopped them on thirty.
- [step-down](step-down.md): Holding keyframes, so that players switch down without a skip when a third of the fog nodes fail, and lending the reserve to raises.
- [rendition-mix](rendition-mix.md): The first way of choosing a rendition for each join. *Replaced in part* by [entitlements](entitlements.md).
- [rendition-switch](rendition-switch.md): Switching at a shared keyframe without receiving both renditions.
- [link-estimator](link-estimator.md): One estimator for a viewer's downlink, which measures it at the join.
- [restoration](restoration.md): Why viewers stayed below their entitlement, and pacing for slow lines. [restoration.patch](restoration.patch) is its losing variant.
- [downlink-adaptation](downlink-adaptation.md): The five earlier detectors of a slow downlink. *Replaced in part* by [link-estimator](link-estimator.md).
- [fog-renditions](fog-renditions.md): How one fog node serves several renditions.
- [rendition-splicing](rendition-splicing.md): One continuous transport stream across a switch.
- [narrow-line-joins](narrow-line-joins.md): Joins on narrow lines that are distant or shared.

## Fog nodes and schedulers

- [pools](pools.md): Local or hashed pools, lending, and the order of assignment. An unused optimization is in [load-buckets.patch](load-buckets.patch).
- [lending-nodes](lending-nodes.md): Schedulers borrow fog nodes, so that a player needs one scheduler.
- [scheduler-overload](scheduler-overload.md): Retry times, one search after a failure, and what saturated the schedulers in a kickoff.
- [slot-holders](slot-holders.md): A restarted player takes over its predecessor's slots, and a stream's slots are bounded.
- [large-sites](large-sites.md): Several edges and schedulers in one site, weighted rendezvous hashing, and 400,000 sessions.
- [home-location](home-location.md): How a node finds its site, ISP and failure domain.
- [home-networking](home-networking.md): NAT traversal and uplink estimation on real kernels. *Replaced in part* by [delivered-capacity](delivered-capacity.md).
- [punch-order](punch-order.md): hole punching through routers that track unsolicited packets.
- [irregular-networks](irregular-networks.md): stale NAT types and mappings, floating addresses, bad DNS answers and shared addresses.
- [port-mapping](port-mapping.md): UPnP and NAT-PMP gateways that grant something other than the request.
- [unreachable-fog-nodes](unreachable-fog-nodes.md): NATs that defeat the scheduler's prediction of reachability.
- [fog-heuristics](fog-heuristics.md): What each rule of a fog node gains. The removed rules are in [fog-heuristics.patch](fog-heuristics.patch).
- [enrolment](enrolment.md): Enrolling a fog node with one URL and one code.
- [idle-fleet](idle-fleet.md): Reducing the fleet's traffic between matches.
- [receipts](receipts.md): Cumulative receipts that fog nodes hold, and one quota for each account.
- [receipts-outlive-faults](receipts-outlive-faults.md): A node's receipts across a new enrolment, a rotation, an outage and a restart.
- [delivery-files](delivery-files.md): An export that counts each file once, and copies that lose no receipt.
- [delivery-copies](delivery-copies.md): A copy of each scheduler's credit at the next site.
- [delivery-accounts](delivery-accounts.md): Crediting fog nodes with the bytes that players report.

## The origin and its input

- [etcd-attempts](etcd-attempts.md): Asking all members of etcd at once, without abandoning a slow one.
- [origin-election](origin-election.md): Electing the active origin by compare-and-swap instead of an etcd lease.
- [origin-replication](origin-replication.md): Replicating the log without writing a consensus protocol.
- [origin-with-many-tracks](origin-with-many-tracks.md): Recovering from a partition with 160 tracks, by steps that do not grow with the tracks or the history.
- [origin-tracks](origin-tracks.md): Logs, failover and inputs for several tracks.
- [disk-stalls](disk-stalls.md): How long an origin waits for its disk.
- [origin-backlog](origin-backlog.md): The first pacing of input that had been held back. *Replaced* by [stream-contract](stream-contract.md).
- [origin-media-time](origin-media-time.md): Stalls, late input and failover by the encoder's timestamps.
- [cmaf-failover](cmaf-failover.md): A new leader continues a CMAF source by object offsets, and stores late records.
- [origin-full-disk](origin-full-disk.md): Recovering when the log fills its disk.
- [encoder-choice](encoder-choice.md): One encoder for all origins, across restarts.
- [encoder-reconnection](encoder-reconnection.md): Choosing among several senders when an encoder fails silently.
- [program-selection](program-selection.md): Selecting one program of a multiplex.
- [random-access-points](random-access-points.md): Finding keyframes and discontinuities in broadcast streams.
- [rtmp-hevc](rtmp-hevc.md): Parsing FLV to accept HEVC over RTMP.
- [rtmp-server](rtmp-server.md): Serving RTMP without libavformat.
- [home-gateway](home-gateway.md): How a box checks the tokens of screens that can only open a URL.
- [portable-library](portable-library.md): A loopback URL, and a library for other systems.
- [media-libraries](media-libraries.md): Loading FFmpeg and libsrt at run time.
- [election-without-etcd](election-without-etcd.md): Elections by votes while etcd is down.
- [origin-segment-series](origin-segment-series.md): Separate log segments for late input and stopped tracks.
- [polls-with-many-tracks](polls-with-many-tracks.md): An edge's polls of the origins with many tracks.

## Playback and the CDN

- [frame-ends](frame-ends.md): Later chunks confirm that the last frame before a loss is whole.
- [audio-start](audio-start.md): Starting the audio of MPEG-TS output at a frame, without delaying aligned audio.
- [frame-timeline](frame-timeline.md): Turning transport packets into one continuous timeline of frames.
- [page-fragments](page-fragments.md): Playing one MP4 fragment per frame in the page.
- [browser-playback](browser-playback.md): The first page, with mpegts.js and HLS. *Replaced in part* by [page-fragments](page-fragments.md).
- [page-recovery](page-recovery.md): How the page detects an interruption and recovers.
- [page-formats](page-formats.md): Real encoders' audio and video in the browser player.
- [open-gop](open-gop.md): Starting Chromium in an open H.264 GOP.
- [hls-conformance](hls-conformance.md): Checking Low-Latency HLS against its specification.
- [hls-tracks](hls-tracks.md): Audio tracks, captions and cues in HLS.
- [cdn-packager](cdn-packager.md): A separate packager, and overflow to a CDN. *Replaced in part* by [shared-timeline](shared-timeline.md).
- [shared-timeline](shared-timeline.md): Segment numbers and timestamps on which all packagers agree.
- [signed-overflow-urls](signed-overflow-urls.md): Signed CDN URLs for waiting viewers.
- [cdn-fallback-table](cdn-fallback-table.md): Each client that is not a browser, against the CDN alone.
- [cdn-fallback-in-browsers](cdn-fallback-in-browsers.md): The pages and the loaders against the CDN alone.
- [cdn-feed](cdn-feed.md): The CDN's video in the outputs of an MPEG-TS stream.
- [one-stream-per-line](one-stream-per-line.md): Leaving the stream while CDN downloads need a narrow line.

## The browser player

- [webassembly-player](webassembly-player.md): Compiling the native player to WebAssembly. *Replaced in part* by [old-browser-engines](old-browser-engines.md).
- [old-browser-engines](old-browser-engines.md): The page in Chromium 69 and WebKit, data channels, and a service for Node.js 8.
- [browser-page](browser-page.md): The division of work between the page and its worker.
- [browser-transport](browser-transport.md): WebRTC and WebSocket without a signalling server. *Replaced in part* by [dtls-handshake](dtls-handshake.md).
- [dtls-handshake](dtls-handshake.md): Reducing the CPU time of a browser's handshake and encryption.
- [browser-joins](browser-joins.md): Shortening a browser's join and reconnection.
- [browsers-behind-nats](browsers-behind-nats.md): Detecting a browser's NAT type, and reaching symmetric NATs.
- [remote-control](remote-control.md): The page with only the arrows and Enter.

## Security and accounts

- [channel-handshake](channel-handshake.md): The Noise handshake, with the server as initiator.
- [key-rotation](key-rotation.md): Replacing the cluster's keys during a match.
- [viewer-token-verification](viewer-token-verification.md): Verifying JSON Web Tokens quickly enough for a kickoff.
- [token-expiry](token-expiry.md): Reconnecting with an expired token, and stepped clocks.
- [viewer-accounts](viewer-accounts.md): Required claims, revocation, concurrent streams and restarted apps.
- [intermittent-streams](intermittent-streams.md): Counting streams that reach the edges only now and then.
- [stolen-site](stolen-site.md): What one stolen site can do to the others, and the attempts to prevent it.
- [address-disclosure](address-disclosure.md): Limiting how many fog nodes' addresses one account can learn.
- [modified-players](modified-players.md): Limits on false reports, reused leases and shared tokens.
- [input-limits](input-limits.md): Limits on what a peer can make a process buffer.

## Operations

- [deployment-command](deployment-command.md): Writing a cluster's files from one description.
- [control-authentication](control-authentication.md): Authenticating and storing operators' controls. *Replaced in part* by [control-replication](control-replication.md).
- [control-replication](control-replication.md): Replicating controls among all servers.
- [signed-controls](signed-controls.md): Controls that a site cannot forge or replay.
- [edge-claims](edge-claims.md): What an origin believes of an edge's poll, and how much of the log a site gets.
- [forged-leases](forged-leases.md): Why a rotation renews a lease only for a running match.
- [login-key-pair](login-key-pair.md): ES256 by default, so that sites cannot issue viewer tokens.
- [site-keys](site-keys.md): Keeping content keys and the origins' identity from sites.
- [fog-token-renewal](fog-token-renewal.md): Renewing only the fog tokens of enrolled nodes.
- [site-list](site-list.md): Adding and removing sites during a match.
- [match-end](match-end.md): Ending a match for players and fog nodes.
- [late-match-end](late-match-end.md): Players, edges or a leader that learn late, or never, where a match has ended.
- [match-authority](match-authority.md): The committed span record alone starts and ends a match; why the time of the command cannot be kept.
- [match-table](match-table.md): One table replaces three representations of a match; why 65 files still name one.
- [stream-index](stream-index.md): One signed, replicated index of epochs, matches, periods and cues replaces the guesses of edges and packagers.
- [playback-log](playback-log.md): One source of plays, skips and gaps, and the causes of unlogged skips.
- [skips-within-a-session](skips-within-a-session.md): Wrong answers at a start, a switch or a failover, and the facts that players lacked.
- [one-count](one-count.md): How each play and skip reaches exactly one edge, and how an answer knows what it lacks.
- [cumulative-counts](cumulative-counts.md): Chunk totals that `sessions` merges, and the size of a week of records.
- [session-records](session-records.md): Recording what each account saw.
- [rehearsal](rehearsal.md): Real players against a deployed cluster, and how servers tell them from viewers.
- [match-report](match-report.md): Viewer totals on the edges, the labels `stream` and `client`, and dating an outage.
- [kickoff-checks](kickoff-checks.md): Which alerts and causes of a denial or a stall `preflight` and `status` see.
- [match-history](match-history.md): Past problems and long charts on the operations page, and `fogrelay preflight`.
- [operations-page](operations-page.md): Showing unknown figures as unknown.
- [demo-audience](demo-audience.md): Running the demo's audience on two cores.
- [first-use](first-use.md): Following the manual on fresh machines.
- [manual-of-0.4.0](manual-of-0.4.0.md): What a check of the manual found, a longer delay after failures, and the names that remain.
- [reading-the-manual](reading-the-manual.md): What confused a model that deployed a cluster from the manual alone.

## Performance

- [event-loop](event-loop.md): The event loop, and the static build of the fog node.
- [data-plane-speed](data-plane-speed.md): Profiles and optimizations of each role's send path.
- [sender-alone](sender-alone.md): Measuring a server without its clients' kernel work, AES-GCM without EVP, and memory.
- [match-day-load](match-day-load.md): Match day's repair requests on a real edge, and where it saturates.
- [edge-threads](edge-threads.md): Sockets, WebRTC and decryption on many threads around one that decides, and prefetches that the compiler deleted.
- [edge-request-cost](edge-request-cost.md): Where an edge's time goes, and a backlog that makes repairs share send calls.
- [edge-cpu-shortage](edge-cpu-shortage.md): Four feedback loops of an edge with half its CPU time.
- [server-cpu-model](server-cpu-model.md): CPU time for simulated servers, and its calibration.
- [site-cores](site-cores.md): Several chunks in one send call, the input thread, AF_XDP, and a site with half its CPU time.
- [origin-fan-out](origin-fan-out.md): Sending each chunk to 300 edges.
- [deferred-input](deferred-input.md): Saving wake-ups by deferring input to the next timeout.
- [scheduler-cost](scheduler-cost.md): Where the scheduler's memory and CPU time go. A rejected change is in [min-read-interval.patch](min-read-interval.patch).
- [player-cpu](player-cpu.md): Bringing the player below 1% of a core.
- [many-matches](many-matches.md): 160 tracks, and a change of match without a reload.
- [router-builds](router-builds.md): Static builds with musl, the cost of a packet, and weak CPUs.
- [fog-updates](fog-updates.md): Signed updates in stages, with a rollback.
- [fog-cpu-floor](fog-cpu-floor.md): The least CPU time that a fog node can use.

## Testing and source layout

- [layered-tree](layered-tree.md): The layers of `src/`.
- [simulator](simulator.md): A parallel simulator that stays deterministic.
- [socket-swarm](socket-swarm.md): Running thousands of nodes on real sockets in real time.
- [time-dilation](time-dilation.md): A clock that waits for the slowest host, shared chunks, and the plan for 1.2 million viewers.
- [where-the-time-goes](where-the-time-goes.md): The report's phases, causes, sites and hosts.
- [match-day-experiments](match-day-experiments.md): Measuring and testing match day on small sites.
- [match-day-results](match-day-results.md): Match day against 0.4.0 on new seeds, with the targets that are missed.
- [kickoff-admission](kickoff-admission.md): Joins in a bitrate peak at the end of a kickoff.
- [site-query](site-query.md): A browser learns its site from an ICE check, without a second connection.
- [short-repair-delay](short-repair-delay.md): A shorter deferral of repairs, and where the remaining delay is.
- [sockets-cpu](sockets-cpu.md): Match day on sockets in real time, and the signature tables that we did not keep.
- [million-viewers](million-viewers.md): The run of 1.2 million viewers, where its time goes, and what 12 and 65 million would need.
- [large-run-limits](large-run-limits.md): The merge's memory, real packet loss between hosts, and the CPU time of a run of 12 million viewers.
- [scale-out](scale-out.md): Growing a run from 8 machines to 300.
- [swarm-speed](swarm-speed.md): Fitting match day on one machine in real time.
- [national-match-day](national-match-day.md): Why match day falls short at a tenth of the bitrate, and on many sites.
- [promise-checker](promise-checker.md): How the checker observes a run without trusting the roles.
- [controls-in-the-simulator](controls-in-the-simulator.md): Random schedules end matches, revoke accounts and drain sites, and the checker judges access.
- [checker-exceptions](checker-exceptions.md): Confirming each exception that the promises allow.
- [checking-renditions](checking-renditions.md): Checking the promises across renditions and encoder stalls.
- [stricter-checker](stricter-checker.md): Tightening the checker's rules, and adding faults seen on real processes.
- [independent-check](independent-check.md): What a second, independently written checker found.
- [separate-machines](separate-machines.md): Faults on a full system of real machines, with browsers.
- [stress-floors](stress-floors.md): Limits for stress tests that do not depend on one seed.
- [tests-of-0.4.0](tests-of-0.4.0.md): The upgrade, signed controls and CMAF under faults, and a review of the changed tests.
- [promises-under-faults](promises-under-faults.md): Each promise of 0.4.0 with delays, browsers and power losses.
- [soak](soak.md): The results of the 30-minute soak test.
- [host-stalls](host-stalls.md): Real-time tests on a host that stalls.
- [strict-limits](strict-limits.md): When a real-time test may miss a limit.
- [intermittent-tests](intermittent-tests.md): The causes of tests that failed only sometimes.
- [test-time](test-time.md): Running all tests at once, at three priorities.
- [ci-time](ci-time.md): Ordering the checks to shorten CI.
- [saved-schedules](saved-schedules.md): Which saved schedules changed their result in 0.4.0, and which change is a regression.
- [remaining-unlogged-skips](remaining-unlogged-skips.md): The causes of the unlogged and false skips in schedules with controls, and which remain.
- [avoidable-skips](avoidable-skips.md): Why players skipped delivered chunks or asked too late: three errors of the checker, seven of the product, and what remains.
- [skips-across-sessions](skips-across-sessions.md): Unlogged skips at changes of account, long pauses and restarted edges, and when a gap is the true record.
- [schedule-failures-after-0.4.0](schedule-failures-after-0.4.0.md): The causes of failing random schedules after 0.4.0.

## Bugs

Each bug that was found after commit `93ab6606` has a file in `bugs/`: who found it, how it showed, its cause, its fix and
its test. A bug is fixed unless its line says otherwise. Names such as *origin 8* and *K3* are from the list of bugs that
model testers and a code review made at that commit.

### Origin

- [bursts-make-the-log-grow](bugs/bursts-make-the-log-grow.md): With a sender that works in bursts, the origin's log grew to many times its documented size.
- [catch-up-delays-commits](bugs/catch-up-delays-commits.md): A replaced origin's catch-up stopped the stream if the third origin failed meanwhile.
- [damaged-last-writes-hide-published-chunks](bugs/damaged-last-writes-hide-published-chunks.md): If a crash also damages the last two writes, played chunks count as unpublished. *Open.*
- [default-fetch-fails-without-track-0](bugs/default-fetch-fails-without-track-0.md): Without `--track-id`, `fetch` failed on an origin that had no log of a removed track 0.
- [deposed-leader-commits-with-replaced-origin](bugs/deposed-leader-commits-with-replaced-origin.md): A deposed leader committed chunks with a replaced origin, and the stream forked.
- [differing-rendition-cancels-delay](bugs/differing-rendition-cancels-delay.md): If one rendition's bytes differ between origins at a failover, the other renditions lose their input's skew too.
- [disk-stall-loses-video-silently](bugs/disk-stall-loses-video-silently.md): A disk stall of just over 1 s lost video, and nothing reported it.
- [distant-origins-elect-nobody](bugs/distant-origins-elect-nobody.md): With a round trip of over 150 ms between the origins, no standby was ever elected.
- [distant-origins-form-no-quorum](bugs/distant-origins-form-no-quorum.md): Origins with a round trip of 800 ms never formed a quorum.
- [edge-keeps-players-beside-isolated-origin](bugs/edge-keeps-players-beside-isolated-origin.md): An edge that was cut off together with one origin kept its players, who played nothing.
- [empty-origin-copies-only-48-ranges](bugs/empty-origin-copies-only-48-ranges.md): An origin with an empty disk counted as caught up after copying only the newest 48 ranges.
- [failover-loses-input](bugs/failover-loses-input.md): The input that arrived during a failover was lost, although the standbys had received it.
- [failover-misaligns-renditions](bugs/failover-misaligns-renditions.md): After a failover, renditions whose input was aligned could be published seconds apart.
- [fast-encoder-damages-other-streams](bugs/fast-encoder-damages-other-streams.md): One encoder above 200 Mbit/s made the origin discard other streams' input.
- [fetch-copies-removed-track](bugs/fetch-copies-removed-track.md): `fetch` copied the old video of a removed track 0 by default.
- [fetch-during-failover-lists-abandoned-chunks](bugs/fetch-during-failover-lists-abandoned-chunks.md): `fetch` can list the last chunks of a failed leader, although they were never published.
- [fetch-includes-unpublished-chunks](bugs/fetch-includes-unpublished-chunks.md): `fetch` included chunks that were never published.
- [fetch-refused-without-input](bugs/fetch-refused-without-input.md): Without input, `fetch` stays refused after an origin is replaced while the third is down. *A limit.*
- [fetch-succeeds-with-missing-chunks](bugs/fetch-succeeds-with-missing-chunks.md): `fetch` exited with 0 although chunks were missing from the minute.
- [full-index-stalls-origins](bugs/full-index-stalls-origins.md): With a full stream index, origins stalled every 75 s and needed 8 to 17 s to restart.
- [hls-timestamps-decrease-at-skewed-failover](bugs/hls-timestamps-decrease-at-skewed-failover.md): HLS timestamps decrease at a failover to a standby whose input is earlier than the leader's.
- [impaired-origin-blocks-healthy-ones](bugs/impaired-origin-blocks-healthy-ones.md): One origin that could not send chunks kept the two healthy ones from publishing, and from answering `fetch`.
- [input-skew-causes-repeated-failovers](bugs/input-skew-causes-repeated-failovers.md): With bursty input and a skew of 0.3 s, origins replaced each other twice per burst.
- [input-skew-over-one-second](bugs/input-skew-over-one-second.md): A failover lost input if the standby received it over 1 s before the leader.
- [isolated-leader-stays-active](bugs/isolated-leader-stays-active.md): An isolated leader without input stayed active, and origins that could not commit stayed ready.
- [late-input-fills-the-disk](bugs/late-input-fills-the-disk.md): On a disk of 75 s, late input stopped the stream a second time.
- [late-input-unstored-if-input-ends](bugs/late-input-unstored-if-input-ends.md): The input of a failover was never stored if the encoder stopped before the next term.
- [late-rendition-loses-skew-at-failover](bugs/late-rendition-loses-skew-at-failover.md): A failover loses input of a rendition that reached the leader over 1 s later than another.
- [late-standby-repeats-input](bugs/late-standby-repeats-input.md): A new leader repeated video if it received the input over 2 s after its predecessor.
- [leader-pause-without-etcd-stops-stream](bugs/leader-pause-without-etcd-stops-stream.md): While etcd is down, a pause of the leader of 2 s stops the stream until etcd returns.
- [leader-without-input-confirms-nothing](bugs/leader-without-input-confirms-nothing.md): After an origin restarted while the encoder was off, each viewer reserved two whole streams.
- [leader-without-reserved-epoch-needs-etcd](bugs/leader-without-reserved-epoch-needs-etcd.md): While etcd is down, the stream stays stopped after a fault if the leader has no reserved epoch left.
- [lone-origin-repeats-an-epoch](bugs/lone-origin-repeats-an-epoch.md): A lone origin could reuse sequence numbers after a lost disk and a step of the clock.
- [lone-origin-without-witness-repeats-numbers](bugs/lone-origin-without-witness-repeats-numbers.md): A lone origin that has lost its disk, and that no edge reaches, can repeat sequence numbers or a key. *Open.*
- [machine-failure-loses-frames](bugs/machine-failure-loses-frames.md): The failure of the first origin's machine cost viewers up to 28 frames.
- [new-edge-cannot-name-lost-chunks](bugs/new-edge-cannot-name-lost-chunks.md): An edge that started over 75 s after an epoch began could not name the chunks before it.
- [new-term-continues-without-keyframe](bugs/new-term-continues-without-keyframe.md): After a long fault, a new term can continue in the middle of a GOP. *Open.*
- [one-second-bursts-count-as-stalls](bugs/one-second-bursts-count-as-stalls.md): Input in bursts that are 1 s apart and exceed the declared buffer can be discarded as a stall.
- [origin-misjudges-input-after-pause-or-restart](bugs/origin-misjudges-input-after-pause-or-restart.md): An origin discarded live input long after a pause, and published a stall's burst after a restart.
- [origins-never-recover-from-partition](bugs/origins-never-recover-from-partition.md): With 160 tracks, three origins never recovered from a partition of 30 s.
- [pause-counts-as-stream-time](bugs/pause-counts-as-stream-time.md): With bursts far above the declared rate, pauses of the encoder expire stored chunks.
- [player-waits-for-expired-predecessor](bugs/player-waits-for-expired-predecessor.md): Players waited for an epoch's long-expired predecessor, and then skipped a delivered chunk.
- [preemption-loses-input](bugs/preemption-loses-input.md): If only the active origin loses a track's input, the failover loses that input up to a keyframe.
- [reserved-epochs-outrun-the-clock](bugs/reserved-epochs-outrun-the-clock.md): Repeated elections put the epoch ahead of the clock, which can stop viewers or give an epoch two leaders.
- [restart-publishes-abandoned-chunks](bugs/restart-publishes-abandoned-chunks.md): After a restart of all servers, chunks that were never published joined the stream as skips.
- [restarted-origin-wins-late-election](bugs/restarted-origin-wins-late-election.md): If the active origin restarts during an outage of etcd and wins the next election, `fetch` lacks input that both standbys have.
- [resumed-rendition-cancels-delay](bugs/resumed-rendition-cancels-delay.md): A rendition that resumed just before a failover made the other renditions lose their input's skew.
- [rollback-wins-reserved-epoch](bugs/rollback-wins-reserved-epoch.md): After a rollback within 7 s of an election, two leaders could use one epoch.
- [rtmp-failover-omits-stored-frame](bugs/rtmp-failover-omits-stored-frame.md): With RTMP, a failover could truncate or omit a frame in `fetch --output`.
- [slow-failover-abandons-played-chunks](bugs/slow-failover-abandons-played-chunks.md): A failover that waited for etcd left played chunks out of the stream.
- [slow-fetch-succeeds-with-seconds](bugs/slow-fetch-succeeds-with-seconds.md): On a slow link, `fetch` exited with 0 and wrote 4 s instead of a minute.
- [stale-edge-abandons-played-chunks](bugs/stale-edge-abandons-played-chunks.md): After the origins restarted, a stale edge made them abandon 20 s of played chunks.
- [track-id-follows-position](bugs/track-id-follows-position.md): Removing or reordering `[[tracks]]` gave logs, keys and controls to other tracks.
- [unpublished-chunks-expire-published-ones](bugs/unpublished-chunks-expire-published-ones.md): Chunks that were never published expired the published minute.
- [unreadable-segment-prevents-start](bugs/unreadable-segment-prevents-start.md): One unreadable log segment prevented every start of the origin.
- [upgrade-splits-the-election](bugs/upgrade-splits-the-election.md): A rolling upgrade after a key rotation could give two active origins.
- [ended-stream-fills-the-disk](bugs/ended-stream-fills-the-disk.md): A stream that had ended kept the other streams' chunks on the disk, and then lost its own.
- [failed-terms-slow-the-next-term](bugs/failed-terms-slow-the-next-term.md): Each failed term made the start of the next one slower.
- [shutdown-loses-late-input](bugs/shutdown-loses-late-input.md): A clean shutdown lost input that the origin had received.
- [shutdown-omits-sealed-chunk](bugs/shutdown-omits-sealed-chunk.md): On a slow disk, a lone origin's clean shutdown can lose its last sealed chunks.
- [stalled-standby-repeats-video](bugs/stalled-standby-repeats-video.md): A standby whose input had stalled repeated it after a takeover.
- [stalling-origins-never-campaign](bugs/stalling-origins-never-campaign.md): Origins that stall twice a second never replace a failed leader
- [state-files-sync-on-role-thread](bugs/state-files-sync-on-role-thread.md): An origin synced two files for each track on the thread that publishes.

### Delivery

- [account-change-in-switch-logs-left-track](bugs/account-change-in-switch-logs-left-track.md): After a change of account during a switch, the log had skips of the track that the player had left.
- [account-change-skips-held-keyframe](bugs/account-change-skips-held-keyframe.md): A change of account skipped a verified keyframe that the player held for a switch.
- [admission-lacks-first-key](bugs/admission-lacks-first-key.md): A player that was admitted just after `start-match` lacked the first key, and skipped delivered chunks.
- [announced-key-hides-missed-break](bugs/announced-key-hides-missed-break.md): A paused viewer logged a short break as skips if the next match started with a new epoch.
- [backfill-omits-fresh-keyframe](bugs/backfill-omits-fresh-keyframe.md): A player that steps down at a fresh keyframe gets no secondary stripes for its first chunk.
- [backfill-sent-ten-times](bugs/backfill-sent-ten-times.md): In a mass step down, edges send the lowest rendition's first chunks to each fog node several times.
- [bitrate-peak-overloads-edges-with-repairs](bugs/bitrate-peak-overloads-edges-with-repairs.md): A bitrate peak on a fully raised system overloads the edges with requests.
- [borrower-counts-nodes-that-no-loan-has](bugs/borrower-counts-nodes-that-no-loan-has.md): A borrower expected more nodes than one loan can have.
- [break-logged-as-skips](bugs/break-logged-as-skips.md): A player that missed `end-match` logged the chunks of the break as skips.
- [break-resets-capacity-estimates](bugs/break-resets-capacity-estimates.md): A break made edges and fog nodes forget their measured capacity.
- [break-without-chunks-omits-skips](bugs/break-without-chunks-omits-skips.md): A player that is offline for a whole break without input logs none of the chunks that it missed.
- [browser-closes-congested-fog-connection](bugs/browser-closes-congested-fog-connection.md): A browser on a congested line closed the connections of working fog nodes, and skipped chunks that they had completed.
- [burst-after-stall-counts-as-rate](bugs/burst-after-stall-counts-as-rate.md): The burst after an encoder stall counted as 70 times the stream's rate.
- [bursts-and-slow-lines-stop-all-joins](bugs/bursts-and-slow-lines-stop-all-joins.md): Slow lines and a burst at any edge stopped the joins at all edges.
- [chunks-named-after-player-left-track](bugs/chunks-named-after-player-left-track.md): A player gave only a gap notice for chunks that edges named after it had left their track.
- [closed-connection-loses-stripes](bugs/closed-connection-loses-stripes.md): A player can skip a chunk whose last stripes arrive on a connection that it has closed.
- [control-traffic-lowers-narrow-lines](bugs/control-traffic-lowers-narrow-lines.md): A player's own control traffic keeps it on a lower rendition on lines below 400 kbps.
- [cut-within-reserve-causes-skips](bugs/cut-within-reserve-causes-skips.md): A cut of 5% can cause skips although the reserve covers it. *Open.*
- [dead-edge-and-one-skip-stop-joins](bugs/dead-edge-and-one-skip-stop-joins.md): An edge's death stopped all joins for 12 s if a few viewers skipped.
- [decodable-chunk-is-skipped](bugs/decodable-chunk-is-skipped.md): Under severe faults, a player skipped chunks of which 20 intact stripes had arrived in time.
- [delay-step-after-queue-lowers-capacity](bugs/delay-step-after-queue-lowers-capacity.md): A delay step of 50 ms soon after a queue lowered an edge's capacity to 1%.
- [delayed-status-postpones-skips](bugs/delayed-status-postpones-skips.md): A status that waited at a slow edge postpones skips, so a player that exits then omits them.
- [denial-after-outage-leaves-gap](bugs/denial-after-outage-leaves-gap.md): A denial after an outage left the `gap` without its skips.
- [distant-player-declines-every-switch](bugs/distant-player-declines-every-switch.md): A player with a long round trip declined every switch, even while it had no video.
- [drain-never-ends-in-break](bugs/drain-never-ends-in-break.md): While the encoder was off, a drain never ended, and every fog node held two feeds.
- [droppers-never-demoted-at-low-bitrates](bugs/droppers-never-demoted-at-low-bitrates.md): Fog nodes that dropped 3% were never demoted below 2.6 Mbit/s.
- [duplicate-repairs-congest-narrow-lines](bugs/duplicate-repairs-congest-narrow-lines.md): A viewer who falls behind on a narrow line can keep skipping, because two edges send each late chunk. *Open.*
- [earlier-decline-admits-old-keyframe](bugs/earlier-decline-admits-old-keyframe.md): A player switched to a keyframe that was too old to request, because it had declined another offer long before.
- [edge-cannot-read-its-index](bugs/edge-cannot-read-its-index.md): An edge could not read its own index, and stalled while it copied that again.
- [edge-misses-a-whole-match](bugs/edge-misses-a-whole-match.md): Players logged a break as skips if their edge had missed the whole next match.
- [edge-on-half-its-cpu-time](bugs/edge-on-half-its-cpu-time.md): A full-size edge with half of its CPU time delivers a fifth of its load.
- [edge-only-restart-blocks-other-restarts](bugs/edge-only-restart-blocks-other-restarts.md): A restart that had turned on `edge_only` and lacked room blocked all other restarts at its edge.
- [edge-restart-in-break-repeats-ended](bugs/edge-restart-in-break-repeats-ended.md): If all servers restarted in a break, players reported `waiting` and a second `ended`.
- [edge-restart-reorders-returning-viewers](bugs/edge-restart-reorders-returning-viewers.md): After a restart of the edges, returning viewers lost their order among themselves.
- [edge-restart-shuffles-queue](bugs/edge-restart-shuffles-queue.md): A restart of the edges shuffled the waiting viewers.
- [edge-restart-shuffles-released-players](bugs/edge-restart-shuffles-released-players.md): A restart of the edges shuffles the queue order of players up to 0.2.0. *Open.*
- [edge-with-half-its-cpu-time](bugs/edge-with-half-its-cpu-time.md): With half its CPU time, an edge can deliver under 45% and delay its feeds. *Open.*
- [edges-isolated-for-whole-break-omit-skips](bugs/edges-isolated-for-whole-break-omit-skips.md): If the edges cannot reach the origin for a whole break, players log only a `gap` for the match's last chunks.
- [edges-overestimate-a-cluster-of-unequal-sites](bugs/edges-overestimate-a-cluster-of-unequal-sites.md): With more than nine unequal edges, each overestimated the cluster's capacity and audience.
- [end-match-during-warm-up-omits-skips](bugs/end-match-during-warm-up-omits-skips.md): If a match ends while all edges are warming up, a player logs only a `gap` for its missed chunks.
- [ended-without-a-record](bugs/ended-without-a-record.md): A player reported `ended` without the record, left chunks in a `gap`, and logged others before their deadline.
- [exit-after-late-chunk-reports-no-gap](bugs/exit-after-late-chunk-reports-no-gap.md): A player that exited just after it had played a late chunk reported no gap.
- [failed-raise-falls-below-entitlement](bugs/failed-raise-falls-below-entitlement.md): A player that starves right after a raise falls below its entitlement.
- [failover-keeps-key-in-break](bugs/failover-keeps-key-in-break.md): After a failover just after `end-match`, the key of the match sealed the break.
- [false-capacity-estimates-remain](bugs/false-capacity-estimates-remain.md): A small delay step right after a queue collapsed an edge's capacity estimate.
- [fog-cpu-shortage-misses-floor](bugs/fog-cpu-shortage-misses-floor.md): If a third of the fog nodes lack CPU time, slightly over a quarter of the viewers skip. *Open.*
- [fog-handshakes-congest-narrow-lines](bugs/fog-handshakes-congest-narrow-lines.md): A browser's handshakes with 20 fog nodes congested a narrow line, so it skipped and was lowered.
- [fog-node-exceeds-cap-in-kernel-queue](bugs/fog-node-exceeds-cap-in-kernel-queue.md): The pacer counted datagrams as sent while they waited in the kernel's queue.
- [fog-only-player-lacks-key-of-new-epoch](bugs/fog-only-player-lacks-key-of-new-epoch.md): A player that reaches no edge after an origin's restart skips the chunks that fog nodes deliver.
- [fog-only-players-not-counted](bugs/fog-only-players-not-counted.md): A player that reached only fog nodes for 19 s lost its share of the reserve.
- [fog-restart-in-break-admits-joins](bugs/fog-restart-in-break-admits-joins.md): Fog nodes that restarted in a break gave their viewers' slots to new viewers.
- [fog-stripes-hide-edge-mtu-black-holes](bugs/fog-stripes-hide-edge-mtu-black-holes.md): A player with some fog stripes skipped every chunk if two of its edges lost their large UDP packets.
- [frozen-rejoin-hides-earlier-restart](bugs/frozen-rejoin-hides-earlier-restart.md): During a freeze, a restarted edge overlooked a restarted player behind a returning one.
- [full-cluster-admits-fewer-viewers](bugs/full-cluster-admits-fewer-viewers.md): A full cluster admits about 0.6% fewer viewers since the repairs are deferred less. *Open.*
- [full-queue-counts-as-longer-path](bugs/full-queue-counts-as-longer-path.md): A fog node stops yielding once a TCP upload has filled a deep queue.
- [isolated-edges-let-players-see-the-break](bugs/isolated-edges-let-players-see-the-break.md): If `end-match` arrives while all edges are cut off, players play about 2 s of the break.
- [lagging-rendition-never-selected](bugs/lagging-rendition-never-selected.md): No viewer could switch to a rendition that arrived 0.7 to 1 s after its own, although that counts as aligned.
- [last-chunks-of-match-unlogged](bugs/last-chunks-of-match-unlogged.md): A player that returned soon after `end-match`, or to a restarted edge, omitted skips.
- [late-direct-stripes-stop-feeds](bugs/late-direct-stripes-stop-feeds.md): An edge whose direct stripes are late stops its feeds, and nearly all viewers skip.
- [late-leader-leaves-last-chunks-unlogged](bugs/late-leader-leaves-last-chunks-unlogged.md): A leader that was cut off for over 75 s, or for five breaks, left the last chunks of the match unlogged.
- [late-player-restored-on-narrow-line](bugs/late-player-restored-on-narrow-line.md): A late player on a narrow line takes a restoration that it cannot catch up with.
- [late-request-cannot-be-backdated](bugs/late-request-cannot-be-backdated.md): If the leader gets `end-match` late, players play or log chunks from after the command.
- [late-start-undoes-first-break](bugs/late-start-undoes-first-break.md): A late `start-match` undid the first break of a cluster.
- [late-stripe-leaves-skip-unlogged](bugs/late-stripe-leaves-skip-unlogged.md): A player never logged the skip of a chunk whose 20th stripe arrived after its deadline, if no edge had named it.
- [leading-fog-node-loses-stripes](bugs/leading-fog-node-loses-stripes.md): A player discarded the stripes of a fog node that led the others by more than 12 chunks.
- [left-subscription-loses-delivered-stripes](bugs/left-subscription-loses-delivered-stripes.md): A player discarded the last stripes of a subscription that it had left, and skipped chunks that they completed.
- [lending-leaves-slots-idle](bugs/lending-leaves-slots-idle.md): Lending leaves up to 5% of a full cluster's fog slots idle on some seeds. *Open.*
- [link-below-declared-rate-plays-nothing](bugs/link-below-declared-rate-plays-nothing.md): A link below the declared rate played nothing, although the actual stream fitted.
- [long-rendition-outage-admits-joins](bugs/long-rendition-outage-admits-joins.md): After the highest rendition had been stopped for 60 s, new viewers took its viewers' capacity.
- [longer-path-fails-padding](bugs/longer-path-fails-padding.md): A path that has become longer keeps a player on a lower rendition.
- [lost-admission-repeats-in-an-origin-partition](bugs/lost-admission-repeats-in-an-origin-partition.md): An admission coincides with the start of an origin partition. *Open.*
- [lowered-serial-hides-match-end](bugs/lowered-serial-hides-match-end.md): After all servers had lost their state during a match, running players missed its end and logged the break as skips.
- [match-end-lost-when-all-edges-restart](bugs/match-end-lost-when-all-edges-restart.md): A player that is offline from before `end-match` until all its edges have restarted logs only a `gap`.
- [match-end-lost-with-leader-and-all-edges](bugs/match-end-lost-with-leader-and-all-edges.md): If neither an edge nor the leader observes where a match ends, an offline player logs only a `gap`.
- [missed-range-limit-drops-silently](bugs/missed-range-limit-drops-silently.md): At 1,024 missed ranges, the oldest was dropped without a skip, a `gap` or a count.
- [nearly-full-uplink](bugs/nearly-full-uplink.md): A fog node did not yield on a nearly full uplink.
- [new-sources-delay-repeated-request](bugs/new-sources-delay-repeated-request.md): A joining player waits for its new fog nodes in turn, and skips a chunk that its idle edge has.
- [new-track-id-strands-single-rendition](bugs/new-track-id-strands-single-rendition.md): Viewers of a single rendition stopped for good when it got a new track id.
- [node-verdicts-hide-intact-subset](bugs/node-verdicts-hide-intact-subset.md): A player skipped a chunk with 20 intact stripes and one corrupt stripe, after audits of other chunks.
- [one-lowered-player-stops-all-raises](bugs/one-lowered-player-stops-all-raises.md): One lowered or starved player anywhere stopped the raises of every edge.
- [one-slow-search-revokes-raises](bugs/one-slow-search-revokes-raises.md): One slow search for fog nodes made a whole NAT class expensive, and revoked raises.
- [one-way-delay-advances-edge-clock](bugs/one-way-delay-advances-edge-clock.md): Players skipped up to 0.4 s early if an origin failed over while an edge's outgoing packets were delayed by 0.8 s.
- [overload-is-detected-late](bugs/overload-is-detected-late.md): An edge that was short of CPU time admitted viewers for seconds more.
- [paused-browser-skips-decodable-chunks](bugs/paused-browser-skips-decodable-chunks.md): After a pause, a browser skips chunks that it could decode
- [paused-probe-target-lowers-capacity](bugs/paused-probe-target-lowers-capacity.md): An edge took the pauses of its probe targets for a queue on its own link.
- [peak-supply-starts-at-cluster-total](bugs/peak-supply-starts-at-cluster-total.md): With many sites, cheap raises and restorations were off for the first 13 to 23 minutes.
- [player-ignores-offer-without-ladder](bugs/player-ignores-offer-without-ladder.md): A player that had never seen two live renditions ignored every switch, and stayed on a stopped one.
- [player-stays-with-edge-behind-mtu-black-hole](bugs/player-stays-with-edge-behind-mtu-black-hole.md): Players stayed with an edge whose large packets were lost, and skipped although another edge was idle.
- [players-leave-working-fog-nodes](bugs/players-leave-working-fog-nodes.md): If UDP was blocked only to the edges, players left their working fog nodes and starved.
- [predecessor-stream-congests-line](bugs/predecessor-stream-congests-line.md): A player on a narrow line skips while servers still send to its killed predecessor. *Open.*
- [rate-declared-in-break-ignored](bugs/rate-declared-in-break-ignored.md): A rate that was declared while the encoder was off was ignored, and the kickoff starved half the audience.
- [refused-feeds-flood-edges](bugs/refused-feeds-flood-edges.md): Fog nodes flooded a full edge with feed requests, so a drain on a full cluster caused skips.
- [regional-cut-at-full-size-breaks-promises](bugs/regional-cut-at-full-size-breaks-promises.md): On full sites, a regional cut of 20% makes a fifth of the viewers skip, and breaks three promises. *Open.*
- [regranted-stripes-count-as-loss](bugs/regranted-stripes-count-as-loss.md): A viewer of lossy fog nodes was lowered for a slow line.
- [rejoin-takes-bandwidth-of-restart](bugs/rejoin-takes-bandwidth-of-restart.md): A device that had lost its admission rejoined with the bandwidth of another account's restart.
- [released-player-ignores-new-track-id](bugs/released-player-ignores-new-track-id.md): Released players need a restart if their only rendition gets a new track id. *Open.*
- [rename-leaves-break-open](bugs/rename-leaves-break-open.md): After a stream got a new name between matches, each later `end-match` left missed chunks unlogged.
- [rename-without-end-match-omits-skips](bugs/rename-without-end-match-omits-skips.md): After a rename without `end-match`, a player that had been offline logged none of its missed chunks.
- [repairs-delay-direct-stripes](bugs/repairs-delay-direct-stripes.md): A repair storm outlasted its fault.
- [repeated-timestamps-keep-stopped-rendition](bugs/repeated-timestamps-keep-stopped-rendition.md): After an encoder restart, viewers stayed on a stopped rendition for up to 32 keyframes.
- [restart-finds-no-room-at-its-edge](bugs/restart-finds-no-room-at-its-edge.md): On a full cluster of several sites, restarted players lost their admission.
- [restart-in-break-admits-joins](bugs/restart-in-break-admits-joins.md): A restart of the origin and the edges during a break admitted joins into admitted players' bandwidth.
- [restart-in-break-strands-viewers](bugs/restart-in-break-strands-viewers.md): After origins and edges restarted in a break, viewers stayed on a rendition that did not resume.
- [restart-inherits-removed-limit](bugs/restart-inherits-removed-limit.md): A player that restarted without its earlier bitrate limit kept the lower entitlement.
- [restart-loses-admission-when-full](bugs/restart-loses-admission-when-full.md): On a full cluster, a restart or a reload lost the admission to a waiting viewer.
- [restart-loses-entitlement](bugs/restart-loses-entitlement.md): Beyond the forecast, a restarted player was admitted to the lowest rendition.
- [restart-skips-on-small-full-edges](bugs/restart-skips-on-small-full-edges.md): On full edges of a few streams, a restarted player can skip chunks in its first seconds. *Open.*
- [restarted-edge-and-stopped-rendition](bugs/restarted-edge-and-stopped-rendition.md): At a restarted edge, viewers of a stopped rendition waited for seconds, and never logged its last chunks.
- [restarted-edge-forgets-absent-players](bugs/restarted-edge-forgets-absent-players.md): A restarted edge gave away the bandwidth of players that were out of contact.
- [restarted-edge-forgets-default-stream](bugs/restarted-edge-forgets-default-stream.md): After `end-match`, an edge that restarted without an origin told viewers to wait.
- [restarted-edge-forgets-entitlements](bugs/restarted-edge-forgets-entitlements.md): An edge that restarted while the highest rendition was stopped forgot the entitlements to it.
- [restarted-edge-treats-late-rendition-as-stopped](bugs/restarted-edge-treats-late-rendition-as-stopped.md): A restarted edge moved viewers off a running rendition, and they logged no skips for the outage.
- [restarted-players-starve-in-a-full-system](bugs/restarted-players-starve-in-a-full-system.md): Players that restart together in a full system were admitted, and then skipped for 10 s.
- [restarts-admit-further-viewers](bugs/restarts-admit-further-viewers.md): While players restart on small full edges, one or two further viewers are admitted. They fit, so it is no bug.
- [restarts-overcommit-full-cluster](bugs/restarts-overcommit-full-cluster.md): Restarts of players overcommitted a full cluster of small edges.
- [restoration-is-serialized](bugs/restoration-is-serialized.md): Small edges restore the last lowered viewers of a full cluster one or two per keyframe. *Open.*
- [restore-ends-every-match](bugs/restore-ends-every-match.md): After a restore of the servers, a running player reported `ended` after each admission.
- [returned-edges-stay-empty](bugs/returned-edges-stay-empty.md): Edges that returned after an outage stayed nearly empty while viewers waited.
- [returning-device-duplicates-admission](bugs/returning-device-duplicates-admission.md): A device that returned after another had taken over its admission played on beside it.
- [returning-viewer-blocks-all-joins](bugs/returning-viewer-blocks-all-joins.md): A returning viewer of a track without input blocked every join, and stayed on that track.
- [returning-viewer-blocks-restarts](bugs/returning-viewer-blocks-restarts.md): While joins were frozen, one returning viewer blocked every restart.
- [rollout-in-outage-logs-cdn-time](bugs/rollout-in-outage-logs-cdn-time.md): A rollout that was set during an outage left its chunks unlogged, and then logged the time on the CDN as skips.
- [second-edge-handshake-behind-first-chunks](bugs/second-edge-handshake-behind-first-chunks.md): A browser on a narrow line skipped its first chunks before it could ask a second edge.
- [servers-saturate-on-match-day](bugs/servers-saturate-on-match-day.md): Servers with the real programs' CPU time collapse on match day.
- [short-faults-on-full-ladder](bugs/short-faults-on-full-ladder.md): Short faults make the viewers of a full ladder skip. *Open.*
- [silent-fog-node-never-demoted](bugs/silent-fog-node-never-demoted.md): A fog node that answered but lost its stripes was never demoted.
- [silent-server-delays-match-commands](bugs/silent-server-delays-match-commands.md): One silent server delayed the end of a match by 3 s, and its start by 6 s.
- [simultaneous-path-probes-delay-tcp](bugs/simultaneous-path-probes-delay-tcp.md): Players that lose large UDP packets at the same moment skip before they change to TCP.
- [single-remaining-rendition-strands-viewers](bugs/single-remaining-rendition-strands-viewers.md): Viewers of a removed rendition were stranded if their stream was left with one rendition.
- [skip-logged-twice-across-match-end](bugs/skip-logged-twice-across-match-end.md): After a change of account across the end of a match, one skip was logged twice.
- [skips-between-accounts-are-early](bugs/skips-between-accounts-are-early.md): After a change of account, a player logged skips up to 2 s before their deadlines.
- [skips-unlogged-at-match-end](bugs/skips-unlogged-at-match-end.md): A player that was offline at `end-match` never logged the chunks that it had missed.
- [slots-lack-their-unit](bugs/slots-lack-their-unit.md): When the highest rendition returned, joins took the capacity of its viewers.
- [small-edge-never-raises](bugs/small-edge-never-raises.md): On a nearly empty cluster with small edges, viewers stayed on lower renditions.
- [small-edges-admit-nobody](bugs/small-edges-admit-nobody.md): Edges that carry a stream only together admit nobody. *Open.*
- [small-stripes-keep-unusable-fog-nodes](bugs/small-stripes-keep-unusable-fog-nodes.md): A player behind a small path MTU keeps skipping on TCP, because it still relies on its fog nodes.
- [stale-standby-confirms-match-command](bugs/stale-standby-confirms-match-command.md): A standby origin that had missed a boundary made `end-match` exit with 0 without a record.
- [starved-player-releases-nodes-before-step-down](bugs/starved-player-releases-nodes-before-step-down.md): A starved player leaves its surviving fog nodes just before it steps down, and skips.
- [starved-viewer-stops-all-joins](bugs/starved-viewer-stops-all-joins.md): One starved viewer, or one slow edge, stopped the joins of a half-empty cluster.
- [stripe-search-misses-intact-subset](bugs/stripe-search-misses-intact-subset.md): If most fog nodes start to corrupt data at once, a player can skip a chunk that has 20 intact stripes.
- [switch-after-outage-omits-skips](bugs/switch-after-outage-omits-skips.md): A player that switches renditions just after an outage of all edges may log only a gap.
- [switch-keeps-earlier-keyframe-held](bugs/switch-keeps-earlier-keyframe-held.md): A step down at a later keyframe made the player skip the interval that it held.
- [too-few-stripes-to-locate-errors](bugs/too-few-stripes-to-locate-errors.md): Without an audit, a player can skip a chunk that has exactly 20 intact stripes among corrupt ones. *Open.*
- [unlogged-and-needless-skips-around-switches](bugs/unlogged-and-needless-skips-around-switches.md): Around a switch, a player could skip a delivered chunk, omit video without a `gap`, or leave a chunk unlogged.
- [unproven-skip-is-guessed](bugs/unproven-skip-is-guessed.md): A chunk of a break was logged as a skip if only some of its stripes arrived.
- [untraced-schedule-failures](bugs/untraced-schedule-failures.md): Some random schedules break rules of admission and timeliness for unknown causes. *Open.*
- [updates-flood-in-a-stall](bugs/updates-flood-in-a-stall.md): While the input stalled and an edge drained, a player sent over 1,000 updates a second.
- [viewers-stay-on-rendition-without-video](bugs/viewers-stay-on-rendition-without-video.md): Viewers never left a rendition that had lost its video while its audio or tables continued.
- [viewers-wait-beside-idle-edges](bugs/viewers-wait-beside-idle-edges.md): Viewers waited at four full edges while other edges were idle.
- [viewers-without-fog-nodes-are-never-raised](bugs/viewers-without-fog-nodes-are-never-raised.md): At a full site with idle fog slots, viewers without fog nodes were never raised.
- [viewers-without-fog-nodes-wait](bugs/viewers-without-fog-nodes-wait.md): On a full cluster with a queue, later viewers overtake those without fog nodes indefinitely.
- [waiting-device-ends-admitted-session](bugs/waiting-device-ends-admitted-session.md): An account's waiting device took the bandwidth of its admitted one in a short outage.
- [waiting-viewer-blocks-all-joins](bugs/waiting-viewer-blocks-all-joins.md): One waiting viewer of a stream without input blocked the viewers behind it.
- [address-pool-defeats-nat-detection](bugs/address-pool-defeats-nat-detection.md): A NAT with a pool of addresses did not count as symmetric.
- [admission-before-a-partition-logs-the-break](bugs/admission-before-a-partition-logs-the-break.md): A player that is admitted just before a break logs chunks of that break as skips
- [admission-exceeds-datagram](bugs/admission-exceeds-datagram.md): An admission exceeded a datagram, and nobody could join.
- [bitrate-ceiling-freezes-admission](bugs/bitrate-ceiling-freezes-admission.md): Viewers with a bitrate ceiling or a slow line freeze the admission limit for 60 s.
- [cancelled-handshake-discards-stripes](bugs/cancelled-handshake-discards-stripes.md): A player that cancelled an idle handshake discarded stripes that had arrived
- [delayed-cutoff-query-logs-cdn-time](bugs/delayed-cutoff-query-logs-cdn-time.md): A player logs skips for its time on the CDN, or after a denial
- [edge-without-chunks-searches-whole-index](bugs/edge-without-chunks-searches-whole-index.md): An edge without chunks spent all its CPU time on searches of the index.
- [fog-node-with-many-tracks-refuses-players](bugs/fog-node-with-many-tracks-refuses-players.md): A fog node with over 25 fed tracks refused players, and above 40 requested no repair.
- [frozen-node-discards-its-backlog](bugs/frozen-node-discards-its-backlog.md): If all fog nodes stalled for 1 s, nearly all viewers skipped that second.
- [held-stripes-expire-in-a-backlog](bugs/held-stripes-expire-in-a-backlog.md): An overloaded edge stopped granted stripes of a low rendition.
- [misaligned-lowest-rendition-blocks-step-down](bugs/misaligned-lowest-rendition-blocks-step-down.md): If the lowest rendition is misaligned, a starved player gets no lower rendition at all.
- [misaligned-rendition-stops-joins](bugs/misaligned-rendition-stops-joins.md): After the highest rendition returns with other keyframes, no new viewer is admitted.
- [neighbor-queue-lowers-healthy-edge](bugs/neighbor-queue-lowers-healthy-edge.md): An edge without fog feeds lowered its capacity for its neighbor's queue.
- [new-viewers-overtake-the-queue](bugs/new-viewers-overtake-the-queue.md): New viewers pass waiting ones with the same network
- [one-retransmission-fails-the-tcp-probe](bugs/one-retransmission-fails-the-tcp-probe.md): One retransmission keeps a viewer on throttled UDP for 15 s
- [overloaded-edge-drops-every-handshake](bugs/overloaded-edge-drops-every-handshake.md): An overloaded edge answered no join, and handshakes kept it overloaded for 20 s.
- [pause-collapses-capacity-under-a-quota](bugs/pause-collapses-capacity-under-a-quota.md): After a pause, an edge with a CPU quota withdraws stripes that it could carry
- [paused-viewer-excludes-healthy-node](bugs/paused-viewer-excludes-healthy-node.md): After a pause of 5 s, a raised viewer excludes a healthy fog node
- [repairs-slow-the-end-of-a-backlog](bugs/repairs-slow-the-end-of-a-backlog.md): After a pause of all edges, repairs hold their backlog near 0.5 s for several seconds. *Open.*
- [retransmitted-announcement-misplaces-the-start](bugs/retransmitted-announcement-misplaces-the-start.md): A retransmitted announcement made a browser misjudge the live edge
- [skip-of-an-ended-session-names-another-track](bugs/skip-of-an-ended-session-names-another-track.md): A skip of an ended session was reported in the next session
- [tcp-backlog-delays-the-skip-log](bugs/tcp-backlog-delays-the-skip-log.md): A player behind a long TCP queue logs a skip over 3 s late *Open.*
- [udp-blocked-in-handshake-delays-join](bugs/udp-blocked-in-handshake-delays-join.md): If UDP is blocked after a player's first datagrams, its join takes 6.5 s.
- [heavy-churn-carries-fewer-viewers](bugs/heavy-churn-carries-fewer-viewers.md): Under heavy churn, a full cluster carries about 0.7% fewer viewers. *Open.*
- [misaligned-viewers-freeze-admission](bugs/misaligned-viewers-freeze-admission.md): Viewers below a misaligned rendition freeze the admission limit for 60 s. *Open.*
- [small-edges-oscillate-after-a-shortage](bugs/small-edges-oscillate-after-a-shortage.md): On edges of three streams, viewers are restored and lowered in a loop after a shortage. *Open.*

### Access

- [account-change-drops-chunks-unlogged](bugs/account-change-drops-chunks-unlogged.md): A token of another account drops chunks without a `skip` event.
- [account-change-replays-previous-epoch](bugs/account-change-replays-previous-epoch.md): After a change of account near a failover, a player replayed chunks and logged others twice or not at all.
- [account-list-revokes-nobody](bugs/account-list-revokes-nobody.md): `revoke-accounts` confirmed the names of a list with CRLF, and revoked nobody.
- [allow-origin-refuses-its-own-advice](bugs/allow-origin-refuses-its-own-advice.md): `play --listen` advised `--allow-origin null`, which the option refused.
- [any-page-reads-the-gateway](bugs/any-page-reads-the-gateway.md): Any web page on the viewer's machine could read the CMAF gateway.
- [any-site-sends-verdicts](bugs/any-site-sends-verdicts.md): Any site could keep any account out of any edge with a forged verdict.
- [audit-omits-parts-of-requests](bugs/audit-omits-parts-of-requests.md): An operator could hide a control from the audit log, which also omitted zeros and named the wrong site.
- [bracketed-name-revokes-another-account](bugs/bracketed-name-revokes-another-account.md): `revoke-accounts "[alice]"` revoked the account `alice`.
- [content-key-decrypts-next-match](bugs/content-key-decrypts-next-match.md): The content keys of one match decrypted the start of the next.
- [edge-without-catalog-refuses-restricted-lease](bugs/edge-without-catalog-refuses-restricted-lease.md): An edge without a catalog did not adopt the lease of a token that lists streams.
- [empty-key-set-keeps-withdrawn-key](bugs/empty-key-set-keeps-withdrawn-key.md): A withdrawn login key stayed valid if the new key set had no usable key, or over 32.
- [errors-quote-secrets](bugs/errors-quote-secrets.md): Configuration errors quoted a misspelled key's secret, and a URL's password.
- [expired-token-joins-stream-with-new-name](bugs/expired-token-joins-stream-with-new-name.md): An expired token joined the next match if its stream had a new name.
- [expired-token-plays-next-match-from-fog](bugs/expired-token-plays-next-match-from-fog.md): A player with an expired token watched the next match from its fog nodes.
- [expired-tokens-block-shared-address](bugs/expired-tokens-block-shared-address.md): Players with expired tokens kept valid viewers of their address out.
- [fast-clock-locks-out-viewers](bugs/fast-clock-locks-out-viewers.md): One edge's fast clock at start-match locked valid viewers out of all sites.
- [firewall-evades-stream-limit](bugs/firewall-evades-stream-limit.md): With a firewall, 24 unmodified players shared a limit of 4 streams.
- [forged-dtls-flight-ends-handshake](bugs/forged-dtls-flight-ends-handshake.md): One forged DTLS record ended a handshake, and a fragmented key exchange was ignored.
- [gateway-denies-restored-account](bugs/gateway-denies-restored-account.md): A home gateway refuses a restored account once.
- [gateway-keeps-outdated-scheduler](bugs/gateway-keeps-outdated-scheduler.md): A home gateway never left a scheduler that could not judge a revocation.
- [hs256-by-default](bugs/hs256-by-default.md): By default, every site held a key that issues viewer tokens.
- [lost-catalog-discloses-next-key](bugs/lost-catalog-discloses-next-key.md): An edge that lost the catalog at a rename gave the next match's key to earlier viewers.
- [match-end-during-account-change-omits-skips](bugs/match-end-during-account-change-omits-skips.md): If `end-match` falls between the two sessions of an account change, the player omits the match's last skips.
- [modified-player-exceeds-its-share](bugs/modified-player-exceeds-its-share.md): A modified player could hold four streams, close a fog node to joins, and list more homes after a restart.
- [moved-origin-confirms-empty-controls](bugs/moved-origin-confirms-empty-controls.md): A moved lone origin confirmed empty controls, and a revoked account played.
- [moved-origin-reuses-recent-content-key](bugs/moved-origin-reuses-recent-content-key.md): A lone origin that moves within minutes of its last start can reuse a content key of the previous match.
- [name-with-dash-h-prints-help](bugs/name-with-dash-h-prints-help.md): A name that started with `-h` made `revoke-accounts` print its help and exit with 0.
- [named-viewer-plays-renamed-track](bugs/named-viewer-plays-renamed-track.md): A viewer who had selected a stream by name played the stream that took its track.
- [new-secret-restores-revoked-nodes](bugs/new-secret-restores-revoked-nodes.md): A cluster secret that was replaced without a rotation discarded the revocations of nodes and accounts.
- [new-secret-restores-revoked-operator](bugs/new-secret-restores-revoked-operator.md): A new cluster secret restored revoked operators.
- [new-token-ignored-for-five-minutes](bugs/new-token-ignored-for-five-minutes.md): A new token that listed the stream was ignored for 5 minutes.
- [offline-account-change-logs-wrong-skips](bugs/offline-account-change-logs-wrong-skips.md): A player that changes its account while it is offline can omit skips, or log a break as skips.
- [overflow-url-outlasts-revocation](bugs/overflow-url-outlasts-revocation.md): An overflow URL served a revoked account for up to 4 hours.
- [overflow-url-serves-next-match](bugs/overflow-url-serves-next-match.md): An overflow URL of one match played the next from the CDN.
- [packager-serves-unsigned-paths](bugs/packager-serves-unsigned-paths.md): The packager served paths without a signature by default.
- [plain-http-key-set-off-loopback](bugs/plain-http-key-set-off-loopback.md): `jwks_url` accepted plain HTTP for a host such as `127.0.0.1.example.com`.
- [player-ignores-schedulers-revocation](bugs/player-ignores-schedulers-revocation.md): A revoked player that reached no edge kept playing, although its scheduler denied it.
- [players-figures-unchecked](bugs/players-figures-unchecked.md): A few clients could make status show millions of skips.
- [queued-viewer-denied-after-restart](bugs/queued-viewer-denied-after-restart.md): A queued viewer whose token had expired was denied after a rolling restart.
- [queued-viewer-denied-with-token-for-other-streams](bugs/queued-viewer-denied-with-token-for-other-streams.md): A queued viewer whose new token no longer listed the stream was denied after a rolling restart.
- [released-edge-lease-ends-running-match](bugs/released-edge-lease-ends-running-match.md): Upgrading a released edge ended the running match for its viewers with expired tokens.
- [removed-login-key-joins-next-match](bugs/removed-login-key-joins-next-match.md): A token whose login key was removed joined the next match.
- [rename-with-new-track-ids-strands-viewers](bugs/rename-with-new-track-ids-strands-viewers.md): A rename that changed the track ids stopped the viewers for good.
- [rename-withholds-overflow-url](bugs/rename-withholds-overflow-url.md): After a rename, edges no longer offered a third-party overflow URL.
- [repeated-start-match-stops-viewers](bugs/repeated-start-match-stops-viewers.md): A repeated start-match stopped viewers in the middle of the match.
- [replaced-enrolment-secret-keeps-tokens](bugs/replaced-enrolment-secret-keeps-tokens.md): Replacing a leaked enrolment secret, even with a rotation, ended no access.
- [required-subject-matches-one-word](bugs/required-subject-matches-one-word.md): `required_claim = "sub"` with the value `smith` admitted the account `john smith`.
- [restore-looks-like-first-deployment](bugs/restore-looks-like-first-deployment.md): If no machine with the cluster's controls answered, a restored cluster could admit revoked accounts.
- [resumed-device-stops-running-stream](bugs/resumed-device-stops-running-stream.md): A device that resumed after 17 to 25 s stopped the stream that the viewer had moved to.
- [returning-origin-reuses-content-keys](bugs/returning-origin-reuses-content-keys.md): A lone origin that moves back to its old disk later reuses the content keys of its replacement.
- [returning-viewer-denied-on-reused-track](bugs/returning-viewer-denied-on-reused-track.md): A returning viewer with an unrestricted token was denied for good.
- [returning-viewer-ignores-queue-lease](bugs/returning-viewer-ignores-queue-lease.md): A returning viewer with an expired token was denied if the keys were rotated while it was queued.
- [reused-origin-confirms-empty-controls](bugs/reused-origin-confirms-empty-controls.md): An origin on another cluster's former machine confirmed empty controls.
- [revoked-account-plays-from-cdn](bugs/revoked-account-plays-from-cdn.md): A revoked account's CMAF player continued from the CDN.
- [revoked-device-plays-behind-gateway](bugs/revoked-device-plays-behind-gateway.md): Behind a home gateway, a revoked account played until its token expired.
- [rollback-ends-match-for-early-viewers](bugs/rollback-ends-match-for-early-viewers.md): A rollback ended the match for viewers who had joined in its first second.
- [rollback-resets-match-serials](bugs/rollback-resets-match-serials.md): A rollback reset the match serials, so an expired token watched a later match.
- [rolling-restart-prolongs-content-key](bugs/rolling-restart-prolongs-content-key.md): A rolling restart of three origins prolonged the content key, and a revoked player's access.
- [rotation-keeps-forged-fog-tokens](bugs/rotation-keeps-forged-fog-tokens.md): After a leak of the cluster secret, a rotation keeps or renews a thief's fog token.
- [rotation-stops-offline-viewer](bugs/rotation-stops-offline-viewer.md): A viewer with an expired token is denied if it is offline between the last two steps of a rotation. *A stated limit.*
- [scheduler-ignores-released-edge-lease](bugs/scheduler-ignores-released-edge-lease.md): After a match change, new schedulers gave no fog nodes to the viewers of an edge of 0.2.0.
- [stale-verdict-admits-revoked-account](bugs/stale-verdict-admits-revoked-account.md): While the packagers failed, nginx gave a revoked account later video.
- [strangers-hold-all-tcp-connections](bugs/strangers-hold-all-tcp-connections.md): Sixteen addresses without a token could hold all of an edge's TCP connections.
- [stream-limit-after-edge-outage](bugs/stream-limit-after-edge-outage.md): After an outage of all edges, the stream limit can stop the earlier stream.
- [stream-limit-off-while-scheduler-is-down](bugs/stream-limit-off-while-scheduler-is-down.md): The stream limit was not enforced while the account's scheduler was down.
- [stream-limit-stops-earlier-stream](bugs/stream-limit-stops-earlier-stream.md): After a scheduler's outage, the stream limit stopped the earlier stream.
- [stream-limit-stops-only-stream](bugs/stream-limit-stops-only-stream.md): After a server's pause, the stream limit stopped an account's only stream.
- [timeout-counted-as-catch-up](bugs/timeout-counted-as-catch-up.md): A server that heard no peer for 2 s admitted viewers under its old controls.
- [token-for-other-streams-extends-lease](bugs/token-for-other-streams-extends-lease.md): A token that no longer listed a stream extended the lease of that stream.
- [token-of-another-account-ignored](bugs/token-of-another-account-ignored.md): A running player ignored the token of another account.
- [token-plays-renamed-stream](bugs/token-plays-renamed-stream.md): A token for one stream played another after the origin renamed the track's stream.
- [unknown-track-gets-later-keys](bugs/unknown-track-gets-later-keys.md): An update with an unknown track id got the content keys of later matches.
- [valid-account-stopped-as-revoked](bugs/valid-account-stopped-as-revoked.md): A valid account was stopped as revoked.
- [wait-without-catalog-outlasts-token](bugs/wait-without-catalog-outlasts-token.md): A viewer who waits while no edge has a catalog is denied once its token expires. *A stated limit.*
- [waiting-page-stays-denied](bugs/waiting-page-stays-denied.md): A waiting page stayed denied after its new token was accepted.
- [denied-player-leaves-requests-unanswered](bugs/denied-player-leaves-requests-unanswered.md): The requests of a denied player stay unanswered for over 5 s
- [home-gateway-ignores-shorter-renewal](bugs/home-gateway-ignores-shorter-renewal.md): A home gateway confirmed a renewal that expires sooner than the first token, but ignored it.
- [revoked-player-stays-on-cdn](bugs/revoked-player-stays-on-cdn.md): A player that is revoked while its stream has no chunks keeps playing from the CDN.
- [suspended-player-misses-revocation](bugs/suspended-player-misses-revocation.md): A player that has left the stream serves a revoked account until its return. *Open.*
- [replaced-secret-admits-revoked-account](bugs/replaced-secret-admits-revoked-account.md): After a replaced `cluster_secret`, a new site admits a revoked account if no origin has the revocation. *Open.*

### Operation

- [added-files-are-unreadable](bugs/added-files-are-unreadable.md): `deploy` installed an added file that the service could not read.
- [arguments-read-as-octal-or-zero](bugs/arguments-read-as-octal-or-zero.md): `--site 010` selected site 8, and an empty value selected 0.
- [audit-entry-lost-after-full-disk](bugs/audit-entry-lost-after-full-disk.md): After a full disk, the next confirmed control was missing from the audit log.
- [audit-omits-site-and-older-entries](bugs/audit-omits-site-and-older-entries.md): `fogrelay audit` named no drained site, and read only the last 512 KiB of each log.
- [audit-repeats-controls-of-mixed-releases](bugs/audit-repeats-controls-of-mixed-releases.md): `audit` printed a control twice if it had reached servers of bb1ba53 and of a later release.
- [backup-reinstalls-etcd-certificates](bugs/backup-reinstalls-etcd-certificates.md): A backup reinstalled etcd certificates that had been renewed since.
- [catch-up-never-ends-during-changes](bugs/catch-up-never-ends-during-changes.md): A restarted edge was ready, but admitted nobody while a script revoked accounts.
- [chunk-counts-capped](bugs/chunk-counts-capped.md): `report` and `status` cap the chunks of an outage or a fast stream.
- [concurrent-drains-empty-the-cluster](bugs/concurrent-drains-empty-the-cluster.md): Two concurrent drains took the last ready edge out of service.
- [concurrent-rotations-split-keys](bugs/concurrent-rotations-split-keys.md): Two simultaneous rotations both exited with 0, and left key files that the servers did not use.
- [counts-lost-in-edge-crash](bugs/counts-lost-in-edge-crash.md): An edge's crash loses counts of `report`, `status` and the operations page.
- [delay-omits-keyframe-hold](bugs/delay-omits-keyframe-hold.md): The reported delay omits the keyframe hold.
- [delayed-control-reverts-its-undo](bugs/delayed-control-reverts-its-undo.md): A control that had timed out arrived late, and reverted its own undo on every server.
- [deploy-fails-after-package-removal](bugs/deploy-fails-after-package-removal.md): `deploy` failed at every run once a former machine's package was removed.
- [deploy-overwrites-running-keys](bugs/deploy-overwrites-running-keys.md): `configure` without `keys/` created new keys, and `deploy` overwrote those of the running cluster.
- [deploy-restores-older-key-files](bugs/deploy-restores-older-key-files.md): `deploy` replaced the login key and the operators' keys with those of an older backup.
- [drain-after-origin-restart](bugs/drain-after-origin-restart.md): Just after an origin's restart, the last working edge could be drained.
- [drain-refused-after-origin-move](bugs/drain-refused-after-origin-move.md): After a lone origin had moved, `drain` refused every site.
- [enrolled-node-ignores-service-after-restore](bugs/enrolled-node-ignores-service-after-restore.md): An enrolled node ignored the enrolment service after the servers were restored from a backup.
- [etcd-membership-not-maintained](bugs/etcd-membership-not-maintained.md): A moved, replaced or restored origin left etcd without redundancy, and nothing reported it.
- [etcd-not-restarted](bugs/etcd-not-restarted.md): etcd kept its old certificates, and stayed down after a boot with a late address.
- [evicted-undo-lets-old-control-return](bugs/evicted-undo-lets-old-control-return.md): After 60,000 undone controls, a returning edge ended the running match everywhere.
- [failed-configure-is-deployed](bugs/failed-configure-is-deployed.md): `deploy` copied the invalid file that a failed `configure` had left.
- [first-cluster-file-unreadable](bugs/first-cluster-file-unreadable.md): After a first `deploy` with a umask of 027 or 077, no origin starts.
- [first-deployment-waits-for-absent-site](bugs/first-deployment-waits-for-absent-site.md): A first deployment admits nobody while one of two sites is off, if `configure` ran twice.
- [fleet-wakes-late-after-outage](bugs/fleet-wakes-late-after-outage.md): The fleet needed 45 s to wake if all schedulers had been stopped and one stayed down.
- [fog-token-lost-at-version-change](bugs/fog-token-lost-at-version-change.md): An upgrade or a rollback after a rotation locked a running fog node out.
- [former-origin-keeps-keys-and-runs](bugs/former-origin-keeps-keys-and-runs.md): A machine that had lost a role kept running it, and received its new keys.
- [idle-edge-reported-as-lost](bugs/idle-edge-reported-as-lost.md): After an upgrade from 0.4.0, an edge that had had no viewer was reported to have lost its state directory.
- [idle-fleet-accepted-during-match](bugs/idle-fleet-accepted-during-match.md): `idle-fleet` was accepted during a match while no origin answered.
- [incidents-merged](bugs/incidents-merged.md): The history merges an outage into a harmless incident, and lacks its viewers.
- [large-controls-file-blocks-rollback](bugs/large-controls-file-blocks-rollback.md): A large `controls.json` of 0.2.0 blocked a later rollback to bb1ba53.
- [last-update-counts-in-doubt](bugs/last-update-counts-in-doubt.md): A viewer's last update before a fault can count twice, or not at all. *Open.*
- [late-first-start-reported-as-lost](bugs/late-first-start-reported-as-lost.md): An edge of a new cluster that first started over 60 s after another was reported to lack records.
- [limit-of-accounts-cannot-be-revoked](bugs/limit-of-accounts-cannot-be-revoked.md): `revoke-accounts` refused the documented 10,000 accounts if they were UUIDs.
- [loader-joins-another-stream](bugs/loader-joins-another-stream.md): A loader for the second match joined the first stream, and reported `delivering`.
- [manifest-downgrades-firmware](bugs/manifest-downgrades-firmware.md): A finished update downgraded newer firmware.
- [moved-origin-changes-track-ids](bugs/moved-origin-changes-track-ids.md): Moving or rolling back a lone origin gave a control to another track.
- [new-admin-ip-stops-services](bugs/new-admin-ip-stops-services.md): `deploy` stopped all services of a machine whose `admin_ip` had changed.
- [new-cluster-file-discards-renewed-token](bugs/new-cluster-file-discards-renewed-token.md): A new `cluster.toml` made a fog node discard its renewed token.
- [no-critical-alert-in-total-outage](bugs/no-critical-alert-in-total-outage.md): No critical alert fired while no viewer got video.
- [no-start-without-ipv6](bugs/no-start-without-ipv6.md): On a kernel without IPv6, a site with a host name ended each fog node and player at its start.
- [nodes-counted-twice-after-new-site](bugs/nodes-counted-twice-after-new-site.md): Fog nodes that were off while a site was added counted twice in `status`.
- [old-operator-file-gives-partial-totals](bugs/old-operator-file-gives-partial-totals.md): `status` and `fleet export` silently omitted a site that the operator file lacked.
- [older-commands-misread-upgraded-servers](bugs/older-commands-misread-upgraded-servers.md): The commands of 0.4.0 misread upgraded servers and their files. *Open.*
- [one-stopped-stream-raises-no-alert](bugs/one-stopped-stream-raises-no-alert.md): No alert fired if one of several streams stopped.
- [operator-figures-mislead](bugs/operator-figures-mislead.md): The operations page, `status` and the bench summary had misleading figures.
- [origin-misses-start-match-of-released-edges](bugs/origin-misses-start-match-of-released-edges.md): Edges that were upgraded from bb1ba53 ended the running match.
- [overflow-url-in-public-cluster-file](bugs/overflow-url-in-public-cluster-file.md): `configure` put `overflow_url` into the public `cluster.toml`.
- [overwritten-prefix-database-kills-scheduler](bugs/overwritten-prefix-database-kills-scheduler.md): Overwriting an `.mmdb` prefix file during a reload killed the scheduler.
- [own-host-name-unreachable](bugs/own-host-name-unreachable.md): A server could not reach another on its own machine by the machine's name.
- [past-denial-fails-preflight](bugs/past-denial-fails-preflight.md): One past bad token made a healthy cluster fail `preflight`.
- [plan-errs-by-13-percent](bugs/plan-errs-by-13-percent.md): `fogrelay plan` errs by up to 13% in random scenarios. *Open.*
- [prefix-table-reads-placeholders-as-names](bugs/prefix-table-reads-placeholders-as-names.md): The prefix table read `#N/A` and `NULL` as names.
- [preflight-passes-when-viewers-cannot-play](bugs/preflight-passes-when-viewers-cannot-play.md): `preflight` and `status --fail-on-critical` passed when viewers could not play.
- [refused-node-listed-offline](bugs/refused-node-listed-offline.md): A running fog node with a retired token was listed as offline.
- [rehearsal-keeps-real-viewers-waiting](bugs/rehearsal-keeps-real-viewers-waiting.md): A real viewer waited for as long as a rehearsal ran.
- [rehearsal-passes-with-stopped-stream](bugs/rehearsal-passes-with-stopped-stream.md): `rehearse` passed although the stream stopped or viewers were evicted.
- [renewed-token-lost-on-full-disk](bugs/renewed-token-lost-on-full-disk.md): A fog node whose disk was full during a rotation never stored its renewed token.
- [repeated-switch-encoder-switches-back](bugs/repeated-switch-encoder-switches-back.md): A repeated `switch-encoder` switched back to the first encoder.
- [replaced-origin-leaves-no-redundancy](bugs/replaced-origin-leaves-no-redundancy.md): After the documented replacement of an origin, one crash stopped the stream.
- [report-blocks-controls](bugs/report-blocks-controls.md): `report` blocks an edge's controls, and fails on a full disk.
- [report-misplaces-viewer-time](bugs/report-misplaces-viewer-time.md): `report` counts a break as waiting, the CDN as waiting, and an outage as nothing.
- [report-omits-last-counts](bugs/report-omits-last-counts.md): `report` omits the last plays and skips of each match.
- [report-omits-sites-silently](bugs/report-omits-sites-silently.md): `report` and `sessions` omit a removed site or a lost disk, and exit with 0.
- [report-period-omits-incidents](bugs/report-period-omits-incidents.md): `report` omits the end of a match, or its incidents.
- [restore-before-rotation-forgets-machines](bugs/restore-before-rotation-forgets-machines.md): With a backup from before a rotation, `deploy` left all former machines running.
- [restore-forgets-former-machines](bugs/restore-forgets-former-machines.md): After a restore, `deploy` never stopped a role that moved in the same step.
- [restore-forgets-offline-machines](bugs/restore-forgets-offline-machines.md): After a restore, `deploy` never stopped a former machine that had been off.
- [restore-leaves-former-origin-running](bugs/restore-leaves-former-origin-running.md): After a restore, `deploy` left a former origin running, and gave its successor an older key.
- [restore-reinstalls-replaced-login-key](bugs/restore-reinstalls-replaced-login-key.md): After a restore, `configure` and `deploy` reinstalled a replaced login key.
- [restored-keys-count-as-first-deployment](bugs/restored-keys-count-as-first-deployment.md): After a restore, a moved origin can count as a first deployment, and a new site admits revoked accounts.
- [restored-keys-reset-site-list-version](bugs/restored-keys-reset-site-list-version.md): With only the backup of `keys/`, the site list's version restarted at 0.
- [retirement-locks-out-idle-nodes](bugs/retirement-locks-out-idle-nodes.md): Retiring the fog tokens locked out idle nodes that had failed to fetch a site list.
- [retried-source-error-is-critical](bugs/retried-source-error-is-critical.md): One retried HTTP 503 of a source was a critical problem.
- [reused-machine-keeps-foreign-controls](bugs/reused-machine-keeps-foreign-controls.md): A reused machine kept another cluster's controls, or another site's drain.
- [rollback-cannot-read-controls](bugs/rollback-cannot-read-controls.md): After a rollback, no server started once `controls.json` exceeded 1 MiB.
- [rollback-locks-out-fog-nodes](bugs/rollback-locks-out-fog-nodes.md): After the documented rollback to 0.3.0, no fog node connected.
- [rollback-selects-wrong-program](bugs/rollback-selects-wrong-program.md): A rollback blocked a later fix, skipped the last working program, or followed a full disk.
- [rollout-counts-cdn-viewers-as-waiting](bugs/rollout-counts-cdn-viewers-as-waiting.md): During a rollout, viewers that played from the CDN counted as waiting.
- [rotation-fails-while-machine-is-off](bugs/rotation-fails-while-machine-is-off.md): With one machine off, keys could not be rotated, and nothing could be deployed.
- [rotation-omits-unlisted-site](bugs/rotation-omits-unlisted-site.md): `rotate` succeeded although a site that the operator file lacked kept the old keys.
- [rotation-succeeds-without-any-server](bugs/rotation-succeeds-without-any-server.md): `rotate --skip-unreachable` exited with 0 although no server had the keys.
- [second-upgrade-ends-match-on-cdn](bugs/second-upgrade-ends-match-on-cdn.md): After a second upgrade from bb1ba53, the origin's stored `end-match` ended a running match on the CDN.
- [second-upgrade-restores-old-controls](bugs/second-upgrade-restores-old-controls.md): A second upgrade after a rollback ended the running match, and undid revocations.
- [sessions-adds-earlier-chunks](bugs/sessions-adds-earlier-chunks.md): `sessions` added a player's earlier chunks to the first record of its range.
- [sessions-lose-first-minute](bugs/sessions-lose-first-minute.md): An edge's crash removes a session's first or last minute from `sessions`.
- [short-overlap-locks-out-idle-nodes](bugs/short-overlap-locks-out-idle-nodes.md): `rotate --retire-fog-tokens` with a short overlap locked out running nodes that idled.
- [silent-revoked-node-stays-in-service](bugs/silent-revoked-node-stays-in-service.md): A revoked fog node was fed and assigned until its next message.
- [site-list-rejected-after-rotation](bugs/site-list-rejected-after-rotation.md): A fog node that restarted during a download kept rejecting a site list from before a rotation.
- [skip-counter-keeps-withdrawn-offer](bugs/skip-counter-keeps-withdrawn-offer.md): The counter of skips keeps an offer that the player has withdrawn.
- [status-hides-control-difference](bugs/status-hides-control-difference.md): `status` hid a lasting difference of controls while any other control changed.
- [status-miscounts-viewers](bugs/status-miscounts-viewers.md): `status` counts absent, stalled and waiting viewers wrongly.
- [status-misses-skips-and-full-disks](bugs/status-misses-skips-and-full-disks.md): `status` missed skipping viewers and full disks, and `fleet list` did not say that it was incomplete.
- [status-shows-unknown-as-started](bugs/status-shows-unknown-as-started.md): `status` reported a started match and an awake fleet when no server could tell.
- [status-times-out-with-many-revocations](bugs/status-times-out-with-many-revocations.md): With 10,000 revoked accounts, `status` reported healthy servers as unreachable at 300 sites.
- [test-overwrites-system-configuration](bugs/test-overwrites-system-configuration.md): `make test` as root overwrote the files in `/etc/fogrelay`.
- [track-omits-viewers-of-older-edges](bugs/track-omits-viewers-of-older-edges.md): During an upgrade, `status` showed 0 viewers on a track that edges of 0.4.0 served.
- [two-signatures-of-one-site-list](bugs/two-signatures-of-one-site-list.md): `set-sites` repeated after a rotation left the edges with different controls for good.
- [unattended-update-stops-at-prompt](bugs/unattended-update-stops-at-prompt.md): The manual's update script stopped at dpkg's question about a changed configuration file.
- [unknown-operator-revoked](bugs/unknown-operator-revoked.md): `revoke-operator` confirmed a name that no operator has.
- [up-prints-invalid-play-command](bugs/up-prints-invalid-play-command.md): For a CMAF input, `up` printed a `play` command that fails.
- [account-left-in-partition-loses-counts](bugs/account-left-in-partition-loses-counts.md): `sessions` lacked the last counts of an account that a player had left during a partition.
- [edge-crash-doubles-starts](bugs/edge-crash-doubles-starts.md): `report` counted 17 starts for 10 players, if their edge died within 4 s of the join.
- [restore-destroys-signing-seed](bugs/restore-destroys-signing-seed.md): After a restore, `deploy` overwrote the only current signing seed, and exited with 0.
- [set-sites-refused-without-controls](bugs/set-sites-refused-without-controls.md): After the loss of a site and of a lone origin's disk, nobody was admitted, and `set-sites` refused to remove that site.
- [site-list-too-small-for-host-names](bugs/site-list-too-small-for-host-names.md): `set-sites` refused 1,400 sites with host names.
- [switch-encoder-succeeds-without-switch](bugs/switch-encoder-succeeds-without-switch.md): `switch-encoder` exited with 0 although the old encoder stayed the primary.
- [tcp-viewers-exhaust-descriptors](bugs/tcp-viewers-exhaust-descriptors.md): TCP viewers took all descriptors of an edge.
- [unannounced-site-passes-preflight](bugs/unannounced-site-passes-preflight.md): `preflight` passes with a site that homes do not know, and `drain` then closes the only edge that they know.
- [unresolved-origin-stops-servers](bugs/unresolved-origin-stops-servers.md): No server started while the name of one of three origins had no address.
- [rotation-refused-after-replaced-secret](bugs/rotation-refused-after-replaced-secret.md): After a replaced `cluster_secret`, no rotation works, and the attempt blocks every later `deploy`.
- [switch-encoder-checks-only-first-track](bugs/switch-encoder-checks-only-first-track.md): `switch-encoder` exits with 0 although only the first rendition has switched. *Open.*

### Accounting

- [adjacent-removed-sites-lose-credit](bugs/adjacent-removed-sites-lose-credit.md): Removing two sites with adjacent ids omitted the first one's credit, and the export exited with 0.
- [bytes-to-wrong-match](bugs/bytes-to-wrong-match.md): An ended match received another stream's bytes, and simultaneous matches shared one name.
- [counts-lost-with-home-edge](bugs/counts-lost-with-home-edge.md): Chunk counts in a lost update are not repeated if the player never returns to that edge.
- [credit-lost-for-excluded-nodes](bugs/credit-lost-for-excluded-nodes.md): Excluded fog nodes kept the viewers that nobody else could take, and earned nothing.
- [credit-lost-when-node-changes-scheduler](bugs/credit-lost-when-node-changes-scheduler.md): Subscriptions earned nothing once their fog node had changed its scheduler.
- [credit-lost-when-site-is-removed](bugs/credit-lost-when-site-is-removed.md): Removing a site ended the credit of its nodes' running subscriptions.
- [credit-lost-with-lost-report-or-old-receipt](bugs/credit-lost-with-lost-report-or-old-receipt.md): Credit was lost with a lost report, and after 12 hours of one subscription.
- [credit-lost-with-short-receipt-interval](bugs/credit-lost-with-short-receipt-interval.md): A `receipt_interval_ms` below 2,000 discarded a share of all credit.
- [credit-to-unknown-isp-in-drain](bugs/credit-to-unknown-isp-in-drain.md): A restart during a drain credited the site's bytes to the ISP `(unknown)`.
- [deleted-delivery-file-returns](bugs/deleted-delivery-file-returns.md): A deleted delivery file returned from the checkpoint.
- [delivery-write-failure-not-reported](bugs/delivery-write-failure-not-reported.md): A scheduler's full disk showed nowhere, and a restart then lost all credit since it filled.
- [drain-succeeds-without-copy](bugs/drain-succeeds-without-copy.md): A site could be drained and removed while its delivery files had no copy, and the export exited with 0.
- [drained-scheduler-still-gets-credit](bugs/drained-scheduler-still-gets-credit.md): `drain` returned while players still requested credit at that site.
- [export-counts-server-twice](bugs/export-counts-server-twice.md): An export counted one server twice if an admin address led to the wrong server.
- [export-names-a-copied-removed-site](bugs/export-names-a-copied-removed-site.md): The export can name a removed site as uncopied although nothing is missing. *Open.*
- [export-omits-removed-site](bugs/export-omits-removed-site.md): An export omitted all credit of a removed site, and exited with 0.
- [exports-differ-from-kernel-count](bugs/exports-differ-from-kernel-count.md): Exports had 97% of the kernel's count with paused players, and 114% for edges under link faults.
- [final-receipts-beyond-quota-lost](bugs/final-receipts-beyond-quota-lost.md): A scheduler dropped a failed node's last receipts if the account's quota was late.
- [flipped-bit-replaces-copy](bugs/flipped-bit-replaces-copy.md): A flipped bit in a delivery file was exported, and replaced the intact copy.
- [last-report-goes-to-next-match](bugs/last-report-goes-to-next-match.md): A report that arrives after `start-match` counts for the new match.
- [last-request-of-match-counts-twice](bugs/last-request-of-match-counts-twice.md): The last credit request of a match counted twice if the scheduler restarted in the break.
- [last-session-record-lacks-stripes](bugs/last-session-record-lacks-stripes.md): `sessions` showed "0/0" stripes if a viewer left at the start of a minute.
- [last-skips-lost-during-transport-change](bugs/last-skips-lost-during-transport-change.md): `sessions` lacked the last skips of a player that exited during a change of transport.
- [lost-disk-is-not-exported](bugs/lost-disk-is-not-exported.md): After the only site, or two neighbors, had lost their disks, the export omitted their credit and exited with 0.
- [lost-disk-loses-credit](bugs/lost-disk-loses-credit.md): A lost disk cost a scheduler's last minute and all of an edge's figures, and let receipts count twice.
- [lost-request-after-restart-loses-credit](bugs/lost-request-after-restart-loses-credit.md): One lost packet after a scheduler's restart lost a player's credit of the whole downtime.
- [lost-update-loses-counts](bugs/lost-update-loses-counts.md): A player's counts of played and skipped chunks were lost with an update that the network dropped.
- [match-name-lost-among-many-streams](bugs/match-name-lost-among-many-streams.md): After 128 stream names, a match's fog bytes were stored as (unknown).
- [modified-player-signs-for-nothing](bugs/modified-player-signs-for-nothing.md): A modified player signs for up to 25 Mbps that nobody has sent. *Open.*
- [new-enrolment-discards-receipts](bugs/new-enrolment-discards-receipts.md): A node that fetched a changed enrolment in a scheduler's outage discarded its receipts.
- [new-scheduler-drops-first-request](bugs/new-scheduler-drops-first-request.md): The scheduler of a new site dropped a player's first request for credit.
- [node-restart-loses-receipts](bugs/node-restart-loses-receipts.md): A fog node that restarted while its scheduler was down lost all its receipts.
- [partitioned-site-is-removed-without-copy](bugs/partitioned-site-is-removed-without-copy.md): If a site was removed while it was cut off from the next one, the export omitted its uncopied files and exited with 0.
- [policer-reported-as-shortage](bugs/policer-reported-as-shortage.md): A viewer behind a policer is occasionally reported as lowered for lack of capacity. *Open.*
- [quota-broken-by-wrong-date](bugs/quota-broken-by-wrong-date.md): One start with a clock in the future doubled the owner's quota, and then stopped its renewal.
- [receipts-expire-early](bugs/receipts-expire-early.md): An outage of 9 minutes lost up to 43% of the held receipts.
- [restart-after-rotation-loses-credit](bugs/restart-after-rotation-loses-credit.md): A scheduler that restarts just after a short key rotation refused the open receipts.
- [reused-machine-doubles-credit](bugs/reused-machine-doubles-credit.md): A machine that became another site doubled its former site's credit.
- [rollback-ends-credit](bugs/rollback-ends-credit.md): After a rollback of the sites, the running subscriptions of new players earned no credit.
- [rollback-to-first-release-ends-credit](bugs/rollback-to-first-release-ends-credit.md): A rollback to bb1ba53 during a match ends the credit of running subscriptions.
- [rotation-in-partition-loses-credit](bugs/rotation-in-partition-loses-credit.md): A rotation during a partition invalidated the held receipts.
- [session-records-deleted-by-wrong-clock](bugs/session-records-deleted-by-wrong-clock.md): An edge that started with a clock 8 days ahead deleted all session records.
- [session-records-lost-with-subdirectory](bugs/session-records-lost-with-subdirectory.md): A subdirectory in `sessions/` made an edge lose every minute of records.
- [sessions-blame-edge-for-slow-line](bugs/sessions-blame-edge-for-slow-line.md): `sessions` said that an idle edge lacked capacity when the viewer's own line was slow.
- [sessions-lack-last-skips](bugs/sessions-lack-last-skips.md): `sessions` and `status` lacked the chunks at the end of each session.
- [sessions-lose-skips-while-waiting](bugs/sessions-lose-skips-while-waiting.md): `sessions` lost about 80% of the skips of a viewer who waited for readmission.
- [sessions-omit-players-beyond-16](bugs/sessions-omit-players-beyond-16.md): `sessions` silently omitted an account's players beyond 16.
- [stolen-site-raises-credit](bugs/stolen-site-raises-credit.md): A stolen site could raise the previous site's credit for good, and can still forge receipts. *Open.*
- [stripe-in-transit-earns-nothing](bugs/stripe-in-transit-earns-nothing.md): A handover can leave one stripe without credit. *Open.*
- [uncredited-bytes-lost-at-match-end](bugs/uncredited-bytes-lost-at-match-end.md): Bytes that were still uncredited at the end of a match were lost.
- [uncredited-bytes-lost-at-session-end](bugs/uncredited-bytes-lost-at-session-end.md): Bytes that are still uncredited when a player exits are lost.
- [dead-edge-hides-viewers](bugs/dead-edge-hides-viewers.md): With one silent edge, an outage of the origin or a drain removes admitted viewers from `status` and `report`.
- [outdated-copy-hides-credit](bugs/outdated-copy-hides-credit.md): A site that returned with an empty disk restored an outdated copy, which hid its later credit from the export.
- [restore-credits-unknown-match](bugs/restore-credits-unknown-match.md): After a restore of the servers, running players signed their receipts for a match that no scheduler knew.
- [reused-site-id-doubles-credit](bugs/reused-site-id-doubles-credit.md): Credit counts twice when a removed site's id returns with an empty disk.
- [returning-site-blocks-export](bugs/returning-site-blocks-export.md): A returning site id makes `fleet export` report lost files, and can count credit twice. *Open.*

### Ingest and players

- [announced-period-displaces-live-segments](bugs/announced-period-displaces-live-segments.md): A period that an MPD announces early displaces live segments.
- [any-udp-sender-becomes-backup](bugs/any-udp-sender-becomes-backup.md): Any sender to a UDP input became the backup.
- [audio-first-ends-hls-client](bugs/audio-first-ends-hls-client.md): A period without video ended FFmpeg clients of HLS.
- [audio-frame-that-spans-pes-packets-is-cut](bugs/audio-frame-that-spans-pes-packets-is-cut.md): An AAC frame that spanned PES packets was cut at a rendition switch or a skip.
- [backlog-of-uploads-is-dropped](bugs/backlog-of-uploads-is-dropped.md): Uploads that arrived as a backlog got status 200, and were neither sent nor stored.
- [backup-gets-primary-headers](bugs/backup-gets-primary-headers.md): After a takeover, the backup's video had the primary's codec headers.
- [backup-multiplex-changes-channel](bugs/backup-multiplex-changes-channel.md): A backup multiplex with other program numbers changed the primary's channel permanently.
- [backup-multiplex-replaces-single-program](bugs/backup-multiplex-replaces-single-program.md): A backup multiplex relayed another channel, although it listed the primary's only program.
- [backup-with-shared-timestamps-gets-primary-headers](bugs/backup-with-shared-timestamps-gets-primary-headers.md): A backup that shared the primary's timestamps got the primary's codec headers.
- [cached-timestamp-restarts-source](bugs/cached-timestamp-restarts-source.md): Each new creation time in a cached initialization segment restarted the source.
- [cdn-continuation-truncates-segment](bugs/cdn-continuation-truncates-segment.md): A segment that continued from the CDN was truncated, and ended as a complete response.
- [changed-playlist-query-is-ignored](bugs/changed-playlist-query-is-ignored.md): If a multivariant playlist changes only its playlists' query, the stream can stay stopped.
- [clock-step-restarts-source](bugs/clock-step-restarts-source.md): A backward step of the packager's clock restarts the source.
- [closed-pipe-unnoticed](bugs/closed-pipe-unnoticed.md): A player whose reader had exited kept running while it wrote nothing.
- [closed-requests-lock-out-device](bugs/closed-requests-lock-out-device.md): A home gateway counts a device's closed requests toward its limit of 12 responses.
- [cut-within-the-reserve-lowers-viewers](bugs/cut-within-the-reserve-lowers-viewers.md): A power cut of 5% lowered up to 86% of the viewers, although the edges could carry them.
- [damaged-header-file-is-published](bugs/damaged-header-file-is-published.md): A damaged `.header` file was signed and served.
- [dead-standby-edges](bugs/dead-standby-edges.md): A player whose standby edges were dead skipped chunks without having asked a second live edge.
- [delayed-playlist-upload-resets-stream](bugs/delayed-playlist-upload-resets-stream.md): A playlist whose first connection completed after later versions reset the stream.
- [distant-player-duplicates-its-backlog](bugs/distant-player-duplicates-its-backlog.md): After its edge has paused for 1 s, a distant player fetches more repairs than it has missed. *Open.*
- [distant-viewer-fails-tcp-test](bugs/distant-viewer-fails-tcp-test.md): A distant viewer with throttled UDP leaves TCP although it plays there, and skips for minutes.
- [distant-viewer-requests-direct-stripes-again](bugs/distant-viewer-requests-direct-stripes-again.md): A distant viewer on a narrow line fetched each chunk twice, and kept skipping although the line had twice the rate.
- [early-playlist-causes-404](bugs/early-playlist-causes-404.md): The gateway lists a segment that the source's server does not have yet, and answers it with status 404. *Open.*
- [early-requests-poison-cache](bugs/early-requests-poison-cache.md): The origin's early requests filled the broadcaster's cache with 404s.
- [edge-reports-program-of-other-stream](bugs/edge-reports-program-of-other-stream.md): A lone origin that lost its disk relayed the program of a removed stream.
- [empty-looped-file-uses-a-core](bugs/empty-looped-file-uses-a-core.md): A looped file that had become empty made the origin use a whole core.
- [empty-origin-selects-other-channel](bugs/empty-origin-selects-other-channel.md): A lone origin that started with an empty disk while its program was out relayed another channel. *Open.*
- [ended-period-is-reported](bugs/ended-period-is-reported.md): A period whose media ended early was reported as stalled, and its last segment requested, for as long as the MPD listed it.
- [failed-settings-request-stops-cmaf-page](bugs/failed-settings-request-stops-cmaf-page.md): One failed request for `cmaf.json` stopped the CMAF page until a reload.
- [failover-omits-codec-headers](bugs/failover-omits-codec-headers.md): After a failover to another encoder, playing viewers never got its codec headers.
- [failover-pause-logs-false-gap](bugs/failover-pause-logs-false-gap.md): After a failover that pauses the stream for about 2 s, players log a `gap` although no byte is missing.
- [failover-replays-previous-run](bugs/failover-replays-previous-run.md): A failover 5 s after a packager's restart stored the previous run again, and `fetch` joined bytes of both runs.
- [first-chunk-of-epoch-lacks-key](bugs/first-chunk-of-epoch-lacks-key.md): A player skipped the delivered first chunks of an epoch, because it lacked their content key.
- [first-chunks-after-a-switch](bugs/first-chunks-after-a-switch.md): The first chunks after a switch were requested at the lowest priority, and sometimes too late.
- [gateway-serves-previous-run-in-outage](bugs/gateway-serves-previous-run-in-outage.md): While no chunks arrived, the gateway served the previous run's segments beside the CDN's new manifest.
- [gzip-upload-is-relayed-undecoded](bugs/gzip-upload-is-relayed-undecoded.md): Viewers got the gzip bytes of a compressed upload.
- [header-limit-evicts-live-headers](bugs/header-limit-evicts-live-headers.md): After 256 further initialization segments, the live stream's own were deleted.
- [header-retry-is-not-written](bugs/header-retry-is-not-written.md): The retry of an initialization segment got status 200, but was never written.
- [held-skip-is-never-reported](bugs/held-skip-is-never-reported.md): A player gives only a gap notice for a chunk that fog nodes delivered in part just before its last edge died.
- [hls-language-changes-at-takeover](bugs/hls-language-changes-at-takeover.md): After a takeover, the HLS playlist of one language had another language.
- [home-gateway-breaks-cdn-redirect](bugs/home-gateway-breaks-cdn-redirect.md): A home gateway forwards a CDN's root-relative redirect without the device's prefix.
- [http-client-fails-with-ordinary-servers](bugs/http-client-fails-with-ordinary-servers.md): Sources with cookies or gzip failed, and a dead HTTP/2 connection or a silent name server blocked requests.
- [independent-sequence-numbers-prevent-switch](bugs/independent-sequence-numbers-prevent-switch.md): Viewers could not switch between HLS variants with different media sequence numbers.
- [input-state-unknown-to-origin](bugs/input-state-unknown-to-origin.md): An origin cannot know headers that were sent before its start, or that radio is deliberate. *A limit.*
- [invalid-rtmp-frame-closes-connection](bugs/invalid-rtmp-frame-closes-connection.md): One invalid RTMP frame closed the connection.
- [keyframe-hold-sends-viewers-to-cdn](bugs/keyframe-hold-sends-viewers-to-cdn.md): The keyframe hold sends viewers to the CDN without any fault.
- [keyframe-start-repeats-after-skip](bugs/keyframe-start-repeats-after-skip.md): After a skip, MPEG-TS output had the first bytes of a keyframe twice if it started inside a PES packet.
- [ladder-drops-backup-audio](bugs/ladder-drops-backup-audio.md): In a ladder, the backup's audio did not start before its first keyframe.
- [ladder-stays-split-after-input-loss](bugs/ladder-stays-split-after-input-loss.md): A loss of 0.6 s left one rendition on the backup encoder for good.
- [ladder-swaps-audio-tracks](bugs/ladder-swaps-audio-tracks.md): In a ladder, two audio streams of one language were exchanged at the first switch.
- [late-player-declines-restoration](bugs/late-player-declines-restoration.md): A player that was over 1.7 s late never returned to its entitlement.
- [late-representation-loses-first-uploads](bugs/late-representation-loses-first-uploads.md): A representation that the MPD listed later lost its first uploads.
- [late-requests-to-edges](bugs/late-requests-to-edges.md): Under severe faults, a player still skips some chunks for which it had not asked two edges in time. *Open.*
- [late-short-period-is-omitted](bugs/late-short-period-is-omitted.md): A period of one segment from a late packager is never carried.
- [late-skip-report-disturbs-output](bugs/late-skip-report-disturbs-output.md): A skip that was reported after later chunks had played repeated audio in a ladder, and cost the browser its frames up to a keyframe.
- [library-omits-video-silently](bugs/library-omits-video-silently.md): When a rendition stopped, the library omitted video without a callback.
- [library-starts-threads](bugs/library-starts-threads.md): The library started threads, which crashed an application that unloaded it.
- [link-estimator-lacks-evidence](bugs/link-estimator-lacks-evidence.md): A viewer on a narrow line can still be lowered by its own catch-up, or find its rendition too slowly. *Open.*
- [link-estimator-lowers-wrongly](bugs/link-estimator-lowers-wrongly.md): `LinkEstimator` lowered viewers whose lines were sufficient, and kept them lowered.
- [long-playlists-delay-join](bugs/long-playlists-delay-join.md): With a long window, a viewer waited up to a minute for its first documents, and the origin saturated a core.
- [lossy-browser-join-unanswered](bugs/lossy-browser-join-unanswered.md): A browser that loses 30% of its packets can wait more than 5 s for an answer to its join. *Open.*
- [lossy-fog-nodes-reported-as-slow-line](bugs/lossy-fog-nodes-reported-as-slow-line.md): A viewer who skipped because of lossy fog nodes was lowered with the reason `slow_downlink`.
- [manifest-url-bypasses-gateway](bugs/manifest-url-bypasses-gateway.md): An absolute `Location`, or a URL without a scheme, led players past the gateway.
- [match-boundary-has-broken-frames](bugs/match-boundary-has-broken-frames.md): A match ended inside a frame, and the next one started before its keyframe.
- [missing-segment-costs-its-successors](bugs/missing-segment-costs-its-successors.md): One missing segment lost the next two or three, or stopped a lagging stream for good.
- [missing-video-not-explained](bugs/missing-video-not-explained.md): Missing video was not explained while the audio continued.
- [multichannel-opus-becomes-noise](bugs/multichannel-opus-becomes-noise.md): Opus with more than two channels was converted to noise.
- [needed-rate-follows-declaration](bugs/needed-rate-follows-declaration.md): For a source without parts, the rate that `status` said it needs grew with the declared rate.
- [newer-initialization-blocks-all-segments](bugs/newer-initialization-blocks-all-segments.md): A `$Number$` source whose initialization segment was newer than its segments was never carried.
- [ninth-language-without-aac](bugs/ninth-language-without-aac.md): `add_aac_audio` omitted the ninth language.
- [nonblocking-pipe-ends-player](bugs/nonblocking-pipe-ends-player.md): The player exited when its standard output was a full non-blocking pipe.
- [older-constant-mpd-expires](bugs/older-constant-mpd-expires.md): After a constant `publishTime` steps back, gateways answer 404 for the MPD.
- [older-manifest-is-misjudged](bugs/older-manifest-is-misjudged.md): An older manifest from a cache counted as a restart or replaced the newer one, and a reset timeline was ignored.
- [open-gop-start-corrupts-pcm](bugs/open-gop-start-corrupts-pcm.md): PCM macroblocks in CAVLC were corrupted where a browser started in an open GOP.
- [ordinary-manifests-are-refused](bugs/ordinary-manifests-are-refused.md): Ordinary manifests were refused or misread.
- [origin-pause-replaces-primary](bugs/origin-pause-replaces-primary.md): A pause of the origin replaced a healthy primary encoder.
- [origin-restart-logs-break-as-skips](bugs/origin-restart-logs-break-as-skips.md): After an origin's restart in a break, a player that had missed `end-match` logged chunks of the break as skips.
- [outdated-hls-header-after-downtime](bugs/outdated-hls-header-after-downtime.md): An outdated HLS initialization segment was served if the packager restarted while the origin was down.
- [partial-file-is-relayed-as-complete](bugs/partial-file-is-relayed-as-complete.md): A segment that was written in place reached viewers truncated, with status 200.
- [play-delay-estimate-is-low](bugs/play-delay-estimate-is-low.md): A play event's `delay_ms` was low by 10 ms or more.
- [player-misdates-chunks](bugs/player-misdates-chunks.md): A player misjudged the age of chunks and offers, so it requested too late, skipped too early or left skips unlogged.
- [player-without-edges-cannot-name-epoch-end](bugs/player-without-edges-cannot-name-epoch-end.md): A player that crosses an epoch through fog nodes, and never reaches an edge again, logs only a gap.
- [policed-viewer-keeps-skipping](bugs/policed-viewer-keeps-skipping.md): A viewer whose line became policed could stay on its rendition, and skip most chunks for over 30 s.
- [policed-viewer-skips-before-switch](bugs/policed-viewer-skips-before-switch.md): A viewer whose line becomes policed can skip for up to about 3 s before it is lowered.
- [polling-device-hides-cdn](bugs/polling-device-hides-cdn.md): One polling device hides the CDN from every other device of a home gateway.
- [preamble-raises-packing-alarm](bugs/preamble-raises-packing-alarm.md): A valid ladder with two languages at unequal rates raised the packing alarm.
- [pulled-restart-replays-previous-run](bugs/pulled-restart-replays-previous-run.md): After a pulled packager's restart, viewers got the previous run's segments and parts.
- [pushed-restart-serves-previous-run](bugs/pushed-restart-serves-previous-run.md): After a pushing packager's restart, viewers got the previous run's segments.
- [raise-exceeds-slowed-line](bugs/raise-exceeds-slowed-line.md): A viewer whose line slowed while it played a lower rendition was raised beyond the line, and skipped.
- [reconnected-backup-gets-primary-headers](bugs/reconnected-backup-gets-primary-headers.md): A backup that had reconnected got the primary's codec headers.
- [reconnection-changes-channel](bugs/reconnection-changes-channel.md): A sender that connected during an outage changed the channel for good.
- [reconnection-resets-recovery-period](bugs/reconnection-resets-recovery-period.md): A rendition returns after 2 s to a failing encoder that reconnects from a new port.
- [reconnection-without-video-loses-audio](bugs/reconnection-without-video-loses-audio.md): A sender that reconnected without video could not replace its dead predecessor.
- [reference-filter-replaces-first-frame](bugs/reference-filter-replaces-first-frame.md): The reference filter could replace its first frame, and its fuzz property had been narrowed to allow that.
- [rejoining-player-drops-newest-stripes](bugs/rejoining-player-drops-newest-stripes.md): A player that waited to rejoin dropped the newest stripes of its ended session, and skipped chunks that an edge had delivered.
- [relisted-program-stops-stream](bugs/relisted-program-stops-stream.md): An earlier choice that the PAT listed again without streams stopped the playing program.
- [rendition-callback-too-early](bugs/rendition-callback-too-early.md): The library's rendition callback preceded the previous rendition's last frame.
- [rendition-returns-during-short-outages](bugs/rendition-returns-during-short-outages.md): A rendition returned to an encoder with repeated short outages.
- [rendition-returns-to-failing-encoder](bugs/rendition-returns-to-failing-encoder.md): A rendition returned to a failing encoder after every takeover.
- [reordered-last-mpd-causes-restart](bugs/reordered-last-mpd-causes-restart.md): An older MPD that stayed after the packager's end counted as a restart, and the next run's first segment then joined the old run.
- [resigned-segment-uris-are-never-served](bugs/resigned-segment-uris-are-never-served.md): If each playlist signed its URIs anew, a client behind the live edge got no segment from fogrelay.
- [restart-between-matches-logs-false-gap](bugs/restart-between-matches-logs-false-gap.md): Players logged a false gap if a lone origin restarted between matches, and the match started before the encoder.
- [restart-deletes-current-headers](bugs/restart-deletes-current-headers.md): A restarted origin deleted initialization segments that had got status 200.
- [restart-erases-events](bugs/restart-erases-events.md): A restart of `fogrelay play` erased its `--events` file.
- [restart-forgets-preferred-encoder](bugs/restart-forgets-preferred-encoder.md): A lone origin with a file input ignored `switch-encoder` after a restart.
- [restart-keeps-old-audio-initialization](bugs/restart-keeps-old-audio-initialization.md): After a restart, the previous run's audio initialization segment was served beside the new video's.
- [restart-mixes-encoders-in-ladder](bugs/restart-mixes-encoders-in-ladder.md): A restarted origin took one ladder's renditions from different encoders.
- [restart-on-backup-changes-channel](bugs/restart-on-backup-changes-channel.md): A restart while only a backup multiplex with other program numbers was connected changed the primary's channel.
- [restart-pairs-two-runs](bugs/restart-pairs-two-runs.md): After a packager's restart, old segments and manifests were paired with new initialization segments.
- [restart-selects-backup-encoder](bugs/restart-selects-backup-encoder.md): A restart of the origins put the backup encoder on air.
- [restarted-standby-ignores-its-encoder](bugs/restarted-standby-ignores-its-encoder.md): A restarted standby ignored its only sender for 15 s.
- [rotation-in-outage-leaves-skips-unlogged](bugs/rotation-in-outage-leaves-skips-unlogged.md): A key rotation during a player's outage left its skips unlogged for good.
- [rtmp-backup-closed-at-start](bugs/rtmp-backup-closed-at-start.md): An RTMP backup with lookahead was closed before its first frame.
- [rtmp-key-not-checked](bugs/rtmp-key-not-checked.md): With a final slash in the input URL, RTMP accepted every key.
- [rtmp-open-gop-never-plays](bugs/rtmp-open-gop-never-plays.md): H.264 over RTMP that had no IDR picture never played.
- [second-admission-omits-first-keyframe](bugs/second-admission-omits-first-keyframe.md): A queued player that a second edge admitted later omitted its first keyframe interval without a log entry.
- [segment-bursts-cause-skips](bugs/segment-bursts-cause-skips.md): Whole segments were sent in bursts that caused skips on a sufficient line.
- [sequence-numbers-rounded-in-json](bugs/sequence-numbers-rounded-in-json.md): JavaScript and jq rounded the sequence numbers of events and manifests.
- [shaka-end-discards-last-segments](bugs/shaka-end-discards-last-segments.md): When shaka-packager ends regularly, its last segments are discarded, and the last upload is not stored.
- [short-segment-loses-its-successor](bugs/short-segment-loses-its-successor.md): A short segment lost the next one, or looked like an outage.
- [single-fog-node-causes-false-gaps](bugs/single-fog-node-causes-false-gaps.md): A player with one fog node logged gaps during a drain, although it played every chunk.
- [skip-at-admission-names-wrong-track](bugs/skip-at-admission-names-wrong-track.md): A skip at the moment of admission was logged for the wrong track.
- [slow-tables-select-other-program](bugs/slow-tables-select-other-program.md): With tables at a permitted interval, the origin relayed the wrong program.
- [slow-takeover-omits-long-segment](bugs/slow-takeover-omits-long-segment.md): With CMAF segments of 10 s or more, viewers can lose one if only the active origin loses its source.
- [srt-buffer-overflows](bugs/srt-buffer-overflows.md): SRT lost most of its input at a long latency.
- [stalled-audio-is-not-reported](bugs/stalled-audio-is-not-reported.md): A stalled audio playlist was not reported, and a correct advertisement break was.
- [successor-omits-late-cmaf-input](bugs/successor-omits-late-cmaf-input.md): If a leader failed while it stored late CMAF input, the rest was lost, although the uploads had status 200.
- [switch-encoder-freezes-long-gop](bugs/switch-encoder-freezes-long-gop.md): `switch-encoder` stopped the video for 3.7 s if the backup's keyframes were 10 s apart.
- [switch-loses-second-language](bugs/switch-loses-second-language.md): A rendition switch could omit 0.3 s of a further language.
- [takeover-drops-segment-of-standbys](bugs/takeover-drops-segment-of-standbys.md): A takeover dropped a CMAF segment that both standbys had.
- [takeover-repeats-and-corrupts-frames](bugs/takeover-repeats-and-corrupts-frames.md): A takeover repeated 0.5 s, and began with frames that could not be decoded.
- [test-signal-changes-default-program](bugs/test-signal-changes-default-program.md): After a test signal, the origin relayed another channel of a multiplex.
- [throttled-udp-causes-skips](bugs/throttled-udp-causes-skips.md): A viewer whose UDP is throttled skips for seconds before it changes to TCP.
- [timestamp-step-reported-late](bugs/timestamp-step-reported-late.md): After a timestamp step inside a GOP, the library reported it a GOP late.
- [token-in-query-selects-other-object](bugs/token-in-query-selects-other-object.md): With a token appended to `5.m4s?part=2`, the gateway returned the whole segment.
- [unaligned-204-byte-packets-lost](bugs/unaligned-204-byte-packets-lost.md): Unaligned datagrams of 204-byte packets were discarded as RTP or RTCP.
- [unaligned-pes-gives-wrong-pictures](bugs/unaligned-pes-gives-wrong-pictures.md): Video frames that did not start PES packets gave wrong pictures at a rendition switch.
- [uploads-escape-memory-limit](bugs/uploads-escape-memory-limit.md): Open uploads and playlists escaped the memory limit, and some confirmed uploads were dropped unread.
- [video-after-audio-selects-backup](bugs/video-after-audio-selects-backup.md): After a restart, the backup is relayed for 11 s if the primary's video follows its audio.
- [viewers-skip-on-sufficient-lines](bugs/viewers-skip-on-sufficient-lines.md): A viewer with a very short queue skips although its line carries the stream. *Open.*
- [whole-files-look-like-a-stall](bugs/whole-files-look-like-a-stall.md): FFmpeg's low-latency files, which appear only when complete, looked like a stall after each segment.
- [wrong-frames-in-unusual-streams](bugs/wrong-frames-in-unusual-streams.md): A whole frame was omitted before a loss, and unaligned audio started inside a frame.
- [cdn-downloads-congest-line](bugs/cdn-downloads-congest-line.md): On a line below twice the stream's rate, CDN downloads and skips sustained each other.
- [cdn-feed-changes-pids](bugs/cdn-feed-changes-pids.md): A reader of `/stream.ts` stops at the CDN feed unless the encoder uses the PIDs from 256 on.
- [cdn-feed-corrupts-after-discontinuity](bugs/cdn-feed-corrupts-after-discontinuity.md): A discontinuity on the CDN gives corrupt or repeated frames.
- [cdn-feed-corrupts-open-gops](bugs/cdn-feed-corrupts-open-gops.md): The CDN feed of H.264 with open GOPs in fMP4 is corrupt.
- [cdn-feed-ignores-ca-file](bugs/cdn-feed-ignores-ca-file.md): The CDN feed ignores `cdn_ca_file`.
- [cdn-feed-plays-stale-playlist](bugs/cdn-feed-plays-stale-playlist.md): The CDN feed plays a playlist that has stopped, and reaches the backup only after 30 s.
- [cdn-feed-reads-encrypted-playlist](bugs/cdn-feed-reads-encrypted-playlist.md): The CDN feed reads encrypted playlists.
- [cdn-feed-selects-audio-only-variant](bugs/cdn-feed-selects-audio-only-variant.md): The CDN feed selects an audio-only variant.
- [cdn-feed-selects-other-codec](bugs/cdn-feed-selects-other-codec.md): The CDN feed selects an HEVC variant for clients that play H.264.
- [cdn-feed-wrong-audio-language](bugs/cdn-feed-wrong-audio-language.md): During the CDN feed, HLS clients get another audio language.
- [cdn-rate-limit-blocks-requests](bugs/cdn-rate-limit-blocks-requests.md): `cdn_max_bitrate_kbps` blocked all other CDN requests, and failed a healthy CDN.
- [cdn-url-hides-ts-paths](bugs/cdn-url-hides-ts-paths.md): With `cdn_url` in its file, a waiting MPEG-TS viewer got the CDN's 404 for `/stream.m3u8`.
- [cmaf-page-stalls-with-whole-segments](bugs/cmaf-page-stalls-with-whole-segments.md): With whole segments the CMAF page stalled, and without a CDN it could show nothing.
- [demo-status-lacks-cors](bugs/demo-status-lacks-cors.md): The status line of `make demo-cmaf` said "Loading." for ever.
- [distant-narrow-line-oscillates](bugs/distant-narrow-line-oscillates.md): On a narrow line with a long round trip, a player keeps returning to a rendition that does not fit.
- [encoder-without-video-listed-as-backup](bugs/encoder-without-video-listed-as-backup.md): `status` listed an encoder without video as a working backup.
- [gateway-exception-ends-process](bugs/gateway-exception-ends-process.md): An exception while the gateway advanced a waiting request ended the process.
- [https-source-reloads-ca-bundle](bugs/https-source-reloads-ca-bundle.md): An HTTPS source without keep-alive stopped the stream, because each connection parsed the CA bundle.
- [library-outside-rollout-has-no-cdn](bugs/library-outside-rollout-has-no-cdn.md): An app on the library got no CMAF video outside the rollout, or if it started in an outage.
- [loader-starves-first-downloads](bugs/loader-starves-first-downloads.md): On a line of 1.5 times the rate, a player with a loader stalled for good.
- [loaders-break-earlier-players](bugs/loaders-break-earlier-players.md): With the loader, hls.js 1.5 and dash.js 4.7 showed no picture, not even from the CDN.
- [match-plays-shared-manifest](bugs/match-plays-shared-manifest.md): A match without an entry in `cmaf.json` played another match from the CDN.
- [node-reader-misses-redirect](bugs/node-reader-misses-redirect.md): A reader of the Node.js service that connected before the first answer of an edge never reached the CDN.
- [node-service-breaks-frames-at-match-boundary](bugs/node-service-breaks-frames-at-match-boundary.md): The Node.js service output corrupt frames at each match boundary.
- [paused-cmaf-page-stays-behind](bugs/paused-cmaf-page-stays-behind.md): After a pause, the CMAF page stayed behind the live position.
- [player-spins-in-a-break](bugs/player-spins-in-a-break.md): Between matches, each player takes a whole core, and its joins stay unanswered
- [playlist-goes-backwards](bugs/playlist-goes-backwards.md): A media playlist lost its last segment again at a change from the CDN to the store.
- [poor-source-counts-as-missing-stripe](bugs/poor-source-counts-as-missing-stripe.md): In a cut, a player with 20 working stripes could step down.
- [secret-path-reaches-other-hosts](bugs/secret-path-reaches-other-hosts.md): The secret path was inserted into manifests by text search, and reached other hosts.
- [silent-cdn-stalls-loader](bugs/silent-cdn-stalls-loader.md): A silent CDN stopped a loader's picture for up to 6 s, although it had a backup.
- [sliding-period-start-repeats-window](bugs/sliding-period-start-repeats-window.md): A sliding `Period@start` made the origin download the whole window again.
- [srt-encoder-misses-origin-crash](bugs/srt-encoder-misses-origin-crash.md): After a crash of a lone origin, an SRT encoder sends to the dead connection for 5 s. *Open.*
- [srt-fails-on-secondary-address](bugs/srt-fails-on-secondary-address.md): An SRT listener on a wildcard address did not answer on a secondary address.
- [ts-segments-cause-false-interruption](bugs/ts-segments-cause-false-interruption.md): With an HLS source of MPEG-TS segments, the status reported an interruption while chunks played.
- [unescaped-url-character-gets-400](bugs/unescaped-url-character-gets-400.md): The gateway answered a URL with `|`, `[` or `{` with status 400, even with a CDN.
- [upload-lost-at-leader-is-not-stored](bugs/upload-lost-at-leader-is-not-stored.md): An upload that only the standbys had confirmed was not stored.
- [live-period-taken-for-prepared](bugs/live-period-taken-for-prepared.md): A live DASH period is taken for a prepared one, and all its segments come late.
- [withdrawn-period-restarts-source](bugs/withdrawn-period-restarts-source.md): A shortened or cancelled advertisement period restarts a DASH source. *Open.*

### Page and packager

- [advertisements-displace-their-break](bugs/advertisements-displace-their-break.md): A restarted packager lacked a break that had advertisements, or had outlasted its planned duration.
- [audio-differs-after-packager-loss](bugs/audio-differs-after-packager-loss.md): Packagers served different media under one name if all origins had lost chunks that only one packager received.
- [audio-differs-between-packagers](bugs/audio-differs-between-packagers.md): Two packagers served different audio, and after an input loss different video, under one name.
- [backlog-after-a-freeze-outlasts-7-s](bugs/backlog-after-a-freeze-outlasts-7-s.md): After an edge's freeze, single viewers skipped for over 7 s.
- [cached-page-keeps-bandwidth](bugs/cached-page-keeps-bandwidth.md): A page in the back-forward cache kept its bandwidth.
- [cancelled-break-stays-listed](bugs/cancelled-break-stays-listed.md): HLS kept announcing a cancelled or moved SCTE-35 break.
- [cancelled-splice-stays-listed](bugs/cancelled-splice-stays-listed.md): A cancelled or moved SCTE-35 break stayed in the HLS playlist.
- [caption-needs-further-data](bugs/caption-needs-further-data.md): The browser player showed a caption only while further caption data arrived.
- [caption-outlasts-its-data](bugs/caption-outlasts-its-data.md): The last caption stayed on screen indefinitely when the caption data stopped.
- [caption-outlasts-its-match](bugs/caption-outlasts-its-match.md): The last caption of a match stayed on screen in the next one.
- [captions-mixed-with-other-services](bugs/captions-mixed-with-other-services.md): Captions contained the characters of other CEA-608 services.
- [cue-copies-become-new-cues](bugs/cue-copies-become-new-cues.md): Copies of an SCTE-35 cue or an ID3 tag counted as new ones.
- [edge-outage-in-break-disables-cdn](bugs/edge-outage-in-break-disables-cdn.md): If the edges fail between two matches, no open player uses the CDN in the next match.
- [end-match-cuts-cdn-video](bugs/end-match-cuts-cdn-video.md): `end-match` removed the CDN's video at once, and a CMAF page never reported the end.
- [ended-page-never-reloads-addresses](bugs/ended-page-never-reloads-addresses.md): A page between two matches never reloaded cluster.json.
- [firefox-hls-delay-test-fails-under-load](bugs/firefox-hls-delay-test-fails-under-load.md): With a slow encoder, the HLS page showed a delay that was up to 1 s too high.
- [firefox-never-retries-hls-download](bugs/firefox-never-retries-hls-download.md): In Firefox, one failed download of hls.js stopped the overflow permanently.
- [firefox-websocket-keeps-bandwidth](bugs/firefox-websocket-keeps-bandwidth.md): Firefox over a WebSocket kept its bandwidth for 18 s after a navigation.
- [firefox-websocket-precedes-its-relay](bugs/firefox-websocket-precedes-its-relay.md): Firefox on a busy machine opened its first WebSocket before the relay ran, and then could not leave at a navigation.
- [hls-part-exceeds-target](bugs/hls-part-exceeds-target.md): An HLS part was longer than the part target if frames were missing after it.
- [hung-packager-stops-clients](bugs/hung-packager-stops-clients.md): A packager that hung delayed the requests that reached it by 13 s.
- [id3-tag-loses-repeated-timestamp](bugs/id3-tag-loses-repeated-timestamp.md): An ID3 tag with the timestamp of its predecessor got the time of the next video frame.
- [irregular-audio-differs-between-packagers](bugs/irregular-audio-differs-between-packagers.md): Audio that drifted, had lost frames or was converted differed between two packagers under one name.
- [isolated-packager-serves-previous-match](bugs/isolated-packager-serves-previous-match.md): A packager that was cut off between two matches served the previous match with 200.
- [jittery-join-skips-on-a-full-edge](bugs/jittery-join-skips-on-a-full-edge.md): A viewer with much jitter can skip in its first seconds.
- [lagging-packager-ends-early](bugs/lagging-packager-ends-early.md): A packager that lagged at `end-match` ended its playlists early.
- [lagging-packager-ends-early-after-failover](bugs/lagging-packager-ends-early-after-failover.md): A packager that lags across both an origin failover and `end-match` ends its playlists early.
- [library-drops-partial-packets](bugs/library-drops-partial-packets.md): The `player` benchmark failed, because the library dropped the end of a chunk that was no whole packet.
- [live-button-seeks-outside-the-buffer](bugs/live-button-seeks-outside-the-buffer.md): The live button could seek to a position without media.
- [long-break-loses-its-id](bugs/long-break-loses-its-id.md): The `SCTE35-IN` of a break that outlasted its planned duration got another `ID`.
- [looped-file-loses-its-only-tag](bugs/looped-file-loses-its-only-tag.md): A looped file with a single ID3 tag gave that cue only in the first loop.
- [missed-advertisement-ends-another](bugs/missed-advertisement-ends-another.md): After a join in a break, the end of an advertisement ended another range.
- [native-captions-ignore-backspace](bugs/native-captions-ignore-backspace.md): The page of `fogrelay play` ignored backspaces in captions, and omitted some characters.
- [native-overflow-ignores-ceiling](bugs/native-overflow-ignores-ceiling.md): The page of `fogrelay play` ignored `--max-bitrate-kbps` in the overflow.
- [native-page-overflow-lacks-menus](bugs/native-page-overflow-lacks-menus.md): The page of `fogrelay play` had no captions in the overflow.
- [native-page-overflow-never-restarts](bugs/native-page-overflow-never-restarts.md): The page of `fogrelay play` never restarted a stopped overflow.
- [open-gop-ends-replay](bugs/open-gop-ends-replay.md): With open GOPs, a replay in Chromium returned to the live position.
- [open-gop-overflow-has-no-picture](bugs/open-gop-overflow-has-no-picture.md): With open GOPs, the overflow showed no picture in Chromium.
- [open-gop-seek-discards-replay](bugs/open-gop-seek-discards-replay.md): With open GOPs, the Live button in Chromium discarded the last 60 s.
- [origin-outage-uses-no-cdn](bugs/origin-outage-uses-no-cdn.md): While the origins are down and the edges answer, admitted MPEG-TS players never use the CDN.
- [overflow-captions-garbled-at-switch](bugs/overflow-captions-garbled-at-switch.md): The overflow's captions had repeated characters at a rendition switch.
- [overflow-ignores-menus](bugs/overflow-ignores-menus.md): The overflow ignored the chosen language and quality, and showed old captions.
- [overflow-never-restarts](bugs/overflow-never-restarts.md): A waiting page never restarted the overflow after an ended playlist or a CDN outage.
- [overflow-recording-never-restarts](bugs/overflow-recording-never-restarts.md): An overflow URL with a recording never played again after an error.
- [overflow-repeats-its-last-seconds](bugs/overflow-repeats-its-last-seconds.md): A waiting page repeated its last 4 s indefinitely when the input of its rendition stopped.
- [overflow-replays-stale-playlist](bugs/overflow-replays-stale-playlist.md): While all packagers were down, both pages repeated 10 s of the overflow.
- [overflow-stalls-before-last-part](bugs/overflow-stalls-before-last-part.md): With open GOPs and a second language, the browser player's overflow could freeze for 5 s.
- [overflow-stays-behind](bugs/overflow-stays-behind.md): The overflow stayed 16 s or more behind.
- [packager-holds-request-past-cache-timeout](bugs/packager-holds-request-past-cache-timeout.md): A packager held a request for 25 s, so one rendition stopped other streams at the CDN.
- [packager-language-follows-pmt-order](bugs/packager-language-follows-pmt-order.md): The packager's audio playlists changed their languages if a backup's PMT had another order.
- [packager-outage-loses-splice-out](bugs/packager-outage-loses-splice-out.md): If all packagers are down for about 30 s in an SCTE-35 break, its `SCTE35-OUT` is lost.
- [packager-outage-reuses-part-names](bugs/packager-outage-reuses-part-names.md): After a short outage of one packager, an immutable name had different video in two packagers.
- [packager-restart-without-input-stops-ffmpeg](bugs/packager-restart-without-input-stops-ffmpeg.md): FFmpeg stopped if a packager restarted while the encoder was silent.
- [packager-skips-available-chunks](bugs/packager-skips-available-chunks.md): A packager skipped chunks that the origin had, after which its audio could differ from another packager's.
- [page-controls-show-wrong-state](bugs/page-controls-show-wrong-state.md): The page's controls and messages were wrong in six cases.
- [page-freezes-at-a-video-gap](bugs/page-freezes-at-a-video-gap.md): In Chromium, the page of `fogrelay play` froze its picture for 3 s at a gap in the buffered video.
- [page-repeats-interleaved-cues](bugs/page-repeats-interleaved-cues.md): The browser player emitted two interleaved SCTE-35 cues at each repetition.
- [page-says-ended-late](bugs/page-says-ended-late.md): The page said `ended` late, and then returned to `playing` for a second.
- [paused-page-promises-a-start](bugs/paused-page-promises-a-start.md): A paused page promised to start by itself, and menus changed nothing during a replay.
- [player-forgets-sites-at-match-end](bugs/player-forgets-sites-at-match-end.md): A player forgot `set-sites` when a match ended.
- [playlist-reload-redirected-to-cdn](bugs/playlist-reload-redirected-to-cdn.md): FFmpeg on `/stream.m3u8` stopped when its player had to wait for the next match.
- [policed-nodes-cause-no-step-down](bugs/policed-nodes-cause-no-step-down.md): If an ISP polices a third of the fog nodes, a third of the viewers skip. **Open.**
- [redirected-hls-client-stays-on-cdn](bugs/redirected-hls-client-stays-on-cdn.md): An HLS client that `fogrelay play` has redirected to the CDN never returns. *Open.*
- [released-edge-overflow-url-refused](bugs/released-edge-overflow-url-refused.md): After a match change, new packagers refused the overflow URLs of edges of 0.2.0.
- [restarted-packager-lacks-audio-playlists](bugs/restarted-packager-lacks-audio-playlists.md): FFmpeg stopped at a packager's restart if the encoder now had fewer audio tracks.
- [restarted-packager-lacks-earlier-segments](bugs/restarted-packager-lacks-earlier-segments.md): A packager that restarted after an origin failover lacked the segments from before it.
- [restarted-packager-lacks-end-of-match](bugs/restarted-packager-lacks-end-of-match.md): If all packagers restarted right after `end-match`, a client that was behind missed the last seconds.
- [restarted-packager-lacks-splice-out](bugs/restarted-packager-lacks-splice-out.md): A packager that restarted over 20 s into an SCTE-35 break lacked its `SCTE35-OUT`, or misdated it.
- [restarted-packager-serves-break](bugs/restarted-packager-serves-break.md): A restarted packager served the video from between two matches.
- [rolling-packager-restart-stops-cdn](bugs/rolling-packager-restart-stops-cdn.md): A rolling restart of two packagers took the CDN down for 7 s.
- [second-language-freezes-after-pause](bugs/second-language-freezes-after-pause.md): With HLS and several languages, the pages froze for 1 to 4 s, above all after a pause of the encoder.
- [skipped-splice-in-reopens-break](bugs/skipped-splice-in-reopens-break.md): A packager that had skipped a splice in made every later packager list the break as open.
- [stalled-packager-decides-signature-checks](bugs/stalled-packager-decides-signature-checks.md): One stalled packager decided the signature checks of all viewers, although the other was healthy.
- [switch-loses-metadata](bugs/switch-loses-metadata.md): A rendition switch can lose an ID3 tag that lies just before the keyframe.
- [switch-precedes-unreceived-end](bugs/switch-precedes-unreceived-end.md): After an outage of the origin's link, a switch from a stopped rendition could play a moment twice.
- [time-signal-ends-break-early](bugs/time-signal-ends-break-early.md): A `time_signal` with several segmentation descriptors ended a break after its first advertisement.
- [tls-key-of-other-type-accepted](bugs/tls-key-of-other-type-accepted.md): A server started with a TLS key of another type than its certificate.
- [undecodable-rendition-is-a-ceiling](bugs/undecodable-rendition-is-a-ceiling.md): A rendition that the browser could not decode also excluded the higher ones.
- [unsupported-state-during-exclusion](bugs/unsupported-state-during-exclusion.md): The page said that the browser cannot play the match while it was leaving an undecodable rendition.
- [websocket-resumes-late](bugs/websocket-resumes-late.md): A page on a WebSocket resumed late after an outage.
- [websocket-uses-old-host-name](bugs/websocket-uses-old-host-name.md): A page on wss:// never reached a site whose host name had changed.
- [cdn-fault-reported-as-full-service](bugs/cdn-fault-reported-as-full-service.md): Outside the rollout, a page blamed a full service for each fault of the CDN.
- [ended-match-shows-other-picture](bugs/ended-match-shows-other-picture.md): A match without video showed the previous match's last picture.
- [expired-overflow-url-hides-cdn](bugs/expired-overflow-url-hides-cdn.md): In an outage, clients were redirected to an expired or failing URL, and never to the next.
- [next-match-plays-other-language](bugs/next-match-plays-other-language.md): After a change of match, the menu named one language and another played.
- [outage-freezes-mpeg-ts-page](bugs/outage-freezes-mpeg-ts-page.md): When all edges failed, the MPEG-TS page showed no picture for 2.5 s or more.
- [packager-audio-depends-on-start](bugs/packager-audio-depends-on-start.md): Packagers served different audio under one name if it had a time base of its own, or had stopped.
- [page-controls-on-phones-and-televisions](bugs/page-controls-on-phones-and-televisions.md): Five faults of the page's controls.
- [waiting-page-lacks-catalog](bugs/waiting-page-lacks-catalog.md): Outside the rollout, a page had no menus, and a CMAF link without `cmaf=1` had no video.
- [unlabelled-audio-choice-is-forgotten](bugs/unlabelled-audio-choice-is-forgotten.md): An audio track that was chosen without a language is forgotten once the languages are known.

### Tests

- [barely-overloaded-link-test-fails-under-load](bugs/barely-overloaded-link-test-fails-under-load.md): The test of a barely overloaded uplink failed twice on an overloaded machine.
- [check-counts-renewals-of-expired-subscription](bugs/check-counts-renewals-of-expired-subscription.md): The independent check counted updates of an expired revocable subscription as renewals.
- [checker-false-reports](bugs/checker-false-reports.md): The checker reported violations in runs that kept the contract.
- [checker-ignores-replacement-of-silent-source](bugs/checker-ignores-replacement-of-silent-source.md): The checker counted a shed stripe as lacking for as long as its player probed the fog node.
- [checker-misattributes-delayed-subscription](bugs/checker-misattributes-delayed-subscription.md): The checker attributed a departed viewer's delayed subscription to the next viewer on that node.
- [chosen-port-is-taken-before-bind](bugs/chosen-port-is-taken-before-bind.md): A client socket could take a port between its choice and its server's start.
- [durability-audit-omits-cpu-limited-origins](bugs/durability-audit-omits-cpu-limited-origins.md): The simulator's final durability audit omitted origins that a CPU limit had suspended.
- [exit-behind-tcp-queue-omits-skips](bugs/exit-behind-tcp-queue-omits-skips.md): The checker reported unlogged skips for a player that exits behind a TCP queue of several seconds.
- [fuzz-runs-ignore-their-seed](bugs/fuzz-runs-ignore-their-seed.md): The fuzzers' runs differed despite their fixed seed.
- [independent-check-fails-a-page-after-expiry](bugs/independent-check-fails-a-page-after-expiry.md): The independent check took a page's late notice of its expiry for an eviction.
- [keyframe-hold-excuses-any-step-down](bugs/keyframe-hold-excuses-any-step-down.md): The checker took a player's own keyframe hold for a shortage.
- [match-day-invalid-on-sockets](bugs/match-day-invalid-on-sockets.md): Match day was invalid on sockets in real time.
- [origin-test-takes-inherited-chunk-for-late](bugs/origin-test-takes-inherited-chunk-for-late.md): The origins' test cluster took an inherited chunk for one that was published late.
- [package-test-lacks-login-key](bugs/package-test-lacks-login-key.md): The test of the packaged configuration did not install the login service's public key.
- [rehearsal-test-stops-before-yield-is-counted](bugs/rehearsal-test-stops-before-yield-is-counted.md): The test of a rehearsal on a full cluster sent SIGINT before the yield was counted.
- [rollout-test-rejects-documented-gap](bugs/rollout-test-rejects-documented-gap.md): The test of a rollout of 100%, 0% and 100% rejected the documented `gap` event.
- [runs-without-a-durability-audit](bugs/runs-without-a-durability-audit.md): Three of 10,000 random schedules were invalid, because no origin could be audited. *Not a bug.*
- [saturated-simulated-edge-is-partly-idle](bugs/saturated-simulated-edge-is-partly-idle.md): A simulated edge that drops its input is idle for over 10% of the time on some seeds. *Open.*
- [session-ends-within-its-grace-period](bugs/session-ends-within-its-grace-period.md): The checker reported that a browser's session ended within its grace period, after an absence of 26 s.
- [test-of-operator-figures-has-races](bugs/test-of-operator-figures-has-races.md): The test of the operator's five views failed on a busy machine.
- [tests-miss-strict-limits](bugs/tests-miss-strict-limits.md): Some tests miss their original limits on a busy machine. *Open.*
- [checker-counts-chunks-between-accounts](bugs/checker-counts-chunks-between-accounts.md): The checker counted unlogged chunks between two accounts against `timeliness`
- [checker-omits-secondary-stripes](bugs/checker-omits-secondary-stripes.md): The checker omitted secondary stripes from a fog node's load

## Reports of past runs

- [results-before-0.4.0](reports/results-before-0.4.0.md): The results of releases 0.1.0 to 0.3.0.
- [scenarios](reports/scenarios.md): Scenarios in the simulator and on sockets.
- [performance](reports/performance.md): The cost of each role, beside comparable programs.
- [scale](reports/scale.md): Runs on several machines.
- [failover](reports/failover.md): Failover tests.
- [media-and-operations](reports/media-and-operations.md): Media, fog nodes and operators' commands.
- [failing-schedules](reports/failing-schedules.md): The seeds of the random schedules that fail, by rule.
- [replaced-assertions](reports/replaced-assertions.md): The assertions that changed when failed tests were no longer repeated.
- [test-review](reports/test-review.md): The second review of changed tests, and of the DTLS handshake.
- [contradictions](reports/contradictions.md): The 22 places where the manual was weaker than the brief, or contradicted itself.
- [credit-check](reports/credit-check.md): Fog nodes' credit beside the kernel's counters, under random faults.
- [origin-and-access-under-faults](reports/origin-and-access-under-faults.md): A record of origins and viewers under random faults, checked against the promises.
- [last-test-review](reports/last-test-review.md): The third review of changed tests.
- [final-test-review](reports/final-test-review.md): The fourth review of changed tests and checker rules.
- [test-review-of-0.4.0](reports/test-review-of-0.4.0.md): The last changes of tests and checker rules in 0.4.0, and the content key across a restart.
- [test-review-of-the-limits](reports/test-review-of-the-limits.md): Which tests, checker rules and promises became less strict after the work on match day.
- [traces-of-10000-schedules](reports/traces-of-10000-schedules.md): What 10,000 schedules with controls broke, and the causes of their wrong answers.
- [local-hosts](reports/local-hosts.md): The faults of separate machines, on one machine.
- [independent-check](reports/independent-check.md): The method and results of the independent check.
- [audit-of-wrong-answers](reports/audit-of-wrong-answers.md): A non-author's audit of the fixes for wrong answers, with its reviews of the checker and the last runs on real processes.
- [tests-after-0.4.0](reports/tests-after-0.4.0.md): What four testers ran on and after 0.4.0, what held, their leads, and the replaced tests.
- [state-of-listed-bugs](reports/state-of-listed-bugs.md): Which listed bugs of the limits, clients and sources are fixed, stale, impossible or open.
