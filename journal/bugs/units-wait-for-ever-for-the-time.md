# The manual's systemd recipe waited for ever for a time server

**Found by** reading. docs/production.md said to enable `systemd-time-wait-sync`, and the unit starts after `time-sync.target`. That service has no time limit. After a blackout that also stops the time servers, no node or manager would start.

**Fix.** The manual recommends `chrony-wait`, which gives up, and says how to give the other a limit. The unit only wants the target, so it starts when the wait has failed.

**Test.** None. It was not run under systemd.
