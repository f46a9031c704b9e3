# A client's tick looks only at the lanes that are due

## The problem

A client keeps a *lane* for each partition with open calls, and its tick visited all of them every 10 ms. In a backlog every partition has one. With thousands of partitions that took half of the client's loop, in one profile on a busy machine.

## What was built

Since f7ceac65 a lane rests until it changes, or until time alone could stall it, make it late or end its oldest call. Lanes that wait in a link's backlog rest for as long as that moves, and only the first is looked at.
All wake when a backlog halts, or when the client begins to refuse.

A longer tick under load would have been simpler, but it delays the search for a new primary just when a failover meets a backlog. It was not built.

## Its gain

The figures of the first trials were not kept, and **it was not timed by itself on a quiet machine**.
It did not shorten the wait after [a death under overload](death-under-overload.md), which was 1.9 s with it.
