/** The disk store's rows in memory: those that have changed, and what is known of the rest. */
@NullMarked
package dev.understudy.state.cache;

import org.jspecify.annotations.NullMarked;
