/** Has the primaries of a standby follow another cluster. */
@NullMarked
package dev.understudy.node.standby;

import org.jspecify.annotations.NullMarked;
