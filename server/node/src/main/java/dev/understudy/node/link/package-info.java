/** One connection to each peer: heartbeats, leases and suspicion. */
@NullMarked
package dev.understudy.node.link;

import org.jspecify.annotations.NullMarked;
