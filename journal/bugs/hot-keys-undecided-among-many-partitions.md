# The emulator left hot keys undecided among many partitions

**Found by** exploration: seed 9700020997 of 57424061 ended as incomplete, with four keys.

**Cause.** The true order of writes, which guides the check, was kept only for up to 100 partitions, and in equal shares. The run had 300.

**Fix.** Up to 400,000 further writes are kept, wherever they go. With only that change, the seed is decided and passes.

**Test.** `TrueOrderTest`, which fails without the fix.

**Cost.** A large run holds those hints on the heap.
