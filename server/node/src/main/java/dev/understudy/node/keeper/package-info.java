/** What a manager's machine runs to keep the logs of partitions that are down to one node. */
@NullMarked
package dev.understudy.node.keeper;

import org.jspecify.annotations.NullMarked;
