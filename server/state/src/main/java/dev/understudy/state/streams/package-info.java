/** The state of a stream: its partitions in the disk store, applied and copied as one. */
@NullMarked
package dev.understudy.state.streams;

import org.jspecify.annotations.NullMarked;
