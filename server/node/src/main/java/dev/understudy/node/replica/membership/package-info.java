/** Takes configurations from the managers, and proposes changes to them. */
@NullMarked
package dev.understudy.node.replica.membership;

import org.jspecify.annotations.NullMarked;
