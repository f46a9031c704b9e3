/** A node's part in each partition: leading, following and applying. */
@NullMarked
package dev.understudy.node.replica;

import org.jspecify.annotations.NullMarked;
