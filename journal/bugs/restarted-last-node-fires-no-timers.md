# The last machine fired no timers after its restart

**Found by** a tester, on real processes. Two of three nodes died, and the third restarted. Timers waited until a client wrote to their partition.

**Cause.** The [look for waiting calls](lone-machine-delivers-nothing.md) required that writes could run. They cannot while an earlier term's opening is uncommitted, and nothing commits until something has waited.

**Fix.** It looks whenever the state is fit for a read.

**Tests.** `MessageProgressTest.theLastMachineFiresTimersAfterItsRestartToo` and `stalls/restarted-last-node-fires-no-timers`.
