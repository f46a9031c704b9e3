/** What a node does for clients. */
@NullMarked
package dev.understudy.node.calls;

import org.jspecify.annotations.NullMarked;
