/**
 * The disk store. A partition is a stack of layers, newest first: {@code Memtable}s on the heap,
 * and under them {@code Run}s in files. A layer is never changed once another lies on it. Each
 * holds groups in the order of snapshots, and for each group {@code Item}s in the order of keys.
 * journal/store-of-runs.md has the reasons.
 */
@NullMarked
package dev.understudy.state.runs;

import org.jspecify.annotations.NullMarked;
