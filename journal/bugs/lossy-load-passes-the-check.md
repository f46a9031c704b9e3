# A lossy load passed the check of a write

**Found by** a tester, on real processes. Notes came back reordered, or not at all.

**Cause.** A key's state lacked the second load that restores an order, and one unsteady field switched the whole check off.

**Fix.** Keys and heaps share that load. If a state is unsteady, `FieldValues` still counts what each field holds, also within collections.

The first fix passed its test and did nothing on real processes. It added two default methods to `StateMachine`, and `ReloadingService`, which only a real node uses, passed on neither. One method now gives a `StateCheck` with all such questions.

A `load` that sorts has [its own file](sorting-load-passes.md).

**Test.** `StateGuardsTest`, and `checks/bugs/upgrades/lossy-load-passes-the-check-of-a-write`.

**Cost.** One more `save` at each load of a key.
