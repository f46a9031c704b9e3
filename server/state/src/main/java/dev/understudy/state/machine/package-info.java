/** Applies entries to a service, in the same way for every store. */
@NullMarked
package dev.understudy.state.machine;

import org.jspecify.annotations.NullMarked;
