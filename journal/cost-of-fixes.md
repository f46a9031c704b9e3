# What the fixes of 31de97cf cost

That release fixed about 160 bugs, which [bugs/](bugs) describes. This is what the fixes cost in time, space and availability, as of that commit and compared with 6434e623.

- After a node has failed to make a file of the log or to store a state, nodes that are absent may need full copies.
- The log's newest segment stops its node if it cannot be read for 5 s. A node also stops, for a restart, if an older one that it still needs becomes readable again. A node that mends its disk store serves nothing from it meanwhile, and stops if it has no room for a second one.
- The peak is unchanged within the noise: 269,000 to 320,000 writes/s against 277,000 to 304,000, in three alternating runs of `drill scenarios/cost-per-write.toml --cores-per-node 2 --store disk`,
  shortened to 12 s of warm-up and 8 s of load. With `full-inboxes.toml` it is 123,000 to 140,000 against 110,000 to 132,000. The other costs were not timed unless they give a figure.
- Dropping a backup takes one more sync.
- After a blackout, a partition waits up to 3 s more for a learner or former.
- A line of the log has its line breaks escaped, so a stack trace is on one line.
- If a majority of the managers loses power while a member of a partition is away, that partition waits for it or for `write-off`, even where its other members ran on. A clean stop of the managers avoids this.
- After managers reboot, versions leap ahead (to 10^13 and beyond; past 2^53 after about 120 such reboots, so read them as 64-bit integers).
- A manager's planned stop takes one more sync. A node writes a small file `heard` when its configurations or the managers' leader change.
- A dry run of `recover` must be repeated if a silent member comes back, even for a moment.
- Formats: the charter 2, a node's stored configurations 2, the managers' commands 3, new files `heard` and `raft-stopped-*`. All earlier ones are read.
- Each replica walks a heap call's arguments once more, and a `Store` write walks each row that it decodes with a `Codec` once more.
- A heap partition is checkpointed after each 2 s that its calls ran (0.5 s more for each MB), and each load is followed by a save.
- A backup that spins in an answered heap write is noticed after 16 times `call_time`, not once.
- A Java client's write that returns an enum carries its result's shape, some tens of bytes.
- While a node is short of room for ids, writes that return over 1 KiB are slowed (13 a second of 2.2 MB on 512 MB nodes). One that waits over 2 s under an id of its caller can be "expired".
- A lone blocking Java call pays one more thread wake-up (callers no longer take the loop's turn).
- Each gateway thread asks a manager for the schema once a second. Each client pings three nodes every 4 s.
- A client that keeps writing holds a gateway's stop for up to 35 s.
- After a failure, a connection (unless it never pipelines and has waited 2 s for that command) refuses that key for about 2 s (10 s if it keeps trying, and a minute if it is busy and gives no ids) and is then closed. One that gives ids is closed at its next new write, which gets no reply.
- Snapshots are at format 2 and the disk store at 3, checkpoints name their owner, and a term's first entry carries a mark.
- A partition with many ids gathers up to 8 MB of changes before it stores them.
- A backup first reads the directory's old archive, and asks each primary up to four more questions. A restore reads the archive once more.
- A backup fails while its directory is being restored from, and after a `recover` until it is given another directory.
- The previous release cannot apply a log in which a restore was given up. Servers' reports, the status and the log messages have new fields.
- A worker has at most 32 MiB (a 32nd of its heap if less, at least 4 MiB) of writes over 64 KiB under way, where it had four times that. A write that is refused for this may have run, and its partition gets a new instance.
- A read that ran out of time for a passing reason fails for 10 s more.
- Streams that a service generates have one more stage.
- A heap that is 75% full for any reason raises an alarm, at most once a minute for each worker.
- While the last two machines are cut apart, writes rest on one disk, where they used to wait. The link is tried about every 3 s, with an event in the history each time.
- Beside a machine whose start hangs, a partition goes on alone after about 12 s, not 8.
- A failover after a silence takes one more round trip, to a following manager. Nodes that reach only the leading manager fail over 5 s later; if the other side of that split has a member, it takes over, with one copy if it must.
- Frames of over 128 KB between nodes travel in pieces of 16 KB, which costs two more copies.
- While a link is congested by large writes, a paused peer is found after 2.1 s (was 0.4 s); one slow backup holds up its primary's partitions for 3 to 6 s, or up to 14 s with `replicas = 2` (was 0.9 s).
- A client with a large call under way waits up to 4 s longer before it relays or dials again. It still learns of a failover at once.
- A manager's slow disk that then hangs is noticed after up to 3 s (was 1 s).
- One more background sync for each log file of an earlier boot that is recycled.
- After a power loss and a late mount, a partition waits for the volume of each of its last members, or for `recover`.
- On slow disks, storing marks takes up to a quarter of the managers' time.
- A replaced copy is deleted about 0.5 s later, and not while the managers are out of reach. Each start opens a disk store twice.
- A partition whose primary has taken over after its own restart takes full copies only from its members.
- The last step of a renewal of keys makes nearly all connections again at once. With three nodes at 400 writes/s, the slowest write took 1.0 s.
- Without a managers' leader, a new client asks every manager before it starts, 0.4 s for each silent one.
- At a client's limit of connections, a stuck partition holds a place for 6 to 12 s (was 3 s).
- A heap service's loop spends up to 8 MB/s on saves after writes, and up to 4 MB/s on samples before reads. Backups and replays repeat those saves.
- A busy loop checkpoints each changed heap partition after about 4 s of calls: at most 2 MB, or 200 partitions, for each busy second.
- A `Codec` of a version that any node has run must stay in the constructor of later versions.
- A `--classpath` folder with a changing file is a new copy in `versions/` at each start.
- After a heap write is dropped because an old client cannot read its result, the partition drops such clients' writes of that method for 10 s.
- After three reads of one method in a row run out of time, the partition drops that method's waiting reads, and new ones for 2.5 s.
- A primary that lacks a second machine for over 1 s greets up to 16 machines a second. A returning node whose backlog would keep writes waiting for over 6 s takes a full copy.
- A node that is written off after a blackout and returns may raise an alarm for entries that were never acknowledged. It saves them before it rejoins.
- A dangling link in a data directory stops the start.
- The Java client depends on ASM.
- A restarted node gets its configurations from every peer. After a power loss it may register 0.25 s later.
- After a planned reboot of the managers, a partition with an absent node fails over up to 3 s later.
- After the managers have rebooted, a node that cannot reach them takes a peer's configurations only once that peer has asked them, which takes up to a second.
- A failover that also needs a new leader of the managers takes about 70 ms longer: 477 to 539 ms with 800 emulated nodes.
- Among links that are all slow, a far slower backup is dropped after 9 s and not 3. Beside seven writes of 4 MB at 20 Mbit/s, a small call waited up to 12.7 s.
- An overloaded node complains of a paused peer after up to 2.8 s. Each connection between nodes begins with 4 KB more.
- A backup needs a new directory if the log no longer reaches the old one and over 32 terms since began around full restarts. A configuration can grow by about 800 bytes.
- An archive also ends at a `recover` or such a `write-off` that lost nothing. It dials a silently dead link again after 10 s, not 1 s.
- One thread for each loop watches the data directory.
- A closing gateway connection that has dropped commands is told of no failure, and may be reset.
- A gateway takes clients up to half of a `ulimit -n` of 16,384 or less, and otherwise up to 8,192 below it.
- A pipeline that mixes reads with writes on one key needs a sync for every 128 reads. On many keys, each may need two more at its first read.
