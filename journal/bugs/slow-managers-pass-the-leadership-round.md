# Managers with equally slow disks passed the leadership round

**Found by** a new story of nodes that restart while every sync takes a second. One seed in three waited 25 s, and the others 12 s.

**How it showed.** A new term began every two seconds, and nothing was decided. With syncs of 1.2 s a dead primary was not replaced within 15 s.

**Cause.** A manager called its disk stopped once a write had taken 1 s. The leader then handed over to a manager that was between writes, whose first write as leader took as long.

**Fix.** The limit is half as much again as the last write took, from 1 s up to 3 s.

**Test.** `SlowHardwareTest.managersWithEquallySlowDisksDoNotPassTheLeadershipRound`.

**Cost.** A slow disk that then hangs is noticed up to 2 s later. Syncs of over 3 s still count as stopped.
