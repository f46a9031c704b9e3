/** Tells peers at once that a process has ended. */
@NullMarked
package dev.understudy.runtime.obituary;

import org.jspecify.annotations.NullMarked;
