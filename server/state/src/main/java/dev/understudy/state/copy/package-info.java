/** Full copies of a partition's state between nodes: resumable, bounded and paced. */
@NullMarked
package dev.understudy.state.copy;

import org.jspecify.annotations.NullMarked;
