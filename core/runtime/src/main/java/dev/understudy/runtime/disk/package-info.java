/** Real files, and the threads that wait for them. */
@NullMarked
package dev.understudy.runtime.disk;

import org.jspecify.annotations.NullMarked;
