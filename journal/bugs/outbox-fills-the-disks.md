# A fan-out filled the disks, and never drained

**Found by** a tester, on real processes. With the load gone, 26,024 of 29,700 messages stood still.

**Cause.** Only clients waited for a full backlog, so a second hop had no bound. A nearly full partition refused every message, also those that free space, and each refusal was logged again after 30 ms.

**Fix.** A batch says how large its backlog is, and which machines hold it.

- A message waits for a backlog that exceeds its own by `outbox_backlog`. That cannot hold all round a cycle. After 10 s one parcel goes through anyway, so that heavy streams cannot starve a light one.
- On a nearly full disk a message runs, and is refused only if it stores more than its parcel frees on the same machines.
- A refused stream sends one parcel, with pauses that grow to 3 s.

One limit for all hops would deadlock a cycle, and breaking that by a time-out would leave it a moment's work in every 3 s.

**Not covered.** Messages may still add without bound to the backlog for a partition that is down, since waiting would delay others. A refused try is still logged.

**Test.** `MessageProgressTest`.

**Cost.** Under overload, a slow target now delays other messages on the hop before it. `Batch` and `DLV1` have two more fields, which e2c9c0e7 passes over.
