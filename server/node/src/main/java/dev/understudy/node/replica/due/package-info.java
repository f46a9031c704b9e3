/** Work that a primary does of its own accord when its time comes: timers, messages and expiry. */
@NullMarked
package dev.understudy.node.replica.due;

import org.jspecify.annotations.NullMarked;
