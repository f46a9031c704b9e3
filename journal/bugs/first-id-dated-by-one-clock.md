# A new client's first id could be expired before its first use

**Found by** reading, and reproduced by `WrongClockTest`: with one manager an hour behind, a third of new clients got "expired, outcome unknown"
for an id that they had just made. `understudy call --new-id` is such a client every time.

**Cause.** A client took the time from its manager, and from nodes only along with its calls. The client dates its own ids again when they prove too old,
but it cannot change one that has been written down.

**The kind.** A fact taken from one source where the design asks for several. A client is now ready only once two nodes have told it the time, each of which
gives the median of its peers' clocks. If no node answers for a second it starts all the same, and keeps asking.
