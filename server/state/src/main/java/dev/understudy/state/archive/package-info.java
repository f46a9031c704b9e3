/** Follows the partitions' committed logs from outside the cluster. */
@NullMarked
package dev.understudy.state.archive;

import org.jspecify.annotations.NullMarked;
