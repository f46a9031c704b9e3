/** Turns a real cluster's failure history into a scenario. */
@NullMarked
package dev.understudy.cli.incident;

import org.jspecify.annotations.NullMarked;
