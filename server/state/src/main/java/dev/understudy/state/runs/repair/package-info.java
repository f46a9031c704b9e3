/** Finds and repairs damage to runs. */
@NullMarked
package dev.understudy.state.runs.repair;

import org.jspecify.annotations.NullMarked;
