# How a client finds the new primary

**Problem.** The longest write wait is the time to detect a failure, plus the time until the client
hears of it. A silent primary resets no connection, so the second part is all ours.

**Options, measured.** In the emulator: 80 nodes in 8 racks, 5 managers, 6,000 partitions, 600,000
users (zipf 0.7), 40 clients, 20,000 requests/s for 6 s after a 2 s warm-up, and a rack losing power at
1 s. Seeds 1 to 3. Each option was a one-line change to the client.

| The client, when a call is late | Longest write wait | Manager messages/s |
|---|---|---|
| Asks a manager, every 250 ms or so | 904 ms | 2,437-2,455 |
| Asks the backups after 1 s | 1,014 ms | 305-309 |
| **Asks the backups after 200 ms** | **705-718 ms** | **305-309** |
| Asks the backups after 50 ms | 705-718 ms | 305-309 |

A backup holds the question until it has news, so the client hears one network hop after the backup
does. Any threshold well under the nodes' 700 ms suspicion time gives the same wait. A lower one only
sends more questions when the cluster is merely slow, so it is 200 ms. Polling the managers costs up
to a polling period, and eight times their messages with only 40 clients.

Asking moves no call. A call leaves a primary only for a newer route, a broken connection, or a relay
after about a second in which that node answered nothing. So a false alarm causes no duplicate load.

**Relaying around a cut.** Once a dead machine failed over in 360 ms, a client that alone was cut off had the longest wait of the common faults.
It now relays after 0.6 s if the primary's machine has not acknowledged its ping, which no pause explains. Relaying that early for every silence
would move the calls just before a paused node's failover at 0.7 s, so that was not built.

| Longest write wait, ms | Relay after 0.95 s | After 0.6 s around a cut |
|---|---|---|
| `checks/bench/faults sim`, cut from clients, seeds 1 to 3 | 973 to 976 | 623 to 625 (641 on real processes) |
| The same for a power loss, a pause, other cuts and a bad network | | Unchanged |
| 1,000 emulated nodes lose a rack, and the managers' leader pauses 300 ms later | 923 | 923 |
| 400 of those nodes lose power for 5 s | 7,008 | 7,009 |
| One of three emulated nodes loses power at 100,000 writes/s, and the managers pause for 450 ms; three seeds | 724 to 729 | 738 to 746 |

The last row is the price: a failover that comes after the relaying has begun must first take the calls back.

**Wrong guesses.**
- The first client asked again every 900 ms, on the belief that each question is held for a second. A
  node times all questions about a partition from the first one, so a later client could be answered
  early and then be deaf for most of a second. Found by reading the node's side. An answer with no news
  now leads to a new question.
- A call was sent again only when its connection changed. So when the backup that relayed it became the primary, it sat out the relay's
  1.5 s. An emulated rack cut that spreads over 2 s waited 2,639 ms, and 1,521 once any new primary took the calls back.
- Relaying began 1.3 s into a silence, well after any failover. At 0.95 s a client that alone is cut off waits 973 ms for 1,322, and an emulated
  rack loss is unchanged.
- On overload the window first halved with each pause. A test with 1,000 calls to a primary that
  refuses everything counted 2,131 attempts. The window now shrinks to what the primary took, and
  doubles with each round trip of successes.

**Memory.** Routes are stored by copyset, in pages of 8,192 partitions that carry their own addresses.
For 300,000 partitions on 4,000 nodes and 10,667 copysets, the encoded pages take 1.1 MB if consecutive
partitions share a copyset, and 5.5 MB if they are dealt in turn. Placement therefore does the former.

**Confirmations are per partition.** A write tells its partition that the client has the outcome of all
its earlier writes *to that partition*. With one floor for the whole client, one partition in failover
would make every other keep that client's results meanwhile. This was reasoned, not measured.
