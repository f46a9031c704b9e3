/** Replication, leases and reconfiguration. */
@NullMarked
package dev.understudy.node;

import org.jspecify.annotations.NullMarked;
