# The kit blamed three right services

**Found by** a tester, in `sim` and `drill`. A read that lists a `HashSet` was called not linearizable, and so was a service that met the limit on a row's key. A state that is null until its first write ended the check with an exception.

**Cause.** The model had rules of its own. It read from the instance that had written, saved one that nobody had written, and kept rows of any size.

**Fix.** `ModelInstance` saves and loads when a node does, for all three users of the model. The limits of rows are in one class, which both stores call.

**Test.** `KitVerdictsTest.theModelSavesLoadsAndRefusesAsANodeDoes`, and three scripts in `checks/bugs/testkit`.

**Cost.** The check loads and saves a key's state once more for each write.
