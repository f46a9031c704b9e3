# Reading ahead for each step, and less that survives

## The problem

With `many-users.toml` on nodes of two cores, b8c1dca1 had pauses of up to 15 to 51 ms, where the aim is 10. And some steps of a write still met their cache misses one by one.

## What was changed

| Change | Commit | Why |
|---|---|---|
| The log's index lies in pages that are reused. | 176c1542 | Its growing arrays were much of what survived a young collection. |
| So do the memtables' tables of groups. A partition's size is reported with the same object while it is unchanged. | 21b56d06 | They were the largest of the rest. |
| `Slots` gives its numbers out in a round. | f212a1d8 | A backlog left the list of free ones shuffled over a large array. |
| A partition's only gathered task needs no list. | 6af35cc3 | Each of three objects was cold when its slice left. |
| Reads, commits and the log's batches read ahead, and appending reads only what it uses. | 90516934 | They waited for one miss after another. |
| Half a surrogate pair is looked for only in text that encodes to a question mark. | a1592d5a | The search took a hundredth of a node. |

**No figure for any one of them was kept.** Together, at 757b2252 on a quiet machine, three runs had median pauses of 3.1 to 3.2 ms, and the longest were 9.6, 7.4 and 9.0.
They took 102,000 to 107,000 writes/s. Earlier commits had given 90,000 to 121,000 at other times, so **no gain in the rate is shown**.
The best of those were of 8bcf2d4a: 120,675, 121,077 and 110,866. In turn with it on an overloaded machine, 8f5c2a3e took 47,000, 51,000 and 52,000 against its 48,000, 58,000 and 51,000. The two were not compared on a quiet one, where 2a82e8c2 later took 115,854.

Over [ten minutes](rates-before-0.7.md#ten-minutes-at-a-steady-rate) a few pauses still took up to 49 ms. We suspect mixed collections, and did not keep their log. The p99 of a single second was over 20 ms in 93 of 600 at 60,000 writes/s, and in 319 at 80,000.

## What did not work

| Try | Result |
|---|---|
| Reading a memtable's whole leaves and items ahead (744c8fb0) | No gain. The figure was not kept. |
| Reading a call's note in the block cache ahead, with its partition's runs (d8dc6434) | 4.5% and 2.2% fewer writes, by [switching within a run](idle-at-the-peak.md#method) |
| Each run's root too | 1.5% and 0.4% more than that, which is within the error |
| Mixed collections in 128 steps, of regions that are at most 60% live, begun early | At a steady load they took 3 to 9 ms, like any other. But they fell behind during the preload, and a full collection stopped a node for 172 ms. |

**A wrong guess:** that reading ahead is nearly free. A random line of 1 GB takes 8 ns even in a short loop, and no less if 32 lie side by side. So a line that is fetched in vain costs as much as one that is used, and a call that finds its header in the memtable needs no note.
For the same reason we did not try to lay a partition's objects side by side.

## Huge pages

Without them that loop takes 43 ns a line. Only nodes with a fixed heap had them, which all benchmarks have, and a node that is started with no options does not.
With a heap that grows, two nodes of two cores took 87,166 writes/s without huge pages and 104,994 with them (one run each, on a busy machine). They are now in `bin/node.options`.

## What is left

A replica allocates 4 KB for a write. A quarter of that is the five copies of each message that `list` returns, and a tenth the windows through which merges read.
Nearly half of the cards that the collector rescans are dirtied by adding a page to a memtable or to the log's index. No method has more than 3% of a profile, and reading ahead has about a quarter in all.
