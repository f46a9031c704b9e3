# A node needed the host's counters, and was misled by them

**How it showed.** Under systemd's `ProcSubset=pid`, nodes crashed once they had six peers or a slow lookup. In a container, busy neighbours switched on pacing and reading ahead.

**Cause.** Pacing read `/proc/stat`, and the disk store `/proc/vmstat`.

**Fix.** The store counts its own process's reads. Pacing takes the lower of the host's share and the JDK's figure for the container. The JDK's alone would count compactions, which run at a low priority
and yield. Also, `gc_seconds_total` no longer adds concurrent cycles to pauses.

**Test.** `ProcessorsTest`.
