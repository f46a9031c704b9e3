/** A partition's latest changes, in memory until they are flushed. */
@NullMarked
package dev.understudy.state.runs.memtable;

import org.jspecify.annotations.NullMarked;
