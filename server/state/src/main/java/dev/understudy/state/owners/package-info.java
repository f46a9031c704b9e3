/** Assigns rows to keys, and so to the partitions of a larger cluster. */
@NullMarked
package dev.understudy.state.owners;

import org.jspecify.annotations.NullMarked;
