# Checking every answer

**Problem.** Every run checks all its answers: 20 million in a fleet run, and tens of millions in a
benchmark. Linearizability is exponential in the number of overlapping requests, and the runs that
matter most are those with a stall, when thousands of requests to the busiest key overlap.

## Recording

One recorder serves every service: it keeps the command and result bytes in arrays, sharded by key,
and unpacks a request only when the check asks for it. A generated body is an 8-byte token and filler
that follows from the token, so packing drops the filler wherever it occurs, in commands and in lists,
and keeps anything else as it came. A body of any size takes at most 15 bytes. Regenerating requests from
their numbers would be smaller still, but it would need a second path for results and for users' own workloads.

## Searching

The search extends prefixes one write at a time and places each read as soon as it fits. It keeps the few
prefixes that follow the order of the answers best, and at a dead end goes back with a wider beam. An order found is a proof.
A dead end is a proof only if nothing was discarded, so a third verdict exists: undecided.

`SearchFigures` in the workload's tests makes true histories of 20,000 mixed requests to one key, ten for each
row. Cells give the undecided histories and the mean time, on a shared machine, so times are rough.

| Stalled together | Clients | Open otherwise | An answer overtakes about | First version | Final |
|---|---|---|---|---|---|
| 0 | 4 | 3 | 3 | 0, 133 ms | 0, 179 ms |
| 350 | 4 | 3 | 100 in the stall | 3, 2,766 ms | 0, 251 ms |
| 4,000 | 400 | 1 | 1 in the stall | 0, 1,276 ms | 0, 185 ms |
| 4,000 | 400 | 1 | 10 in the stall | 1, 2,987 ms | 0, 287 ms |
| 4,000 | 4 | 2 | 30 in the stall | 2, 2,698 ms | 0, 320 ms |
| 0 | 4 | 300 | 3 | 5, 4,343 ms | 1, 2,037 ms |
| 0 | 4 | 330 | 60 | did not end in time | 10, 10,943 ms |

I had expected the order of the answers to be guide enough. It was not: a prefix that has passed a read's only
chance looks healthy until that read's deadline, and by then the beam holds nothing but its variants. Two changes
made the difference. A prefix is dropped as soon as an open call can no longer fit, by a highest id worked out
for each call beforehand. And only the few writes with the earliest answers are tried while the beam is narrow.
The last two rows were measured with three times today's budget for going back.

## Hot keys

Fleet runs still left a key or two undecided. Two more changes, on the same kind of histories:

| Clients | Open | An answer overtakes about | Before | Tighter bounds | And a hasty search |
|---|---|---|---|---|---|
| 4 | 300 | 3 | 1 | 1 | 0 |
| 88 | 110 | 20 | 4 | 3 | 0 |
| 4 | 60 | 60 | 10 | 10 | 7 |
| 4 | 330 | 60 | 10 | 10 | 6 |

A mark that left *n* unread cannot have run before *n* messages lay above it, which bounds how far the inbox was read at each id.
I expected that to settle it, and it hardly helped. The beam was full of prefixes that differed only in deletes of messages already read, which almost
nothing can see. A first search now places those at once. It may miss an order, so only its success counts, and the exact search follows.
That costs time where it misses: two of the rows with 4,000 stalled requests went from 0.2 s to over 1 s.

Exploration then left 6 of 40,000 seeds undecided, in a shape that these histories lack: after a stall, up to 1,800 answers came at
one instant, so their order said nothing. Twenty times the budget decided three. Breaking ties by the order of sending decided four. The rest
took a last search that follows each client's own order, dated by the ids of its appends. Of six more such seeds, which the changes were not fitted to, they decided three.
Two of the others have 500 to 900 requests open on an inbox that keeps 3 or 20 messages, and one has 226 writes of unknown outcome. So the emulator now offers the true order as a hint, for a key
on which all three searches give up. A hint only narrows a write's time to one instant within it, so an order found that way is still a proof. That decided
all three.

That last search has since become the first, and [tries nothing but each client's own order](bugs/hot-key-left-undecided.md), which decides the busiest keys of real runs.

The table's last two rows, whose clients keep no order, are the limit. There, only the bounds that need no search apply. They find lost, doubled and stale results, but could miss a count that is off by one
within the overlap. A report says so in a line that begins `UNDECIDED`, and exploration of the inbox fails on it. Failing every such run
would have broken users' tests, as the search over their own classes has a far smaller reach.

## What a check costs

A benchmark checks every answer only if that is quick. Three histories of real drills were saved and checked again, on four cores
with the drill's young generation. The machine was very busy and each cell is one run. Like runs differed by up to a fifth, so these are leads.
Cells give processor time and garbage for each request.

| | 2.9 million requests, inboxes of 1,000 | 2.5 million, inboxes of 20 | 17 million, about 2.4 million to one key |
|---|---|---|---|
| Before | 4.9 µs, 6.3 kB | 5.9 µs, 6.5 kB | 7.5 µs, 7.7 kB; 44 s in all |
| **One pass over a key's requests** | 3.3 µs, 3.9 kB | | 6.2 µs, 4.8 kB; 40 s |
| One pass, with a hot key unpacked on all cores | 2.9 µs, 3.9 kB | 4.0 µs, 4.4 kB | 6.4 µs, 4.9 kB; 42 s |
| The last, with one comparator for the whole search | 3.5 µs, 3.9 kB | 4.3 µs, 4.3 kB | |
| Or with smaller maps for records | 3.6 µs, 3.6 kB | 4.2 µs, 4.0 kB | |
| Or with huge pages | 2.6 µs, 3.8 kB | | |
| One pass, with a table for the binary search among deletes | 3.2 µs, 3.9 kB | 3.9 µs, 4.4 kB | 6.3 µs, 4.8 kB; 41 s |

A key with over 64 requests was unpacked once to look for dropped calls, and again to be judged. The inbox's judge now does both in one pass.
Only that was kept, since the rest is within the noise.

I had expected the young generation of 96 MB, which is there for the load's latency, to be the worst. Its pauses take 0.1 to 0.3 µs a request, about an eighth of the time.
With 32 threads on the same four cores they took 0.16 µs on the first history, from 0.34 before, and 0.54 µs on the third. One of 1 GB cut the 0.16 to 0.04, but would
change what the load measures, so it stays as it is.

The limit is the hottest key, whose search runs on one thread. The third history kept only 2.6 of the four cores busy, which puts that key at up to 17 µs a request.
Ten minutes at 200,000 calls a second are 120 million requests, or 400 to 750 s of processor time and 15 to 65 s of pauses. With the 400,000 users of `many-users.toml` the hottest key gets
about 2 million, so 32 cores should take one to two minutes. That is an estimate, and was not run. A key with a tenth of such a run would take over three minutes. The next
step would be to search stretches of one key's history side by side.

## How the checker is checked

The inbox's fast path restates the inbox's rules, so a test compares it with the search over the real
class on 6,000 small histories with one random change each. That test caught the first form of the
highest-id rule, which forgot that a full inbox drops a message for each new one, and so raised false alarms.
