/** Watches and measures a run, and passes what it sees to the checkers. */
@NullMarked
package dev.understudy.simulation.audit;

import org.jspecify.annotations.NullMarked;
