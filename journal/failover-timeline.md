# A failover's timeline

**The problem.** A kill once cost 4.83 s, and nobody could say where. Each timeline so far had needed a patched build.

| Option | |
|---|---|
| An event for each partition and step | A dense node's failover has 7,200 of each, at the time when the loops have least to spare. |
| Lines in each process's log | The dashboard cannot read them, and a drill would parse text. |
| Events in the managers' log | They would outlive a leader, but cost commits during a failover. |
| **The first and last time of each step, and a count** | A node adds to a few spans, and sends them after its next report is answered. The leader merges those that touch. |

The times are wall times. Ages would need no agreement of clocks, but a node's turns last tens of milliseconds in a failover, and each message would be off by that.

Only clients see a backlog that waits in clients. So a report takes `backlog_gone` from them, and the dashboard makes do with late commits at the primaries.
