/** Decides which nodes hold and lead which partitions. Pure and deterministic. */
@NullMarked
package dev.understudy.manager.placement;

import org.jspecify.annotations.NullMarked;
