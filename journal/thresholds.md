# The thresholds behind the rules

The manual gives each rule and its reason. It once listed every threshold and special case too, and readers could not find the rule among them. They are kept here as of b8c1dca1, since many record why a case is treated as it is. The code has today's values.

## Detecting failures

How soon a peer is given up depends on what else could explain the evidence. [Faults](../docs/faults.md) has the waits that result.

| Evidence | A node complains after | The managers act on |
|---|---|---|
| Its *obituary* comes. | At once | one complaint, and a probe unanswered for 15 ms |
| The peer's machine refuses connections. | A third of the suspicion time, but at least a heartbeat and a retransmission: 250 ms | the same |
| Its kernel acknowledges nothing, as `TCP_INFO` shows. | The same | such *early* complaints from most of its peers, and a probe that its kernel leaves unacknowledged for 15 ms |
| It is silent, as when its process is paused or one link is cut. | Four sevenths of the suspicion time, 400 ms, if the link has been steady for 5 s and had no gap over 200 ms in the last 21 s. Otherwise all of it. | an unanswered probe; if it answers, complaints from most of its peers, or else a cut between the two |
| It says that its disk has stopped. | At once. It says so when a change has waited a third of the disk stall for its sync and most peers' disks do three times better, or the whole of it and any does. Where all are slow, it says so only after 30 s, or after 7.5 s if a peer is out of sight. Its store counts as stopped when the kernel shows a worker in one wait for the disk for about as long as that third, or when a batch of work has taken three disk stalls. | one complaint |

A node tells the leading manager of a silence only once enough other managers have answered that complaint to make a majority, or after 5 s. So nodes on the small side of a split cannot have the large side dropped.

A primary that has lacked a second machine for 1 s *surveys* the others: once a second it greets them on new connections, 16 at a time, or 1,024 while none answers. The managers prefer a stand-in that
has answered, best within 50 ms, and count a live machine as absent only when it has been missed for three surveys. So a link that is merely full or lossy is no reason to go on alone.
A greeting between nodes is padded to 2,000 bytes, so a path that drops full packets is a cut.
Once the partition is alone, or if it may not be, one missed machine is named as a stand-in every 5 s all the same, since that end may be able to dial.

Linux closes a dead process's sockets only after freeing its memory, which can take a second. So a node with a heap of over 512 MB starts a *companion*: a Java process of 16 MB that looks at it in `/proc` every 10 ms.
Once none of the node's threads can run again, the companion sends the obituary to its peers, by UDP to the numbers of their ports. It is a secret whose hash the node had given them, so nobody else can make it. Without one, as when UDP is blocked, the next rule applies.

Detection decides only when roles move. Only an obituary shortens the grace, so a wrong verdict costs no right answer. A node also tells its clients whom it complains of, and they ask for the successor at once.
A node that loses over three quarters of its peers at once makes no early complaint for a suspicion time, so one of only two racks is not given up early. If it hears nothing but is heard, it tells its peers, and they complain. Behind a TCP proxy, which acknowledges for a dead machine, the suspicion time applies.
The managers replace their own leader after 350 ms of silence, or 200 ms if its kernel is silent too.

A frame of over 128 KB goes between nodes, and from a node to a client, in pieces of 16 KB. Each piece is a sign of life, and heartbeats tell the sender how many have come.
While pieces move and heartbeats are late, the link is *congested*: its peer may be silent for 2.1 s, and owes no answer to what has yet to reach it.
All partitions on that link wait meanwhile, also for reads. So a primary does complain of a congested backup that stays 3 s behind a member on another machine. If that member's link
was congested too, or there is no such member, it also waits for 9 s of congestion, and until heartbeats are 3 s late. Where all its backups are equally behind, or most of its links are congested, its own link is full, and it waits.

A node measures its patience on a clock that leaves out its own pauses, so one that wakes from a pause accuses no one. When most of its
links have lately gone quiet and recovered, as under packet loss, it waits three times their usual gap, up to four times the suspicion time. So it does with its own turns, when two in a row were long.
It waits four suspicion times for its first peers in their first second.

