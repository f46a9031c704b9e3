/** Serves a hosted service over the Redis protocol. */
@NullMarked
package dev.understudy.gateway;

import org.jspecify.annotations.NullMarked;
