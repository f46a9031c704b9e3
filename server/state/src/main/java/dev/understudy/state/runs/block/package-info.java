/** The blocks of a run: their format, filters and cache. */
@NullMarked
package dev.understudy.state.runs.block;

import org.jspecify.annotations.NullMarked;
