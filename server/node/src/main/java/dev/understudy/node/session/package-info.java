/** A node's conversation with the managers. */
@NullMarked
package dev.understudy.node.session;

import org.jspecify.annotations.NullMarked;
