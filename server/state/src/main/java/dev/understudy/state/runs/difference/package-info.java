/** Copies that bring only what a replica has missed. journal/differences.md has the reasons. */
@NullMarked
package dev.understudy.state.runs.difference;

import org.jspecify.annotations.NullMarked;
