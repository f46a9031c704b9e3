/** Checkers that see every process and share nothing with the protocol: one for each invariant. */
@NullMarked
package dev.understudy.simulation.check;

import org.jspecify.annotations.NullMarked;
