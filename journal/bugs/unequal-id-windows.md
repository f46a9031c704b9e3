# Nodes with different id windows diverged

**Found by** reading: the docs listed an equal `id_window` as an assumption that nothing checked.
`UnequalSettingsTest` shows it in the emulator.

**Cause.** Each replica evicted request ids by its own setting. A backup with a shorter window took a late
write for expired while its primary applied and acknowledged it, so a failover lost a saved write.
`understudy replay` always used the default, and could differ in the same way.

**Fix.** A term's first entry states the primary's window, and checkpoints and copies carry the window in force.
Refusing a node whose window differs, as is done for a service's settings, would also have worked, but the
window could then never be changed. The window travels as a negative elapsed time, which earlier versions read
as none, and follows the stored ids, where they do not look, so both versions can run side by side. Entries
written before the fix state no window, and are replayed with the node's own, as they were first applied.

No other setting of a node reaches applying. The manager refuses a node whose service settings differ, and
both stores apply through the same code and limits.

**Kind.** An input of the state machine that was not in the log.
