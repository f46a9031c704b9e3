# Nodes of 31de97cf that were stopped with SIGTERM opened in neither release

**Found by** a tester of upgrades, on real processes (`checks/bugs/upgrades/nodes-stopped-by-sigterm-never-start-after-upgrade`).

**How it showed.** Every node died at each start with `unknown choice 4`, after it had converted its log.

**Cause.** A list was taken out of the stored configuration, and its format stayed 2. Each note of 31de97cf was then read one field off.

**Fix.** `StoredConfig` reads both layouts. After the common front, one has exactly four numbers and the other at least five.

**Test.** `WrittenCodecsTest`, and `ReleasedClusterTest` on directories that both releases wrote. `ReleasedMessagesTest` now fails if a released record changes.
