# Runs of the audit and of the planted bugs

[Testing](../docs/testing.md) says what the audit is, and has its latest result. These are the runs of all its variants, and what each promise was checked over.

## Runs

These ran on `fd11b9c4`; only the short audit runs on every commit. **None lost a saved write, read stale data or applied a write twice. P4 [did not always hold](#what-did-not-hold).**

| Runs | Requests | Faults | Longest wait |
|---|---|---|---|
| Every episode once: disk store, a gateway, 700 requests/s, 50 full inboxes. Three of its six parts had a 4 MiB log and three workers. | 1,424,773 | 291 | 10.3 s |
| Changed, misbehaving and overloaded services, and the memory store with two loops; mostly on four nodes | 291,780 | 102 | 10.4 s, but **24 s and 35 s** for a heap service |
| Losses that `recover` accepts | 64,062 | 50 | 8.9 s |
| An archive, the loss of every disk, and a restore | 23,525 | 8 | 1.7 s before the loss |
| Upgrades from 0.1.0 | 19,983 | 10 | 1.8 s |

Every episode ran again on `caf7ae77`, as in the first row but with default logs and in four parts: 1,894,135 requests, no broken promise, and a longest wait of 13.0 s, on slow disks.
So did the short audit as an upgrade from 6434e623, on both stores and the heap: 152,941 requests, and a longest wait of 6.9 s.

Nine clusters shared 22 cores of one machine, so the waits are no measure of failover time. The audit has not been run on several machines since an earlier commit.

## Each promise

| Promise | Checked by | Over |
|---|---|---|
| P1: every replica has synced | The managers are frozen, and all but two nodes' disks hang or take 0.5 s to sync. No write may be acknowledged, or none sooner. | 2 episodes |
| P1: saved writes survive | Each acknowledged message is in the final read, unless it was deleted or pushed out. No message id is seen with two bodies. | 1,000,567 writes |
| P1: old and empty disks | Nodes return from images, with and without a reboot, 17 s before the intact ones. A manager returns from one on the other side of a split. Most managers' disks are lost and rebuilt, also beside restored or emptied nodes. | 9 images, 52 empty disks |
| P1: a lone node waits 8 s | All others crash. It may acknowledge nothing at first, and must then write. It loses power, and the others return first. | 1 episode |
| P1: damage is repaired | Bits flip in a stopped node's log, checkpoints or RocksDB files. Once its log is repaired, two other disks are lost. | 6 bits |
| P2: one order, linearizable reads | A search finds an order of each user's requests that respects real time and gives every answer. Some reads go to a primary that was cut off, frozen, or has a slow clock or a longer lease. | Those writes, and 690,318 reads |
| P3: at most once | No body is seen under two message ids, and all calls under one request id get one answer. No id expires early. | 105,729 answered repeats |
| P4: back within 15 s | No request waits longer, retries included, while faults last 17 s or more: deaths, pauses, hung or slow disks, packet loss, overload, and partial cuts among managers and nodes. Two nodes stay away for 130 s. While the managers or all intact replicas may be down, that counts from when the restarted processes listen. | 1,824,123 requests |
| P4: the exception is narrow | After kills or a planned reboot the cluster must resume although machines stay away, and after a blackout without a manager. Otherwise `status` must name the absent one, and an operator must be able to end the wait with no loss. | 9 episodes |
| P5: one seed, one trace | A scenario runs twice for each seed, with another time zone, locale, core count, collector and identity hashes. The trace files must be equal. | 31 pairs of runs |
| A refused write has no effect | Some writes are given up at their first refusal. The search must succeed without them. | 15,565 writes |
| An upgrade changes no saved write | Each version of the service marks its results and rows, and a message must keep its mark through failovers and a blackout. On the disk store and the heap. | 4 upgrades |
| A bad call is dropped whole, and no other | After making its changes it overflows its stack, throws an `Error`, fills the heap, spins or sleeps. One client also repeats an endless read twice a second. | 22 calls, and 68 s of repeats |
| `recover` keeps what a former member had saved | The other two copies are lost during its full copy. Each inbox must be as it was at one moment since that member left. | 36 partitions |
| A restore has every write up to the archive's end, once | The archive runs through failures until every disk is destroyed, and the restore through a blackout. Each inbox must be as it was at one moment since that end, which came 0.9 s before the loss. Retries must get their first answers. | 11,988 writes, 1,186 retries |
| A gateway applies a command once, and a key's commands in order | One client pipelines on a connection, up to 60 appends and lists on one key. The gateway is killed while it holds commands. | 548,487 requests, 1 kill |
| Data of 0.1.0 opens whole | Its cluster loses power under load and restarts on this version, while its clients and gateway run on. Its tutorial's sources also compile and pass against the new jars. | Disk store and heap |

## What did not hold

These cases still fail, and are among the [known issues](../docs/known-issues.md).

| Case | What happens |
|---|---|
| A client's time-out is shorter than a sync, or than another's slow call | A read waits for the calls before it, so a client that tried only for 0.6 s at a time read nothing while syncs took 0.8 s. The episodes with slow disks, a repeated read or overload therefore retry such a read through any client. |
| The managers are rebuilt, and one node has lost its disk too | Its partitions wait for `recover`, although two intact replicas answer. So did partitions when two nodes came back from images. No write was lost, and the audit does not count that wait. |

## Does it find faults?

`checks/audit/self-test` plants a lost write, a stale read, a double apply and a refused write that takes effect, each in 50
histories, and all are caught. `checks/audit/planted` runs these [planted bugs](../docs/planted-bugs.md) on real processes, and catches all of them.

| Bug | Reported as |
|---|---|
| `reboot-taken-for-proof`, `one-doubted-answer-is-enough` | P1, lost write |
| `backup-acks-before-sync`, `primary-commits-before-own-sync`, `alone-at-once` | P1, acknowledged too soon |
| `read-without-lease` | P2, stale read |
| `checkpoint-without-request-ids` | P3, double apply |
| `log-never-syncs`; no bug, but `suspicion = 40s` | P4, long wait |

It misses `old-proof-accepted`, probably because the managers' marks give that image away as well.

## Seeds that each planted bug needed

Exploration finds most of them. Any change to the protocol or to what a seed draws moves the counts, so read them as orders of magnitude. They were taken
without shrinking, and each seed passes without its bug.

| Bug | What it does | Seeds needed | Caught by |
|---|---|---|---|
| `admit-learner-without-waiting` | A primary keeps committing without a learner whose admission it has proposed. | 1 | P1 |
| `backup-acks-before-sync` | A backup acknowledges entries that it has not synced. | 1 | P1 |
| `formers-delete-early` | Formers are let go while a member still lacks the state. | 1 | retention |
| `primary-commits-before-own-sync` | A primary commits without waiting for its own log. | 1 | P1 |
| `read-before-first-commit` | A new primary reads before it has committed an entry of its own term. | 1 | history |
| `commit-ignores-stand-in` | A primary commits without a member that still lacks the state. | 2 | P1 |
| `log-never-syncs` | The log reports a batch durable after writing it, with no sync. | 2 | retention |
| `commit-on-one-machine` | A primary commits with its members on one machine, without leave. | 3 | two machines |
| `keep-uncommitted-tail` | A backup keeps the entries that the new primary does not have. | 3 | alarm |
| `checkpoint-without-request-ids` | Checkpoints and copies leave out the request ids. | 6 | P3 |
| `one-doubted-answer-is-enough` | A takeover goes on from rebooted members without hearing the absent ones. | 7 | retention |
| `reboot-taken-for-proof` | A member stays sure however it has restarted. | 7 | retention |
| `skip-best-log` | A new primary goes on with its own log although one that it heard is better. | 7 | retention |
| `checkpoint-not-synced` | A checkpoint is published without syncing its contents. | 8 | alarm |
| `propose-before-sync` | A primary proposes members that have not synced through the floor. | 16 | admission |
| `read-without-lease` | A primary reads without looking at its leases. | 28 | P2 |
| `restart-forgets-grace` | A restarted node assumes that it had granted no lease. | 46 | P2 |
| `skip-grace-wait` | A new primary does not wait for its predecessor's leases to end. | 46 | P2 |
| `message-taken-twice` | A partition takes a message that is sent again after a failover. | 46 | messages |
| `new-primary-ignores-outbox` | A new primary does not look for the messages that earlier terms have left. | 46 | messages |
| `proof-ignores-position` | A proof counts although the log no longer reaches its position. | 50 | P1 |
| `alone-at-once` | A primary goes on alone before any write has waited. | 66 | two machines |
| `client-retries-with-new-id` | A client gives a write a fresh id after an expiry, although an attempt may have been applied. | 68 | history |
| `expired-id-applied-again` | An id that has been forgotten is taken for a new one. | 68 | P3 |
| `message-sent-before-commit` | A primary sends the messages of a write that may yet be lost. | 68 | messages |
| `lease-counts-from-receipt` | A primary counts a lease from when the grant arrived, not from when it asked. | 76 | P2 |
| `full-backlog-takes-more` | A write adds to a backlog that is full. | 79 | messages |
| `receipt-before-commit` | A target answers a batch before its deliveries are committed. | 86 | messages |
| `doubted-manager-votes` | A rebooted manager's vote counts towards a majority. | 86 | P4 |
| `checkpoint-name-not-synced` | A checkpoint counts as durable before its directory entry is. | 147 | retention |
| `old-proof-accepted` | The managers accept a proof of any earlier boot, such as an old image carries. | 372 | P1 |
| `accept-stale-proposal` | The managers act on a proposal that was made at an earlier version. | 403 | crash |
| `reuse-lease-epoch` | A lease on a link counts for a partition that the peer has not confirmed on that connection. | 543 | P2 |

"history" is the [check of what clients saw](../docs/scenarios.md#the-check), and "alarm" a node that raises one although no fault gave it cause. The rest are the
[emulator's checks](../docs/exploration.md#what-is-checked).

These need a rarer order of events than short explorations meet. A test fails with each:

| Bug | What it does | Fails |
|---|---|---|
| `accept-ended-boot` | The managers accept a proposal that names a boot which has ended. | `DecisionsTest` |
| `doubted-manager-acks` | A rebooted manager's acknowledgement counts towards a commit. | `EvidenceTest` |
| `failed-message-vanishes` | A message whose call fails is not kept. | `OutboxTest` |
| `full-backlog-refuses-deliveries` | A full backlog refuses deliveries too, so two partitions can wait for each other. | `OutboxTest` |
| `message-overtakes-a-refused-one` | A partition takes a message although it has refused the one before it. | `MarksTest` |
| `floor-ignored` | A takeover goes on with a log that lacks the floor. | `RebuildMemoryTest` |
| `lost-member-stays` | A node that comes back behind its marks stays a member. | `OldDiskTest` |
| `manager-sure-too-soon` | A rebooted manager is sure as soon as a leader has heard from it. | `EvidenceTest` |
| `read-after-release` | A primary goes on reading after it has released its leases for a handover. | `KnownFaultsTest` |
| `read-unconfirmed` | A primary with no lease reads without asking the managers. | `StandInTest` |
| `vote-from-unknown-boot` | An election by every manager counts a boot that began after the first vote. | `BallotTest` |
| `voucher-is-enough` | A voucher's answer ends a takeover as a sure member's does. | `WitnessTest` |
| `vouchers-not-heard` | A takeover by rebooted members does not hear those that were just dropped. | `WitnessTest` |
| `add-member-during-grace` | A new primary adds members before its predecessor's leases have ended. | `StandInTest` |
| `old-acks-remembered` | A primary keeps the acknowledgements of a node that has gone and come back. | `OldDiskTest` |
| `read-confirmed-during-grace` | A primary that cannot commit reads on the managers' word before its predecessor's leases have ended. | `StandInTest` |
| `trust-damaged-log` | A node whose log is damaged says that its copies are whole. | `OldDiskTest` |

The last four tests assert the rule itself. No run is known in which breaking it gives a wrong answer.

The bugs in events were searched for in up to 400 seeds each:

| Bug | Seeds needed |
|---|---|
| `event-pushed-before-commit`, `events-share-a-cursor`, `push-taken-across-a-gap`, `old-cursor-goes-on`, `events-expire-early` | 3 |
| `lost-cursor-goes-on` | 52 |
| `watch-not-read-after-failover` | 338 |
| `feed-skips-a-page` (not found), `deposed-primary-keeps-watchers` (not searched for) | `WatchesTest` fails |
