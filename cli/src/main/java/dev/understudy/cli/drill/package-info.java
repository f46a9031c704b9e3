/** Injects a scenario's faults into real processes. */
@NullMarked
package dev.understudy.cli.drill;

import org.jspecify.annotations.NullMarked;
