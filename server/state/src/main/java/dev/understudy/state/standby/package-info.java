/**
 * What a standby makes of another cluster's entries, and how an operator starts and promotes it.
 */
@NullMarked
package dev.understudy.state.standby;

import org.jspecify.annotations.NullMarked;
