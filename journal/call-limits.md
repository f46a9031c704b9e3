# Keeping a bad call from pausing other partitions

## The problem

Other partitions should wait under 100 ms for a bad call. They waited up to 761 ms when one kept objects without end, and 498 ms under 400 large lists.
The collector's log showed why. A young collection copies what is alive, at about 1.2 ms for each MB of small objects, and a call was dropped only once
the old generation had grown by half of its free room. By then there had been a pause of 276 ms, and a full collection of 433 ms followed.

## Memory

| Option | Verdict |
|---|---|
| A smaller share of the heap | Not built: what a call keeps shows only after the collection that does the harm. |
| A small young generation | Not built: it taxes every write, and two pauses in a row still pass 100 ms. |
| Force a collection to tell garbage from what is kept | Not built: G1 offers that only with a whole marking cycle. |
| **Meter the thread once the call is set aside, and allow 64 MiB** | Built, as `call_memory`. Quick calls pay nothing. |

The price is that garbage counts, and 64 MiB of it is under a tenth of a second of honest work. The limit was the default at first (35363c1), and is now off:
it made a correct service fail, by timing, to shorten one pause that only a faulty service causes. "After" below is with the limit set. Rows that a call reads raise its allowance, so a scan of 2 million
still passes. A heap write that has ended well on its primary is not metered again, or a replica whose compiler is colder could fail at it.

Three nodes of 1 GB on the disk store, once or twice each. The figure is the longest wait of 1,000 writes/s to other partitions, in ms.

| The call | Before | After |
|---|---|---|
| Keeps arrays of 16 bytes | 480 | 73, 69 |
| Fills a hash map | 119 | 53, 76 |
| Grows a `StringBuilder` | 95 | 24 |
| Asks for an array of 16 GB | 102 | 6, since the class loader checks the size first |
| Has the JDK ask for 2 GB | not run | **173** |
| Allocates without end inside the JDK | the node stayed in full collections | **128**, and it leaves |

The last was meant to hand over and exit after 2 s. But those were counted in ticks, which leave out pauses, and the heap was full first. It now leaves 200 ms after the drop.

## Large lists

From a client of their own, 400 lists of 3 MB made others wait 27 to 67 ms, and once 170. From the same client it was 507 ms, and through a gateway 512 to 636.
I had suspected the worker. By my reading it was the connection: a node stops reading from a client that is 8 MB behind, and the queued lists kept it behind. A large read is now refused when its
connection is 3 MiB behind, which slows only that partition's calls. That gave 44 to 65 ms, and **106 to 168 ms** through a gateway whose 400 clients read nothing. The rest was not traced.

## Reads that keep running out of time

Copies of a slow read were already dropped with it, but reads with other arguments each took their 5 s ahead of the partition's writes. Refusing every read behind a
dropped call could starve good reads, so a read gives way only after two drops. With a new endless read every 0.6 s, another client's writes to that partition waited at most 5.2 s.
The same client's waited 26 s, presumably behind its own refused reads.
