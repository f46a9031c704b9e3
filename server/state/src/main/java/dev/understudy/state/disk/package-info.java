/** State in a disk store, applied on the worker. */
@NullMarked
package dev.understudy.state.disk;

import org.jspecify.annotations.NullMarked;
