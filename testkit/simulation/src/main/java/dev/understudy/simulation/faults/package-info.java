/** Fires a scenario's faults, and follows what they have done. */
@NullMarked
package dev.understudy.simulation.faults;

import org.jspecify.annotations.NullMarked;
