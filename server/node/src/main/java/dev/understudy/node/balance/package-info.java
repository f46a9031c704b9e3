/** Moves a node's primaries to the backups at which their calls would wait less. */
@NullMarked
package dev.understudy.node.balance;

import org.jspecify.annotations.NullMarked;