## Reconfiguration

Peers complain to the managers, which weigh the complaints, commit one decision for all affected partitions and push it to the nodes
concerned. Replicas pass configurations on to each other. A client that hears nothing asks the partition's other replicas, and
they answer the moment they know the successor.

Partitions with the same members share one review, and their configurations are logged and sent as one, with a few bytes for each.
A node then works oldest call first, and takes a partition's configuration when a call's turn comes. New calls queue behind that backlog, so none waits much longer than the outage. Idle partitions change afterwards.

[Recovery](../docs/recovery.md) has the rules for who may lead and how members change. In a planned handover the primary stops first, so its successor waits for nothing.

Changes for which no write waits are spread out: a large node gives up its roles over 6 s, and is taken back over a few more.

A node that returns gets the log tail that it missed. Each primary reads its log once for all their partitions, and slows down while its own writes wait over 50 ms, unless they wait for that node.
The partitions count the node again once it has caught up on nearly all of them, or after 15 s. A new one logs new writes from the start while it takes a
full copy, in paced, resumable chunks from a backup. So does one that returns, if a write has waited 6 s for it to catch up and stand in.

## Overload

Queues are kept in the client, which can reorder them and give them up. A node keeps only 100 ms of work, and its refusals only move calls back there.

| Where | Rule |
|---|---|
| Every call | It carries a deadline: its time-out less an eighth, or less 250 ms if that is shorter. It is not sent after that, and a node that reads it or would begin it later refuses it. The deadline counts from the connection's start, so no clocks need agree. |
| A node | Once calls have kept waiting over 100 ms, at a worker or in a crowd's sockets, it tells each connection its *share*: how many calls it may have there. The shares are equal, at least 4, and together make 100 ms of work. Calls beyond a share are refused only while the wait is over 400 ms. |
| A partition | It refuses a call that would wait over 200 ms behind its own, and holds at most 6 MB of a node's 16. Each keeps a reserve, so stuck ones cannot starve the others. Only that partition's calls slow down. |
| A connection | Large reads run only as fast as it carries their results. |
| A client | It is *overloaded* once its open calls have grown for a tenth of its time-out, but at least 600 ms, while nodes were answering, or once a call has run out of time waiting for its turn. Then only what can be sent within 150 ms or one round trip may wait, and the rest end as `REFUSED` at once. A failover, a batch and a bounded number of open calls all stop growing, so they are waited for. |
| A hot key | While up to four keys bring over half of a node's work and others are called too, they get 16,000 small calls a second, and two more for each other call. In the client, a partition's other keys pass their backlog. [`status`](../docs/monitoring.md) names them. |

## A node that cannot keep up

Load is pushed back to the callers. A node loses work only for doing much worse than most of its peers, so nothing moves when all are equally busy.

**An overloaded node loses primaries.** Its busiest thread has been over 90% busy for long: about 30 s beside peers that are half as busy, or a few seconds if its queues are also full.
Backups with time to spare take as many as should bring it to 70%, and it gets none back while it is busier than that. The event is `NODE_SATURATED`.

**A limping node is set aside.** It loses its roles wherever two members remain. Load waits in the workers' queues, which a sync of the log never passes, so these count as faults:

| The node | Set aside after | Only if another machine could take its place |
|---|---|---|
| Its syncs take 50 ms or more, and five times its peers' median | 3 s | No |
| The same, and every turn of its loop is late | 0.5 s | Yes |
| It leads nothing, and its queues are still full most of the time | 1 to 20 s | Yes |

A node that is taking new roles, as in a failover or a catch-up, is excused its slow syncs for up to 30 s. At most one node in 20 is set aside, or one in a smaller cluster, with all its loops.
It is tried again once its syncs are quick, but no sooner than after 10 s, doubling each time, and no later than after 270 s. Its replicas are copied elsewhere two minutes later than a dead node's.

## What the managers do unasked

