# A restart of the whole fleet never ended

**Found by** `scenarios/scale/all-restart.toml`, seed 1, as soon as the emulator charged for decisions and
connections. With those free it had passed in 5.4 s. Now there were 15 elections in 16 s, 1,493 of 300,000
partitions had changed, and P4 was broken. `regressions/restart-buries-the-manager.toml` is a small form.

**Causes**, each hidden by the one before. Rates are partitions given a primary each second, at 4,000 nodes and light load.

| Cause | Fix | Then |
|---|---|---|
| Clients redialled thousands of unregistered nodes, and went from manager to manager without a pause. At 250 requests/s a client used 0.85 of a core, and the five managers 4.2. | Failed links share 500 dials/s, and each success frees four more. Answers without news lengthen the pause. | Still elections |
| A batch of registrations reviewed up to 20,000 partitions, and one of proposals any number. That took longer than Raft's time-out, and each new leader began again. | Both are cut at 2,000. A registration drafts only what it loses, and leaves the rest to the queue. Admissions yield to other work. | One election, 5,000/s |
| A successor needs members heard within 250 ms. Their answer sent the partition to the back of a queue that was seconds long, where it grew stale again. | An answer puts it at the front. | 15,000/s |
| Every node reported 200 ms after each change, and repeated its admissions to all managers every 100 ms. | Both are spaced by the fleet's size. | 19,000/s |
| Each partition was reviewed twice: once to ask its members, once to decide. | The next batch's members are asked ahead. | 31,000/s |

**The kind of fault** is work that is bounded for each node or partition, but not in sum. The third cause
would have struck after any failure whose reviews take more than 250 ms.
