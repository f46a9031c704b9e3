# Exploration passed an application whose check failed

**Found by** a tester of release 0.7, with `checks/bugs/user/exploration-passes-an-application-whose-check-fails`.

**Showed as** a check that always throws and passes 16 of 40 seeds.

**Cause.** Any lasting fault on any member, even a drift of its clock, excused the check. A check that never ended counted as an unread key, of which exploration allows any number. A check that threw without making a call could be killed just before its last try, and then left no failure.

**Fix.** Each throw is noted at once. A check that has not passed fails, unless the application's own work is held up: a call that was cut off, a message or a due timer, in a partition that owes no service, or behind an upgrade that cannot end. Each excuse is printed and counted, and an exploration in which the check never passed fails. With a check that reads one key and throws, 29 of seeds 1..40 fail. In the other 11 that read gets no answer. A sound application passes all 40.

The other excuses were read for a broken service that they would pass. One did: any harmed disk explained the alarm that a new version cannot load a state. Now nothing does. That change has no test of its own.

**Test.** `KitExcusesTest`.

**Cost.** A real bug still passes a seed in which other work of the application is held up, but with its text printed.
