# Timers and messages take turns

## The problem

After an overload, the timers and messages that it had left kept [callers waiting and moved roles](bugs/later-calls-prolong-an-overload.md). They were limited by counts: 64 or 512 messages for a partition, and a rest of 50 µs for each timer. With calls of 2 ms, those counts are a queue of a second.

## The rule

A loop's partitions queue for turns (`LaterTurns`). A turn lists due work, logs it, logs messages, or settles them. It comes when the worker has under 4 ms of work beyond its first eight calls, by the pace that the worker has shown. While callers keep it busier, turns still get about half of its time, counted by [what such calls themselves take](bugs/slow-reads-starve-others-timers.md). A turn logs four commands or 4 ms worth, and more while there is room.

A heap service's writes that wait to share a save are no calls at the worker, so they still gather.

## What was tried

Each row ran the 32 overloads that had failed in exploration, with 1 s to settle.

| Variant | Failed | How |
|---|---|---|
| A third of the time, 10 ms, and listed timers logged at once, in runs that were 15 s shorter | 20 | A dozen listings brought four commands each, so queues still reached 100 ms. |
| A quarter, 4 ms, and listed timers wait for room too | 13 or more | Callers got more writes in, and once their messages had not all arrived 30 s after the run. The rest moved roles. |
| Half, and only callers' writes count as a node's delay | 5 | A node that worked off messages shed primaries during the final reads. |
| That, and the managers excuse a node that runs most of the later calls | 0 | None of 200 fresh overloads failed either. |

Reasoned about and not built: a window that follows the time from logging to the outcome. It would collapse where that time is no queue, as with a store's slow reads or a large heap state's saves.

## Costs

- Under overload, timers and messages are later than before, and callers sooner.
- A backlog is listed in smaller parts where calls are slow, which costs a further call for every four timers.
- Speed on real processes was not measured.
