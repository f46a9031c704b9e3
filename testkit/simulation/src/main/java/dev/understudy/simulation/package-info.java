/** Whole clusters in the emulator: faults, checkers, exploration. */
@NullMarked
package dev.understudy.simulation;

import org.jspecify.annotations.NullMarked;
