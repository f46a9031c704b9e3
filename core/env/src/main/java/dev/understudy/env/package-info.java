/** Time, randomness, network and disk as protocol code sees them. */
@NullMarked
package dev.understudy.env;

import org.jspecify.annotations.NullMarked;
