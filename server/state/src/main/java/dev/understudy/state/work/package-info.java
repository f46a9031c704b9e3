/** Runs work beside the loop, so that no call of a service can hold up other partitions. */
@NullMarked
package dev.understudy.state.work;

import org.jspecify.annotations.NullMarked;
