/** The one way in which stored and copied bytes are compressed. */
@NullMarked
package dev.understudy.state.compression;

import org.jspecify.annotations.NullMarked;
