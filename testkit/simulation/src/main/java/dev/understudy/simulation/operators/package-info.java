/** Emulated operators and supervisors, who run commands while faults go on. */
@NullMarked
package dev.understudy.simulation.operators;

import org.jspecify.annotations.NullMarked;
