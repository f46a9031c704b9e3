# Explored failures of 3f522fce that are not fixed (open)

**Found by** exploration. Those that the checkers put down to slow hardware are left out. No fix was tried, and none has a test of its own.

| Seed | How it showed | What its trace shows |
|---|---|---|
| 10600011292 | No commit for 15 s. | Two of four nodes fail, and copies fill the other two disks, of 30 MB each, to the last byte. Both logs stop, and nodes that join cannot help. |
| 10600001397 | A message has not arrived 30 s after the load. | A burst of 8,000 calls a second, at 2 ms each, has left a backlog. Some 1,400 messages a second are still being delivered when the run ends. |
| 10600003496, 10600011596, 10600013798 | An overload settles after 10.7 to 12.1 s, where 10 s are expected. | Not traced. |
| 10300008363, 10400002272 | A write waits 15 s or 19 s. | Writes of up to 1 or 2 MB cross links that lose 2% of their packets. That fits the known limit of [lossy links](../slow-hardware.md#lost-packets), but the sums were not done. |
| 10600006986 | A false alarm says that no copy has the state. | The only whole member is behind a link that loses 40% of its packets, and has just yielded without missing anyone. That looks like the yield for no reason that only the emulator injects. |
| 10600012629 | An alarm says that most clocks have jumped. | Only that node's clock was off, by 1.1 s of drift, while its peers restarted. |
