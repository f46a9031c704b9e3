# Following the bottleneck to 40,000 nodes

All figures are emulated; `docs/scale.md` has the current ones. We expected the rack loss at 4,000 nodes to
need work. It passed at the first attempt, with a longest wait of 768 ms, and the loss of the manager leader
added only 13 ms: the election is over before the rack's peers have finished their 700 ms of suspicion.
What broke were the cases in which everybody acts at once.

**40,000 nodes never got a cluster.** In 120 s no partition served. A trace of the managers showed 190,000
pings in each term and a new leader every 2 s. Each node asked all five managers at once whenever it had no
leader: 40,000 times 30 µs is 1.2 s of work on every manager, longer than Raft's time-out, so the herd
deposed the leader that it was looking for. With arrivals metered and retries spread by the fleet's size
(`manager-at-scale.md`), the cluster is up in 25 s, and a rack loss costs 677 ms. Only the model's cost for
each frame could show this.

**A restart of the whole fleet flooded the clients.** At 200 nodes it looked harmless: 3.0 s of waiting, with
69,000 questions about routes a second. At 4,000 nodes, with the same load on each node, the emulator went from
2 million events for each emulated second to 55 million, and we stopped the run. Each waiting partition asked
at a fixed pace, and a client had thousands waiting (`bugs/client-retry-storm.md`). With the pace stretched by
their number it peaks near 25 million, ends 4.2 s after the power returns, and the longest wait is 5.4 s. That
is still a dozen times the steady traffic, at a twentieth of peak load. A restart at peak was not run.

**The curve's own clients were a limit.** At 40,000 nodes the median write took 6.8 ms instead of 2.3. The
scenario keeps 4 clients, so each sends 20,000 requests/s to 40,000 nodes through at most 4,096 connections,
and dials for most of them. With 40 clients the median is 2.8 ms.

**The rebuild's last copies are not understood.** At a twentieth of peak, 48 of 11,250 copies were still
missing after 89 s. A later version, at a tenth of that load, finished in 55 s, as did 400 nodes in 58 s. The
first run was not repeated, so we do not know whether the load or the version made the difference.
