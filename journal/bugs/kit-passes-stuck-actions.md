# The kit passed an application whose actions never ended

**Found by** a tester, with `checks/bugs/testkit/kit-passes-actions-that-never-end`.

**Showed as** "ok" after 29 of 400 posts, with no request unanswered and a longest wait of 3 ms.

**Cause.** The end of a phase killed the running actions and dropped the waiting ones, and counted neither.

**Fix.** An action that is given up after 30 s or more counts in `unfinished_actions`, which makes a run incomplete. One that never began counts as unanswered, with its wait. Actions that began late in a backlog do not count as unfinished, or a right application that sleeps would fail at exploration's highest rates. The emulator excuses them while a fault lasts.

**Test.** `KitVerdictsTest.actionsThatNeverEndLeaveTheRunIncomplete`.

**Cost.** A scenario whose actions are meant to go on needs a limit for that number.
