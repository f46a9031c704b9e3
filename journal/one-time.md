# One time

**Decision.** Each node leaves the jumps of its own wall clock out, and heartbeats carry that correction. A heartbeat and its echo bound a peer's clock from both sides. The time moves only when the median's bounds exclude it. A starting node sets its correction by the time that its running peers go by.

**Options.** Slewing towards a jumped time would still make long timers early. Letting `Clock` follow jumps while timers do not sets timers by one time and fires them by another.

**Assumed.** Nodes that start with no running peer trust most of their wall clocks, and one that starts alone trusts its own [if the leading manager's agrees](bugs/last-node-trusts-its-clock.md). Steps of up to a second are followed.

**Cost.** Four fields in a heartbeat, and two messages of level 2. After a right jump the time is wrong until `accept-clocks`, and ids that callers date by their own clocks may be refused meanwhile.
