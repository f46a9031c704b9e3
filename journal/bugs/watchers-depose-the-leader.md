# Watching the cluster deposed its leader

**Seen** among 4,000 real nodes: the managers changed leader dozens of times with no fault, and the busiest took 0.4 of a core and 2.4 GB. We blamed the overloaded network.

**Cause.** Each of the 44 load generators asks for the status once a second, and the leader made each answer afresh, on the loop that carries Raft's heartbeats. An answer visited all 4,000 nodes
and sorted the 32,000 partitions that they reported as busiest. Emulated loads never ask for it. With stand-in nodes (`checks/bench/managers/run`), 44 watchers took a rack's failover from 1.0-1.6 s
to 2.2-3.8 s, with two or three needless elections in every run.

**Fix.** The kind of fault is work for each asker that grows with the fleet. Those who ask at about the same time now share one answer, and answers are spaced by the fleet's size, at most 0.5 s apart, and wait while a large
failure is being decided. A cache would have been simpler, but a rolling restart trusts the status to say that the cluster is whole again, so no answer may be older than its question.