| They see | They do |
|---|---|
| Complaints about a node that answers no probe, or from most of its peers; or a stopped disk | [Drop it](../docs/recovery-rules.md#rules) from its partitions, or advise their primaries to. |
| Two live nodes that cannot reach each other | Drop the backup's end from the partitions that one of them leads, or the primary's if it is cut from several. Try again after 1 s, doubling to 60 s, or after 2 s where a partition has no other second machine. The last two machines keep their roles while they can still greet each other. `status` names a cut that lasts. |
| A node that takes no new connections, as behind a firewall | Take its roles away once a backup has failed to pass a client's call on to it. It stays a backup, `status` names it, and it is tried as a primary again after 30 s, doubling to 4 minutes. |
| A node that only they cannot hear | Nothing, while one of its peers is in touch and does not complain. After 5 s, it loses the role of primary where a member has restarted or a learner waits. |
| A dropped node that is back | Send it the log's tail after 0.5 s, doubling to 60 s if it keeps failing. Five quiet minutes clear that. |
| A replica missing for `copy_delay` (60 s), or a disk known to be gone | Copy it anew, partitions with the fewest members first: 4 at a time to and from each node, and 200 for each rack, or more if they are small. An emptied node is refilled, and other copies go to the members' peers. But once 10 GB wait for one node, other nodes take the rest. |
| A copy that its node cannot fetch or store for 20 s, as with a nearly full disk | Give it to another node, and pass the first over for 30 s, doubling to 4 minutes. With no other node it keeps trying, and `status` says so. |
| One member left | Name a stand-in. With no other machine that is alive and that the primary reaches, go on alone once a write has waited 8 s, and warn. A machine that is still opening its disk is given up to 4 s more. `min_copies = 2` refuses writes instead. |
| Uneven counts among nodes that have been up for 5 s | Hand over primaries, slowly at first to a node that leads few, and move replicas unless a repair waits for its turn. |
| A node that takes over 1,000 requests/s and 1.5 times the mean, and has been above 1.25 times for 60 s | Hand over its busiest partitions until it is at 1.25 times. If their backups are busy too, first move a replica to an idle node. |
| Many nodes starting at once | Admit about 2,000 a second. |
| A second process with a running node's id, or a build that cannot run the enabled methods | Refuse it; it stops with the reason. |
| A new process with the id of a node that they cannot hear | Take it in the old one's place. The old one stops once it reaches a manager, or a peer that shares a partition with the new one. |
| Every node running a newer service | Enable its new methods. There is then no way back. |

The leader logs each decision with its reason, and the managers keep the last 5,000. A removed node that is
started again joins as a new, empty one.

## A leader that the nodes cannot reach

A node tells the managers that it reaches when there is one that it does not. A follower that hears such nodes offers to lead, and
the leader hands over unless as many cannot reach that follower. Nodes that wait for a decision count before all others, and among them, those that reach a majority. The
follower's patience starts at 0.1 s and doubles with each change of leader in the last minute, up to 3.2 s. Two syncs of its disk are added to that. For a node that was given up, and may be reconnecting, it is at least 2.5 s.

A leader whose own disk has stopped also hands over: that is when a write takes a second, and half as long again as the last one, or 3 s. When links between managers keep going quiet and recovering, as under heavy
packet loss, they are four times slower to give a leader up. A leader that loses its majority steps down after 0.6 s, or after 4.8 s if the managers that it
last heard could elect no other.

## Limits of a call

A call that uses its `Store` from another thread, as in a parallel stream, is dropped too. Catching an `Error` that came through the `Store` does not save the call. After 20 to 40 ms a call is left on its own thread,
and other partitions go on. Collections can pause them for about 1 ms for each MB that it keeps. While a loop's unsent
results and uncommitted changes reach the limit on reading, further calls are refused and the client repeats them. So is a
read of over 64 KiB whose connection is 3 MiB behind, and a read that has waited while two calls of its partition ran into a limit.
A write that changes or returns over 64 KiB is refused in the same way while uncommitted writes take a quarter of that limit.
After a read has run out of time, the same call is dropped at once for twice `call_time`. When three reads of one method have done so in a row, the partition drops all reads of that method that wait, or that come within half of `call_time`.

A library on `--classpath` comes before the version that Understudy itself uses, except SLF4J, which writes to the node's log. `ServiceLoader` finds what is there.
In a class on `--classpath`, `System.exit`, `Runtime.exit` and `Runtime.halt` throw an `Error`, also when it calls them by reflection.
An exception that ends a thread of the service's own is only logged. A static initialiser there runs to its end even if its call is dropped.
One that throws an exception leaves its class unusable until the node restarts, as in any Java program. If one runs out of heap or stack,
the node loads the service's classes anew, with new static fields. A call or two may be dropped until then, and repeats wait 1 s, 2 s, 4 s and so on.

A dropped call ends at the next method or loop of a class on `--classpath`, at the next element of a stream that such a class generates, as with
`IntStream.range`, or when it uses its `Store`. Otherwise it keeps its thread. The node then raises an alarm, fails `/health`,
and drops the same call at once if it comes again. With eight such threads on a loop, or one that holds much of the heap,
it hands over its partitions and exits, naming the call.

## The disk store

A run is merged with those on it once they outweigh it, in the lowest's case at 0.5 to 0.9 of its size. So **data that is steadily replaced takes about 1.4 times its size**, or up to 1.8 in partitions under 16 MB, which share files. With less than a fifth of the store free, deleted rows are merged away sooner.
A merge needs twice its partition's size free, and waits until then.

A worker waits for the disk itself for up to half of its time. Beyond that, or if reads take over 2 ms, a call that misses the cache is stopped, and runs again once one of sixteen threads has fetched its rows. Only its own partition waits, and the fetch also brings what the calls behind it will probably read, if groups are named after keys or the service is a `KeyState`. The service then gets a new instance, as after a
[dropped call](../docs/service-api.md#limits-of-a-call). The worker always waits after a call's fourth miss, in a heap service, and for an instance whose first call read over 64 KB.

| If | Then |
|---|---|
| The disk is slow, or merges fall far behind | Heartbeats go on, and so do partitions that other nodes lead. Once 16 MB of work waits, new writes are refused. A node whose worker has stopped gives up its roles, as with a hung disk. |
| The disk is full, or a write fails | Changes stay on the heap, and writing is retried each second. Once they fill their room, the node gives up its roles. |
| A read fails | It is tried again for a minute, as if the disk hung. Then the node stops if a call needed it, and changes nothing. |
| A call, merge or copy finds a damaged block | That partition is served by another replica, and copied from a peer. Its runs stay until the copy has arrived, and if there is no peer, `recover` finds them after a restart. |
| The list of runs is lost | The files are renamed to `damaged-store-*`, and all partitions are copied from peers. |
| The store was written by another node or in another cluster, or is all that is left in its directory | The node refuses to start. So it does for another's checkpoints. |

Only a wrong checksum or a missing file counts as damage. What cannot be read stays as it is:

| Cannot be read | Then |
|---|---|
| A checkpoint, or at start-up an older segment of the log | A replica that needs it stops, with an alarm, and takes its primary's state. The node's other partitions go on. The read is tried again every 5 s, and if a segment that is still needed can then be read, the node stops so that its next start finds the entries. If no replica ever can, move the file away, which counts as damage. |
| The log, for 5 s while the node runs | The node stops. Its next start goes by this table. |
| The list of the directory's files or their sizes, the newest segment, `identity`, `charter`, `heard`, `store-list`, or both copies of the head of a file of checkpoints | The node stops, at every start. Empty its directory once its partitions are whole elsewhere. |

## Damage in the log

| Found | Outcome |
|---|---|
| One bit of a segment's last batch is wrong | The checksum locates it, and it is put right. |
| The last batch is bad, and there is other damage that the node has not met before | The loss cannot be traced, as below. A log of format 1 or 2 does not say what it has met. |
| Only the last batch is bad | A torn write; it is dropped. A log that goes idle writes an empty batch after 100 ms, so this does not hide damage to an old write. Within those 100 ms, the proof or the managers' mark exposes the loss. |
| The log ends before the `seal`, or neither copy of that is intact | The loss cannot be traced, as below. A partition on one machine answers a write only once the seal covers it, at the price of a second sync. |
| An earlier batch or segment is bad or missing | The partitions that needed it are cut back and flagged as damaged until a peer has repaired them. Damage below a checkpoint only shortens the tail. |
| Several batches in a row are bad after the last manifest, or the newest segment is missing or short | The loss cannot be traced. All partitions are flagged and the disk takes a new id. |
| Part of an older segment cannot be read | Every log keeps its shape, and the segments stay until each partition has a checkpoint past what it lacks. If it is the newest, the process stops. |
| The log does not reach the proof in `/dev/shm` | An alarm; the node's copies count as [lost](../docs/recovery-rules.md#rules). |
| `identity` is damaged, or cannot be read beside a log with no other flaw | It is written again from the log. |
| `identity` is that of another log | The process stops. Delete the file, and it is written again. |
| The directory belongs to another node or to a manager | The process stops. |
| A store or a file of checkpoints was written by another node, or in another cluster | The process stops. If the log names no cluster, it takes that of the states. |

## Request ids

While ids and results take over an eighth of its heap, a node takes writes of methods that return over 1 KiB only at a slow pace: a 24th of that room a second. Their callers wait, and an id of the caller's own can expire meanwhile.

Ids issued more than 10 s in the future are refused, retryably, once a partition holds 8 MB, or 4 KiB if its window is down to two seconds.

If the cluster's clocks ran ahead and are put back, fresh ids work, except during times that the clocks have shown before. Clocks that were an
hour fast for ten minutes leave ten such minutes, an hour later. Clocks that were an hour fast for days leave the next hour. A fresh id cannot then be told from a
forgotten one, and is "expired". Writes without an id of your own go on. So do ids from `newId()` or `NEWID`, after that client or gateway has met a few such
answers. To avoid it, slew the clocks instead.

## The gateway's room

Commands on one key are pipelined, so a hundred of them cost about two syncs. Reads among writes are then logged with their results,
up to 128 at once on a key. A read that is likely to return over 64 KiB waits for the commands before it instead.

| What | Limit | Beyond it |
|---|---|---|
| A command | 4 MiB, 20,006 words | An error, and the connection closes |
| Pipelined on a connection | 8,192 commands, or 8 MiB with the results that they are likely to bring | The gateway stops reading for a while |
| Unanswered on several connections together | 4,096 for each thread | The gateway stops reading from those that have an even share |
| Sent by clients that read no replies meanwhile | Of the next limit, half for the one that holds the most, and an eighth for all others. They stop when only a quarter is free. | The gateway stops reading until there is room. A connection that has waited 2 minutes for it, and has taken no byte, gets the replies of those that ran, and is closed. |
| Commands held for all connections | 256 MiB, or an eighth of the heap if less, split among the threads | A connection closes, with a warning in the log and no reply to what did not run: first those that have been in the middle of a command for over a second, then the one that needs the room |
| Results that wait for their turn, for all connections | The same again | Reads get half, and then run again when their turn comes. A connection that holds 8 MiB starts only its oldest command. If the results of writes that have started still do not fit, the connection that holds the most loses some of over 128 bytes. Those commands have run, and get `UNKNOWN`. |
| Replies that clients have not read | 256 MiB, or an eighth of the heap if less, for each thread | The connections furthest behind close |
| Connections | 10,000 (`--max-connections`), and what [`ulimit -n`](../docs/commands.md#limits) leaves for clients | An error. Only the close, if a flood takes the reserve too. |

## Backups

In these cases `backup` exits with 1 and leaves the old backup as it is:

| Cause | What to do |
|---|---|
| The cluster has lost entries that the old backup or its archive holds, as after `recover`. | That may be their only copy. Use another directory, or move this one aside. |
| The partition's log no longer reaches back to the old backup, and over 32 of its terms since then began around a restart of all its members. One restart can count for four. | Nothing shows any more whether one of those started from old images. Do the same. |
| A partition loses entries while the partitions are being saved. | Make a new backup, in another directory. |
| A `restore` or `replay` is reading the directory. If it began after the backup did, the backup waits `--timeout` for it. | Run it again afterwards. |
| The cluster is being restored. | Finish that first. |
| The new backup cannot be written, as when the disk is full. | Make room. |

A time is refused if a wrong clock makes it ambiguous: a partition's writes step back across it by more than a second, or a write was logged on one side of it and
archived over a minute away on the other. The message gives both times.

The cluster must never have taken a write. It may have any number of nodes and replicas, and either store. It needs the same number of partitions, or [a multiple](../docs/backups.md#more-partitions).
Its service must be the one that wrote the last restored write, or a compatible later version, with the same settings. So a time before an upgrade can be restored onto the earlier version. The exception is a write by a primary that came and went while the archive was cut off: if it is archived after an upgrade, it counts as the new version's.
During a rolling upgrade, the codecs of each primary that is asked count, though they are not yet on every node. Those of a node that is no longer a primary are not known, so there too [each version must read the other's rows](../docs/upgrades.md).

## Incidents

| In the file | From |
|---|---|
| Nodes, racks and partitions | The managers. The emulator starts from the same first placement, but not from later moves. |
| Settings, store, the service's class and its settings | The first node that answers. Settings that only managers were given are missing. |
| Faults, drains and new nodes, with their times | The managers' history of the last `--minutes` (60). After a write-off, removal or `recover`, the emulator's operator may do those too. |
| Real calls, with their times | The logs of the named keys' partitions, or without `--key` of all, up to 256. |

The managers see only symptoms. A silent node that returns in the same boot becomes an `isolate`, each election a `kill` of the leader, and a cut lasts 5 s. A node that failed alone becomes `primary:KEY` if
that key's partition got a new primary just then. Lulls shrink to 90 s after a fault, and otherwise to 2 s.

Each seed moves every fault's start and end by up to a second, swaps `kill` with `power_loss` and `isolate` with `pause`, and draws the speed of network and disk. Every fourth also adds
faults and made-up calls.

## Faults in a drill

| Fault | On real processes |
|---|---|
| `kill`, `restart`, `pause` | SIGKILL, SIGTERM, SIGSTOP. A `restart` with `reboot = true` also deletes the proofs in `/dev/shm`. A paused process's kernel goes on acknowledging, so it is noticed later than a dead machine. |
| `power_loss` | The process freezes, and its open IPv4 connections drop all packets, as a dead machine's do. New ones are still accepted. Its unsynced writes are undone or torn, and so are unsynced changes to its directory. Its proofs are deleted. |
| `wipe`, `rollback` | A power loss, then the directory is deleted, or replaced by a copy for which the process was briefly frozen. A `rollback` with `reboot = false` begins with a kill instead. |
| `isolate`, `cut`, `bad_network` | Frames are held back inside the process, and a connection that is cut both ways also drops its packets. A lost packet delays its connection by 200 ms, doubling, which the kernel does not see: `checks/bench/unplug` loses real ones. |
| `slow_disk`, `stall_disk`, `full_disk` | Syncs take longer, every operation hangs, or no file can grow. |
| `corrupt_disk` | Three bits flip in bytes that are in use. |
| `clock_drift`, `clock_jump` | The clocks that the protocol reads are shifted. |
| `drain`, `join`, `replace_manager` | The operator's commands. |

## What excuses an alarm in the emulator

| An alarm that says | Needs |
|---|---|
| This log, store or directory is damaged | Flipped bits on that machine. |
| This disk is an old image, or cannot be written | A fault of that machine's disk. So does a process that stops itself. |
| The managers have forgotten something, or one rejoins as a learner | A fault of a manager's disk. |
| A copy is of another history | A rollback or a `recover`. |
| A primary has left a gap | Nothing excuses it. |
| Anything else | A harmed or full disk on any machine. The alarms about a lone rebooted disk, a state out of reach and an unfinished recovery need only that situation. |
