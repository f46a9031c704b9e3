# Offering and checking 2 million requests a second

## The problem

At 144,000 writes/s and 5.8 million users, `load` had not read back two minutes after its run. The full fleet needs ten times the users, and full inboxes first.
[docs/load.md](../docs/load.md) has today's figures. All runs here are single ones on a machine that other work kept at a load of 20 to 70 on 32 cores, with the memory store.

## What was slow

Neither offering nor the record was the limit. One client offered 85,600 requests/s for five minutes, a 24th of the target, and the collector's pauses were 5 ms at the median and 18 at most.
The preload and the read-back each kept 32 requests open, whatever the cluster could take.

| Step | Before | After | Change |
|---|---|---|---|
| Preload, messages/s from one client | 19,000 | 180,000 to 260,000 | A window that follows the answers, and runs of appends. They were not timed apart. |
| Read-back, users/s | about 60,000, of 10 messages | 190,000 to 310,000, of 3 | The window |
| Check of 13 million requests, 4 threads | 28 s | 18 s | Unpacking once, and sorting in place of a map. They were not timed apart. |

On loopback 32 requests go round in a millisecond or two. In a fleet with a wait of 20 ms they would give 1,600 a second.

**The window** is the number of answers in the last 200 ms. It needs no estimate of latency, and cannot queue much more than that. The emulator keeps the old window, so that its seeds replay as before.

**Runs.** Up to 16 appends to a user go out together and share one record: a seed for the bodies, and about 10 bytes for each one's time and answer. The check and the history still see each append.
We considered keeping only "this user got ids 1 to n". That is smaller, but needs a checker that starts from a full inbox and a second path for histories. A sampled read-back was the other option, and it would miss a lost write.
A user's rows now reach the store side by side, which may flatter a disk store until it has compacted.
`BulkLoadTest` plants a lost message, an extra append and a stale list after such a preload, and each is named.

**The check.** Its profile had 44% in unpacking, since each request was unpacked twice, and 28% in grouping by key. The collector's pauses took 10 of the 28 s, as each shard's map outlived the young generation.
Before the sorting, a whole part of about 36 million requests took 149 s.

## Hot keys

We feared the search on the busiest user, with 2,800 requests/s, waits of 36 ms and an inbox of 3. An emulated history like that, of 450,000 requests with two failovers of up to 0.85 s, was decided in 12 s without hints, from one client and from four.

The real limit showed on 6,000 full inboxes of 1,000 messages, at 100,000 requests/s for ten minutes: 69 million requests.

| Clients | Heap | Longest wait | The check, on 4 threads |
|---|---|---|---|
| 32 | 8 GB, with about 7.6 in use | 5.8 s, as the machine was overloaded | **Had not ended after 12 minutes**, and was stopped. Every thread was in the search. |
| 2 | 12 GB | 0.56 s | Passed in 10.5 minutes, with one key undecided |

So a load may now take 75% of the memory. A check as long as its run is **not solved**. Checking each key's settled past while the run goes on would bound both the time and the memory.

## The ways to call, on the disk store

`STORE=disk checks/bench/typed/run`, on three nodes of two cores, with inboxes still filling. Phases of 3 to 4 s, in turn.

| Appends, writes/s | `async` | Gateway, 16 connections | Blocking threads |
|---|---|---|---|
| 200 B, skew 0.99; 2,048 open, or 256 threads | 89,332; 90,484 | 26,445; 25,712 | 37,398 |
| The same with uniform users | 76,374; 73,376 | 41,328; 44,707 | 27,574 |
| 16 KB, uniform; 128 open | 5,567 | 3,367 | 6,382 |

The worst gap is the gateway under skew, at 0.29 of `async`, against 0.58 without. It runs one connection's commands on a key one after another, so a pipeline of 128 that holds a dozen for the busiest user takes a dozen round trips.
Sending them together needs a write that applies only after a named earlier one. That was **not built**.

## A thousand clients with 64 calls each

We suspected that [refusing a crowd](overload.md) had cost this row its rate. Three rounds in turn on nodes of one core gave 67,261, 54,922 and 27,286 writes/s with it, and 63,169, 36,075 and 60,458 without.
That is noise, so the loss is **still not explained**. Both had over 60,000 refusals, so nodes also refuse these calls for another reason, which is the next lead. The slower refusal of a burst from 16 clients was not traced.
