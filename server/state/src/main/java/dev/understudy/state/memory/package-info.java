/** State on the heap, made durable by checkpoint files. */
@NullMarked
package dev.understudy.state.memory;

import org.jspecify.annotations.NullMarked;
