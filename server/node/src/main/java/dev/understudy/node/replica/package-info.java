/** A node's partitions: the calls that they take, and the way to the replicas that save them. */
@NullMarked
package dev.understudy.node.replica;

import org.jspecify.annotations.NullMarked;
