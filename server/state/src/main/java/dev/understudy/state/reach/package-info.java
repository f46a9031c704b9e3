/** An operator's way to the partitions of a cluster, from outside it. */
@NullMarked
package dev.understudy.state.reach;

import org.jspecify.annotations.NullMarked;
