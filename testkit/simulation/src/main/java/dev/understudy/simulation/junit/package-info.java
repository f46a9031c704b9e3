/** Runs a service under faults from a JUnit Jupiter test. */
@NullMarked
package dev.understudy.simulation.junit;

import org.jspecify.annotations.NullMarked;
