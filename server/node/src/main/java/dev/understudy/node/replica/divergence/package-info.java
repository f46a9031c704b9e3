/** Keeps and reports committed writes that a forced recovery has left out of the history. */
@NullMarked
package dev.understudy.node.replica.divergence;

import org.jspecify.annotations.NullMarked;
