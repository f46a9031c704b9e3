/**
 * Shows a heap service another real time on some nodes, so that a use of it makes replicas differ.
 */
@NullMarked
package dev.understudy.simulation.clock;

import org.jspecify.annotations.NullMarked;
