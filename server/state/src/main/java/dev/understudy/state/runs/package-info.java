/**
 * The disk store. A partition is a stack of layers, newest first: {@link Memtable}s on the heap,
 * and under them {@link Run}s in files. A layer is never changed once another lies on it. Each
 * holds groups in the order of snapshots, and for each group {@link Item}s in the order of keys.
 * journal/store-of-runs.md has the reasons.
 */
@NullMarked
package dev.understudy.state.runs;

import org.jspecify.annotations.NullMarked;
