/** The mark of a test that shows an open bug. */
@NullMarked
package dev.understudy.marks;

import org.jspecify.annotations.NullMarked;
