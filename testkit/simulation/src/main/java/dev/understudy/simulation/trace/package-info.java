/** What a run leaves for a person to read: the trace and the timeline. */
@NullMarked
package dev.understudy.simulation.trace;

import org.jspecify.annotations.NullMarked;
