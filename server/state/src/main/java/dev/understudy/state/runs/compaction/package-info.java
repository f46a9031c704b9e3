/** Flushes memtables, merges runs and gives space back. */
@NullMarked
package dev.understudy.state.runs.compaction;

import org.jspecify.annotations.NullMarked;
