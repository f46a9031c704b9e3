/** The request ids that a partition remembers, so that a retry is applied at most once. */
@NullMarked
package dev.understudy.state.ids;

import org.jspecify.annotations.NullMarked;
