/** Runs a heap service on every replica, and keeps those replicas alike. */
@NullMarked
package dev.understudy.state.heap;

import org.jspecify.annotations.NullMarked;
