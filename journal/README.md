# Journal

One file for each design decision: the problem, the options tried with their numbers, and what failed. Figures here are of the commit that they name, and [docs/](../docs) has today's.
[bugs/](bugs) has one note for each bug that testing found.

## The job

- [The main job, and where the bottleneck is](main-job.md)
- [The baseline](baseline.md)
- [Folders, the public API and typed events](layout.md)
- [Names, packages and the converters](names-and-packages.md)
- [Trying to make the core smaller](a-smaller-core.md)
- [Figures of earlier builds](earlier-figures.md)
- [Rates of the builds before release 0.7](rates-before-0.7.md)
- [What the fixes after release 0.7 cost](cost-of-the-fixes-after-0.7.md)

## Recovery

- [Recovery by evidence](recovery-by-evidence.md)
- [A model before the code](recovery-model.md)
- [Proving a disk to the next boot](proofs.md)
- [Trusting, writing off and rebuilding the managers](managers-by-evidence.md)
- [Peers as go-betweens for a node that reaches no manager](go-betweens.md)
- [A rebuilt partition needs every member's copy](rebuild-needs-every-member.md)
- [Why each wait for an operator stays](waits-that-look-alike.md)
- [The failing seeds that slow hardware did not explain](takeovers-that-give-way.md)
- [The managers' Raft core](raft-core.md)
- [Leases: one epoch for each connection](leases.md)
- [Reads under a lease, or confirmed by a round](lease-reads.md)
- [Remembering request ids](request-ids.md)
- [Four limits of ids and time-outs](limits-of-ids-and-time-outs.md)
- [What no gateway can order without `AFTER`](order-without-after.md)
- [A write through the gateway states its order](stated-order.md)
- [Only a cursor that the cluster gave promises no gap](cursors-not-times.md)
- [A manager's seat belongs to an incarnation](incarnations.md)
- [One rule for witnesses](one-rule-for-witnesses.md)
- [When a process is ready](readiness.md)

## Detecting failures, and the waits

- [Suspicion time against false failovers](suspicion-time.md)
- [Early verdicts](early-verdicts.md)
- [Weighing complaints](weighing-complaints.md)
- [Finding out which machines a primary reaches](surveys.md)
- [A leader that reaches its peers and not the nodes](deaf-leader.md)
- [How a client finds the new primary](client-failover.md)
- [How a client finds its cluster, and finds it again](finding-the-cluster.md)
- [A failover at 70% of peak](failover-under-load.md)
- [Why a node's return cost seconds](returning-node.md)
- [What writes wait for when a zone leaves and returns](tracing-a-return.md)
- [A few partitions catch up on a busy log](catching-up-on-a-busy-log.md)
- [A second copy at hand](a-second-copy-at-hand.md)
- [Stops that all nodes have](stops-that-all-nodes-have.md)
- [Moving work off a node that cannot keep up](shedding-load.md)
- [Busy is not broken](busy-is-not-broken.md)
- [Packet loss: the model was wrong before the system was](packet-loss.md)
- [Refusing a burst quickly](overload.md)
- [Restarting a large node](large-restart.md)
- [Full copies: resuming, and keeping out of the writers' way](copy-pacing.md)
- [Slow is not stopped](slow-disks.md)
- [Counting the syncs of a failover](serial-syncs.md)
- [What slow hardware cannot do in 15 s](slow-hardware.md)
- [A hot key and its neighbours](hot-keys.md)
- [Deadlines, and refusing an overload](deadlines.md)
- [Compiled code in a failover](compiled-code-in-a-failover.md)
- [A failover's timeline](failover-timeline.md)
- [A store that hangs](hung-stores.md)
- [Obituaries](obituaries.md)
- [A failover among thousands of partitions](dense-failover.md)
- [A dense node leaves and returns](leaving-and-returning.md)
- [A node tells each client its share](shares.md)
- [Timers and messages take turns](later-calls-take-turns.md)
- [Working off a failure oldest first](oldest-first.md)
- [The thresholds behind the rules](thresholds.md)
- [Where the time after detection goes](after-detection.md)
- [The compiler gives way after the first failure](compiler-priority.md)
- [A stand-in logs new writes before its backlog](backfill.md)
- [Two copies, or back within 15 s](two-copies-or-15-seconds.md)
- [A manager keeps the log of the last node](a-manager-keeps-the-log.md)
- [The pace of a return](pace-of-a-return.md)
- [A node's death under overload](death-under-overload.md)
- [A machine that stays too slow](slow-machines.md)
- [One rule for slow, busy and returning machines](one-rule-for-slow-machines.md)
- [Leaving backups out](leaving-backups-out.md)

## Services and stores

- [Binding a class to bytes](service-binding.md)
- [Several services in one deployment](several-services.md)
- [Keeping a heap service's replicas alike](heap-replicas.md)
- [The cost of applying](applying.md)
- [The disk store](disk-store.md)
- [The memory store](memory-store.md)
- [Checkpoints of state in memory](checkpoints.md)
- [The shared log](log.md)
- [What direct writes and borrowed turns assume](direct-io-assumptions.md)
- [The gateway's order and speed](gateway.md)
- [Only the primary runs a write](primary-only.md)
- [Keeping a bad call from pausing other partitions](call-limits.md)
- [What a stopped call leaves in static fields](stopped-calls.md)
- [Scans on the disk store](scan-cache.md)
- [The disk store's tail](disk-store-tail.md)
- [After an error in RocksDB's background](rocksdb-background-errors.md)
- [Backups as copies, and restores as writes](backups.md)
- [Checking the function of an asynchronous call](async-functions.md)
- [Converting the heap data of the releases](converting-released-heap-data.md)
- [The gateway answers only what is settled](gateway-settles.md)
- [Late writes, and writes that name their predecessor](late-writes.md)
- [One time](one-time.md)
- [Rows of a key, system commands and due work](keyed-foundation.md)
- [The encoding of saved states](state-codec.md)
- [One exact rule for `save` and `load`](exact-save-and-load.md)
- [One write path](one-write-path.md)
- [Events, cursors and watches](events-and-watches.md)
- [Consumer groups](consumer-groups.md)
- [Messages between keys](messages.md)
- [Rows cached by group, outside the heap](row-cache.md)
- [A disk store of our own](store-of-runs.md)
- [Parity beside each file of runs](parity.md)
- [A damaged primary is mended from a damaged peer](mending-from-a-damaged-peer.md)
- [Rows that no replica can read](lost-rows.md)
- [A log that waits for a copy in vain](logs-without-a-state.md)
- [Results of lagging replicas](results-of-lagging-replicas.md)
- [A repair may fill a small disk up to its reserve](repairs-on-small-disks.md)
- [A write for every key](for-each.md)
- [Importing files](import.md)
- [How an import knows that a file overlaps another](files-that-overlap.md)
- [Erasing a key](erasure.md)
- [Where an erasure's fence lies](erasure-fences.md)
- [Deadlines that a restart does not begin anew](stored-deadlines.md)
- [Readers of the log](log-readers.md)
- [Reads from the disk](cold-reads.md)
- [Nodes with far more data than memory](large-nodes.md)
- [A cold key delays only itself](cold-keys.md)
- [Pieces, shards, compression and whole files](pieces.md)
- [An absence costs what changed](differences.md)

## The cost of a write

- [The cost of a write](write-cost.md)
- [The cost of a write among many users](cost-of-a-write.md)
- [What a busy turn waits for](busy-turns.md)
- [A lone write](lone-write.md)
- [Past the page cache, and fewer wake-ups](past-the-page-cache.md)
- [The real loop: fair reading, disk lanes, and what a wake-up costs](real-loop.md)
- [A node on eight cores](many-cores.md)
- [The garbage collector](garbage-collector.md)
- [How small a node's process can be](small-nodes.md)
- [What the client and the load cost](load-generator.md)
- [Several workers behind one loop](workers.md)
- [Whole runs for the worker](whole-runs.md)
- [Thousands of busy partitions](many-partitions.md)
- [Streams of partitions](streams.md)
- [Regrouping streams](regrouping.md)
- [Tuning streams](tuning-streams.md)
- [Streams by default](streams-by-default.md)
- [The seeds that failed in the gate for default streams](seeds-with-default-streams.md)
- [Resting partitions, and the other costs that followed their number](resting-partitions.md)
- [Messages, restores and clients among many partitions](bundles.md)
- [What an almost idle node costs](idle-nodes.md)
- [Following streams, and backups of 100,000 partitions](following-streams.md)
- [Backups in object storage](object-storage.md)
- [The memory store is behind the first release](memory-store-behind.md)
- [Pacing that follows the load](pacing.md)
- [The cost of a turn](cost-of-a-turn.md)
- [Giving the loop less to do](less-on-the-loop.md)
- [Reads that pass uncommitted writes](early-reads.md)
- [Two loops, or a thread for the sockets](sockets-off-the-loop.md)
- [The packets of a fleet](packets-of-a-fleet.md)
- [What a write costs the workers and the disk store](store-at-the-peak.md)
- [The targets for speed after release 0.7](speed-after-0.7.md)
- [Rates and waits just after release 0.7](figures-just-after-0.7.md)
- [Offering and checking 2 million requests a second](large-loads.md)
- [The first release's figures](first-release-figures.md)
- [JRaft and Cassandra, with many users](peers-with-many-users.md)
- [The store of runs at size: merging, misses and space](runs-tuning.md)
- [What makes slow writes slow](tail-of-writes.md)
- [What the fixes of 31de97cf cost](cost-of-fixes.md)
- [Reading ahead for each step, and less that survives](steps-of-a-write.md)
- [Why a node is idle at its peak](idle-at-the-peak.md)
- [A client's tick looks only at the lanes that are due](due-lanes.md)

## Scale

- [Placement](placement.md)
- [Balancing by load](load-balancing.md)
- [One Raft group for the whole fleet](manager-at-scale.md)
- [Following the bottleneck to 40,000 nodes](scale.md)
- [Pricing the emulator's work](calibration.md)
- [Climbing to 4,000 real nodes](real-fleet.md)
- [Reaching a group of nodes through one entry node](entry-nodes.md)
- [A cold client of a large fleet](cold-clients.md)
- [Disks have a size](disk-space.md)
- [Upgrading Understudy without a stop](feature-levels.md)
- [Zones](zones.md)
- [More partitions](more-partitions.md)
- [A standby cluster](standby.md)
- [A cluster's role](cluster-roles.md)
- [Two fleets on real machines](two-fleets.md)
- [Where a fleet's tail comes from](fleet-tail.md)
- [Four changes for a fleet of thousands](large-fleet-patience.md)
- [The two fleets again](two-fleets-again.md)
- [Where the time goes](where-the-time-goes.md)
- [Explaining a slow call](slow-calls.md)

## Testing

- [The emulator](emulator.md)
- [Getting to 100,000 clean seeds](exploration.md)
- [Checking every answer](history-check.md)
- [Injecting faults into real processes](drill-faults.md)
- [Are the changed tests as strict?](changed-tests.md)
- [Judging recovery from what really happened](judging-recovery.md)
- [Bringing a production bug to one box](replay.md)
- [Ten bugs, from a real cluster to one box](ten-bugs.md)
- [Running the checks side by side](quick-checks.md)
- [Whole applications in the emulator](applications.md)
- [Checking the calls that no client makes](checking-later-calls.md)
- [Runs of the audit and of the planted bugs](audit-runs.md)
- [Exploring restores and switches](exploring-restores-and-switches.md)
- [An independent check of 00cb3743](independent-check.md)
- [An independent check of the build after release 0.7](independent-check-of-0.7.md)
- [Excuses cover only what earned them](narrow-excuses.md)
- [Which bugs of `recover` exploration finds](planted-bugs-of-recover.md)
- [Racks and zones on real processes](racks-and-zones-recorded.md)
