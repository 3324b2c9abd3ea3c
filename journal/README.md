# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry
describes the code as it was then, and *Replaced* marks a design that has changed since.
The [manual](../README.md#documentation) describes the present product, and [results.md](../docs/results.md) has its figures.

## Chunks, stripes and the protocol

- [baseline](baseline.md): The first commit that carried the final, against which later gains are measured.
- [stripe-layout](stripe-layout.md): What parity, stripes per node, redundancy and chunk length each gain.
- [wire-format](wire-format.md): Why a stripe packet has a nine-byte header, and how the erasure code works.
- [chunk-packing](chunk-packing.md): Lossless packing of MPEG-TS by its structure, instead of zstd.
- [tracks](tracks.md): Separate keys and sequence numbers for each rendition and stream.
- [connections](connections.md): The separation of connections, server sets and subscriptions.
- [transport-selection](transport-selection.md): How a player chooses between UDP and TCP.
- [address-families](address-families.md): Host names, IPv6 and NAT64.
- [rolling-upgrade](rolling-upgrade.md): Recorded messages and a rehearsal that keep released nodes compatible.

## Admission and capacity

- [ledger](ledger.md): One ledger for all of an edge's reservations, entitlements and debts.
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

## Repair and recovery

- [deadline-guard](deadline-guard.md): One component that makes the last request for each chunk. The removed rules are in [removed-repair-heuristics.patch](removed-repair-heuristics.patch).
- [late-requests](late-requests.md): Why requests still missed their deadline, requests by number, and what still fails. A rejected deletion is in [six-player-heuristics.patch](six-player-heuristics.patch).
- [requests-before-the-deadline](requests-before-the-deadline.md): The earlier rules for asking an edge before each deadline. *Replaced* by [deadline-guard](deadline-guard.md).
- [repair-policy](repair-policy.md): Repair as small policies, and the gain of each. *Replaced in part* by [deadline-guard](deadline-guard.md).
- [repair-timing](repair-timing.md): Telling a lost stripe from a slow one.
- [scattered-loss](scattered-loss.md): Short faults that lose a part of the packets.
- [accounting-for-gaps](accounting-for-gaps.md): Logging every skip, even across origin restarts. *Replaced in part* by [deadline-guard](deadline-guard.md).
- [pause-detection](pause-detection.md): Why the driver, and not each role, detects that a process was paused.
- [failover-and-outages](failover-and-outages.md): The failover bugs that the first random fault schedules found.
- [rare-failures](rare-failures.md): The causes of the last percent of failed random schedules.
- [states-without-an-exit](states-without-an-exit.md): A search for states that no message could end.

## Renditions

- [entitlements](entitlements.md): Admitting viewers to lower renditions, and raising them to fill the supply.
- [short-outages](short-outages.md): Changes against short outages and false capacity estimates, which did not help on new schedules.
- [switch-in-place](switch-in-place.md): A rendition switch keeps its fog nodes, so that revocations are cheap and a cut costs no picture.
- [rendition-mix](rendition-mix.md): The first way of choosing a rendition for each join. *Replaced in part* by [entitlements](entitlements.md).
- [rendition-switch](rendition-switch.md): Switching at a shared keyframe without receiving both renditions.
- [link-estimator](link-estimator.md): One estimator for a viewer's downlink, which measures it at the join.
- [restoration](restoration.md): Why viewers stayed below their entitlement, and pacing for slow lines. [restoration.patch](restoration.patch) is its losing variant.
- [downlink-adaptation](downlink-adaptation.md): The five earlier detectors of a slow downlink. *Replaced in part* by [link-estimator](link-estimator.md).
- [fog-renditions](fog-renditions.md): How one fog node serves several renditions.
- [rendition-splicing](rendition-splicing.md): One continuous transport stream across a switch.

## Fog nodes and schedulers

- [pools](pools.md): Local or hashed pools, lending, and the order of assignment. An unused optimization is in [load-buckets.patch](load-buckets.patch).
- [home-location](home-location.md): How a node finds its site, ISP and failure domain.
- [home-networking](home-networking.md): NAT traversal and uplink estimation on real kernels. *Replaced in part* by [delivered-capacity](delivered-capacity.md).
- [port-mapping](port-mapping.md): UPnP and NAT-PMP gateways that grant something other than the request.
- [unreachable-fog-nodes](unreachable-fog-nodes.md): NATs that defeat the scheduler's prediction of reachability.
- [fog-heuristics](fog-heuristics.md): What each rule of a fog node gains. The removed rules are in [fog-heuristics.patch](fog-heuristics.patch).
- [enrolment](enrolment.md): Enrolling a fog node with one URL and one code.
- [idle-fleet](idle-fleet.md): Reducing the fleet's traffic between matches.
- [delivery-accounts](delivery-accounts.md): Crediting fog nodes with the bytes that players report.

## The origin and its input

- [origin-election](origin-election.md): Electing the active origin by compare-and-swap instead of an etcd lease.
- [origin-replication](origin-replication.md): Replicating the log without writing a consensus protocol.
- [origin-tracks](origin-tracks.md): Logs, failover and inputs for several tracks.
- [origin-backlog](origin-backlog.md): The first pacing of input that had been held back. *Replaced* by [stream-contract](stream-contract.md).
- [origin-full-disk](origin-full-disk.md): Recovering when the log fills its disk.
- [encoder-reconnection](encoder-reconnection.md): Choosing among several senders when an encoder fails silently.
- [program-selection](program-selection.md): Selecting one program of a multiplex.
- [random-access-points](random-access-points.md): Finding keyframes and discontinuities in broadcast streams.
- [rtmp-hevc](rtmp-hevc.md): Parsing FLV to accept HEVC over RTMP.
- [rtmp-server](rtmp-server.md): Serving RTMP without libavformat.
- [media-libraries](media-libraries.md): Loading FFmpeg and libsrt at run time.

## Playback and the CDN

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

## The browser player

- [webassembly-player](webassembly-player.md): Compiling the native player to WebAssembly.
- [browser-page](browser-page.md): The division of work between the page and its worker.
- [browser-transport](browser-transport.md): WebRTC and WebSocket without a signalling server. *Replaced in part* by [dtls-handshake](dtls-handshake.md).
- [dtls-handshake](dtls-handshake.md): Reducing the CPU time of a browser's handshake and encryption.
- [browser-joins](browser-joins.md): Shortening a browser's join and reconnection.
- [browsers-behind-nats](browsers-behind-nats.md): Detecting a browser's NAT type, and reaching symmetric NATs.

## Security and accounts

- [channel-handshake](channel-handshake.md): The Noise handshake, with the server as initiator.
- [key-rotation](key-rotation.md): Replacing the cluster's keys during a match.
- [viewer-token-verification](viewer-token-verification.md): Verifying JSON Web Tokens quickly enough for a kickoff.
- [token-expiry](token-expiry.md): Reconnecting with an expired token, and stepped clocks.
- [viewer-accounts](viewer-accounts.md): Required claims, revocation, concurrent streams and restarted apps.
- [address-disclosure](address-disclosure.md): Limiting how many fog nodes' addresses one account can learn.
- [input-limits](input-limits.md): Limits on what a peer can make a process buffer.

## Operations

- [deployment-command](deployment-command.md): Writing a cluster's files from one description.
- [control-authentication](control-authentication.md): Authenticating and storing operators' controls. *Replaced in part* by [control-replication](control-replication.md).
- [control-replication](control-replication.md): Replicating controls among all servers.
- [site-list](site-list.md): Adding and removing sites during a match.
- [match-end](match-end.md): Ending a match for players and fog nodes.
- [session-records](session-records.md): Recording what each account saw.
- [operations-page](operations-page.md): Showing unknown figures as unknown.
- [demo-audience](demo-audience.md): Running the demo's audience on two cores.
- [first-use](first-use.md): Following the manual on fresh machines.
- [reading-the-manual](reading-the-manual.md): What confused a model that deployed a cluster from the manual alone.

## Performance

- [event-loop](event-loop.md): The event loop, and the static build of the fog node.
- [data-plane-speed](data-plane-speed.md): Profiles and optimizations of each role's send path.
- [sender-alone](sender-alone.md): Measuring a server without its clients' kernel work, AES-GCM without EVP, and memory.
- [site-cores](site-cores.md): Several chunks in one send call, the input thread, AF_XDP, and a site with half its CPU time.
- [origin-fan-out](origin-fan-out.md): Sending each chunk to 300 edges.
- [deferred-input](deferred-input.md): Saving wake-ups by deferring input to the next timeout.
- [scheduler-cost](scheduler-cost.md): Where the scheduler's memory and CPU time go. A rejected change is in [min-read-interval.patch](min-read-interval.patch).
- [player-cpu](player-cpu.md): Bringing the player below 1% of a core.
- [fog-cpu-floor](fog-cpu-floor.md): The least CPU time that a fog node can use.

## Testing and source layout

- [layered-tree](layered-tree.md): The layers of `src/`.
- [simulator](simulator.md): A parallel simulator that stays deterministic.
- [socket-swarm](socket-swarm.md): Running thousands of nodes on real sockets in real time.
- [scale-out](scale-out.md): Growing a run from 8 machines to 300.
- [swarm-speed](swarm-speed.md): Fitting match day on one machine in real time.
- [national-match-day](national-match-day.md): Why match day falls short at a tenth of the bitrate, and on many sites.
- [promise-checker](promise-checker.md): How the checker observes a run without trusting the roles.
- [checker-exceptions](checker-exceptions.md): Confirming each exception that the promises allow.
- [checking-renditions](checking-renditions.md): Checking the promises across renditions and encoder stalls.
- [stricter-checker](stricter-checker.md): Tightening the checker's rules, and adding faults seen on real processes.
- [independent-check](independent-check.md): What a second, independently written checker found.
- [separate-machines](separate-machines.md): Faults on a full system of real machines, with browsers.
- [stress-floors](stress-floors.md): Limits for stress tests that do not depend on one seed.
- [soak](soak.md): The results of the 30-minute soak test.
- [host-stalls](host-stalls.md): Real-time tests on a host that stalls.
- [intermittent-tests](intermittent-tests.md): The causes of tests that failed only sometimes.
- [test-time](test-time.md): Running all tests at once, at three priorities.
- [ci-time](ci-time.md): Ordering the checks to shorten CI.

## Reports of past runs

- [scenarios](reports/scenarios.md): Scenarios in the simulator and on sockets.
- [performance](reports/performance.md): The cost of each role, beside comparable programs.
- [scale](reports/scale.md): Runs on several machines.
- [failover](reports/failover.md): Failover tests.
- [media-and-operations](reports/media-and-operations.md): Media, fog nodes and operators' commands.
- [failing-schedules](reports/failing-schedules.md): The seeds of the random schedules that fail, by rule.
- [replaced-assertions](reports/replaced-assertions.md): The assertions that changed when failed tests were no longer repeated.
- [test-review](reports/test-review.md): The second review of changed tests, and of the DTLS handshake.
- [independent-check](reports/independent-check.md): The method and results of the independent check.
