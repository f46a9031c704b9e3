/** Consensus for the managers. */
@NullMarked
package dev.understudy.raft;

import org.jspecify.annotations.NullMarked;
