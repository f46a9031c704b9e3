/** TCP connections on Netty, and the bounds on what they may hold. */
@NullMarked
package dev.understudy.runtime.net;

import org.jspecify.annotations.NullMarked;
