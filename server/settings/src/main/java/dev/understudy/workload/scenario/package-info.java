/** Scenario files: a fleet, its load, its faults and what is expected of it. */
@NullMarked
package dev.understudy.workload.scenario;

import org.jspecify.annotations.NullMarked;
