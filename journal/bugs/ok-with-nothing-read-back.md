# `drill`, `sim` and `check` said "ok" for a run that had lost everything

**Found by** a tester of hosts and tools, with a drill that wiped every node. No read-back was answered, and the verdict was "ok". A fault that came after `duration` never happened, and that run was "ok" too.

**Cause.** A verdict counted only contradictions. An unanswered read contradicts nothing, and neither does a key for which the search gave up.

**Fix.** A report counts `unread_keys`, `undecided_keys` and `unfired_faults`. One above 0 fails the run as incomplete, unless `[expect]` gives it a limit.
A run counts the keys whose read-back was answered, so one that was never sent, as by a frozen client, is missed too. A file does not mark its read-back, so `check` goes by a key's last request.
Exploration allows unread keys, since its faults may last for good, and counts such runs. P4 still fails any read that was owed its answer.

**Not chosen.** Refusing a late fault when the file is read: a scenario is changed one key at a time, and the shrinker shortens runs. Exploration does refuse it, as its report cannot tell a file's faults from drawn ones.

**Cost.** Scenarios that end unavailable need a line.

**The saved regressions** get the allowance that exploration gives. We first named the seven that ended unread, in a wait that P4 allows or an excused loss. After the next few changes of timing two more did.

**Tests.** `IncompleteRunsTest`, `CheckerTest.aWrittenKeyWhoseLastReadGotNoAnswerIsNotOk`.
