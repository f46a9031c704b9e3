/** Draws scenarios from seeds, runs them on all cores, and shrinks the ones that fail. */
@NullMarked
package dev.understudy.simulation.explore;

import org.jspecify.annotations.NullMarked;
