# A lossy load passed the check of a write

**Found by** a tester, on real processes. Notes came back reordered, or not at all.

**Cause.** A key's state lacked the second load that restores an order, and one unsteady field switched the whole check off.

**Fix.** Keys and heaps share that load, and only the unsteady fields are left out.

**Test.** `StateGuardsTest`.

**Cost.** One more `save` at each load of a key.
