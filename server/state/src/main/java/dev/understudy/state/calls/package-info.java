/** Runs a store service's calls on the primary, ahead of what is committed and within limits. */
@NullMarked
package dev.understudy.state.calls;

import org.jspecify.annotations.NullMarked;
