# A cold key delays only itself

This builds part 1 of [large nodes](large-nodes.md#1-a-cold-key-delays-only-itself), which has the problem and the options: park the key, and let other keys pass.

## What the design had overlooked

**A write has its index before it runs.** The primary numbers it on the loop, and timers, messages and consumer groups know their commands by that number.

| Option | Why not |
|---|---|
| The worker numbers writes as they end | The loop's queue of open writes, its judgement of slow commits and four kinds of system work all go by the index. Every write would pay. |
| Refuse a cold write, and let its client repeat it | A refusal slows the client down for all keys, and a refused message holds up all behind it. |
| **The write gives up its index, and is numbered again** | An empty entry of about 20 bytes is logged for each miss. No format changes, since heap services log such entries already. |

So a call that misses leaves the worker altogether, and waits on the loop (`ParkedCalls`). The worker sends back the later calls of its *line* until the loop has stopped sending them. They return one, two, four at a time, so a line of cold calls is not sent back over and over.

| Rule of the design | As built |
|---|---|
| 1. A key's calls keep their order | For callers' calls. `KeysInOrder` checks it. Its timers and its erasure may pass, since nothing promises their order among open calls. |
| 2. Deliveries keep their source's order | Everything that the framework makes is one line for each partition, so no system work sees its outcomes out of order. |
| 3. A command on the whole partition waits | Only for that line. A caller's parked write simply arrives later, and is refused if the partition has closed. |
| 4. A fetch brings blocks, never answers | Yes. The loop takes the newest list of runs, and holds the files that cover the group. |
| 5. A lease is checked for the last run | Not needed. What let a read through holds for every later state, as it does for a read that waits in the worker's queue. A term's end sends parked calls elsewhere. |
| 6. A call keeps its fetched blocks | Yes, up to 1 MB (`FetchedBlocks`). |
| 7. Parked calls have their own budget | A quarter of the cache, from 1 to 16 MB. They also keep their place in the partition's allowance, which is far larger for small commands. |
| 8. Applying never reads the disk | A read thread measures a deleted range, and not the flush, which would have read them one by one. A partition's request ids are fetched aside too. |

One guess is left. The framework's line would read its keys in turn, so the group that is named as a waiting call's key is fetched ahead. Messages to cold tables of `Store.own` still wait one after the other, within a partition.

## Wrong guesses

- **That rule 6 could be left out,** since the cache would keep a block for the few milliseconds until its call ran. Exploration found two seeds within a quarter of an hour: a busy key's calls lost their blocks between fetches, ran out of misses, and read on the worker. The longest wait was 17 s, and 0.2 to 0.4 s with the rule.
- **That the cached set was cached.** A cold page put 17 KB into a ring of 52 MB, so at 10,000 a second it turned three times a second. Now a leaf from beyond memory is cached only when it is fetched a second time. A second, small ring for such leaves was built first, and dropped for rule 6.
- **That the page cache was free.** Filling and reclaiming pages was about half of a read's time in the kernel. Once, a node with 100 MB of it stood still for 25 s after its merges and cold reads; I take it that its own code had been evicted. A direct read of 4 KB takes 13 us here, and one of 12 KB 18.

So the tiers that lie beyond four times the page cache are read directly, and a scan brings 12 KB around its block in one read. Directories, newer tiers and merges still use the page cache. One with 25 million keys takes about 6 GB of it, since each block of 2 KB lies among rows.

