# The cost of applying

## The problem

Applying was the largest part of a node's profile ([write-cost.md](write-cost.md)), and what survived from it set the length
of the collector's pauses. The aim was 0.5 µs a write. **It was missed**: the CPU time fell by 6 to 15%, to 0.61 µs on a
calm machine, and the pauses by about a fifth.

## Method

`checks/bench/stores/appends memory` applies the appends of `cost-per-write.toml` with no log and no network. It ran with a pinned
node's JVM options on an 8-core virtual machine whose speed drifted by a factor of two. So four variants ran at once, on two
cores each, and changed cores between four or eight rounds. A figure is the median of the steps from 9 to 21 million appends,
in nanoseconds an append: all threads' CPU, and in brackets the time paused. Compare only within a column; differences under
5% are noise. In the first two columns the harness itself had a cache miss for each append.

| | Commit | 1 | 2 | 3, calm | 4, busy | 5, busy |
|---|---|---|---|---|---|---|
| As it was: a page is one array | cdffbe0 | | 854 (40) | 717 (42) | 1,164 (60) | 1,270 (64) |
| Key prefixes in the slots, and no memory fences | e03542c | | | | 1,105 (62) | 1,277 (65) |
| Slots in a `long[]`, counts in fields | a820afa | 882 (52) | | | 1,094 (71) | 1,220 (81) |
| Pages cut from 4 MB slabs | bcbf887 | 968 (93) | | | | |
| The same, reached through a holder | 204ceb6 | | 824 (50) | | | |
| The body stays in UTF-8 | b4cc18c | | 756 (32) | 615 (32) | | |
| **Every line that is written is read ahead** | 836eedd | | | 610 (32) | 1,040 (49) | 1,199 (50) |
| The same, 128 entries a batch and not 64 | | | | 644 (33) | | |

On three real nodes at 446,000 writes/s, at commit b4cc18c, applying was 30% of a node's samples, or 0.76 µs.

## What each change is for

**Slots.** Dropping an inbox's oldest message moved all 100 slots, and each comparison read a row. Now a slot holds the first
eight bytes of its key, and slots give way towards the nearer end. In one array this gained nothing: each `VarHandle` access
is a chain of inlined calls, and the compiler's log showed `append` running into its size limit, after which even `Page.get`
was a real call. Plain fields and a `long[]` avoid that. With 225 users the loop took 320 and 353 ns, where it had taken 444 to
569. The price is 43 bytes a group: 291 against 248 for a user with one message.

**Slabs.** A growing page was copied by the service and again by the collector. Cutting pages from large arrays removed the
second copy, and at first made pauses *longer*. G1 tracks every reference to a huge array, in the hope of freeing it early,
so each page that pointed at a slab was scanned again and again. Phases of a young pause in ms, one run each:

| | Scanning cards | Copying | Whole pause |
|---|---|---|---|
| No slabs | 1.05 | 0.98 | 3.7 |
| Slabs, free room in a `TreeSet` | 1.91 | 0.18 | 3.4 |
| Free room linked by address (4049e66) | 1.67 | 0.12 | 3.1 |
| **Pages point at a small holder of the array** | 0.73 | 0.10 | 2.0 |

Memory is now freed by hand, so a page that a checkpoint or copy still reads waits with the newest view that holds it.

**Text.** See [service-binding.md](service-binding.md). It removed a third of the collections.

## Tried and left out

| | Result |
|---|---|
| Appends grouped by partition within each 16,384, as a backup that applied late would (`-Dgrouped`) | 918 against 1,147, and 928 against 1,104; 7 and 15% in calm single runs. This is an upper bound, since the harness's entries are fresh in the cache and a backup's would not be. The engine does not wait to group them. |
| `-XX:UseAVX=2`; prefetching further ahead when allocating | 939 and 886 against 968, but the latter 770 against 756 when repeated |
| Raising or lowering the limits on inlining | Slower both ways in single runs, by 14% or more |

## Many partitions

With 22,500 partitions an append costs 1,530 against 1,147, and 1,620 against 1,104; with checkpoints, 2,030 against 1,488.
A write passes about a dozen small objects of its partition, which are read ahead but not merged.

## Wrong guesses

- **That the cost was instructions.** It is when the state fits in the cache, and there the changes gave about 30%. With
  45,000 users, reading ahead takes 40% of the time, and the new layout touches about as many separate pages of memory as the old:
  the table, the page, its slots, its first row and the row that is replaced.
- **That the free list's tree made the pauses long.** Replacing it helped little. The references to the slabs did.
- **That a profile names the slow line.** A stall was charged to `Factory.create` in one run and to `Scalars.read` in the next, and
  neither is slow.
- **That single runs on this machine can be compared.** One pair showed 33% for the new layout, and the next pair a loss of 12%.
