/** Serves a node's committed entries to readers outside the cluster. */
@NullMarked
package dev.understudy.node.readers;

import org.jspecify.annotations.NullMarked;
