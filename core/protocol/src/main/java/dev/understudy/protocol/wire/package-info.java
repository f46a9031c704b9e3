/** How messages become bytes, and travel on connections that begin with a greeting. */
@NullMarked
package dev.understudy.protocol.wire;

import org.jspecify.annotations.NullMarked;
