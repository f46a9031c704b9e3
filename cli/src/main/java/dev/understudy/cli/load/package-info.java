/** Runs a scenario's workload against a real cluster. */
@NullMarked
package dev.understudy.cli.load;

import org.jspecify.annotations.NullMarked;
