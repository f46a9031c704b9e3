/** The format of a partition's state in checkpoints and copies. */
@NullMarked
package dev.understudy.state.snapshot;

import org.jspecify.annotations.NullMarked;
