/** Keeps the state of a service that lives in its fields as rows, by its save and load. */
@NullMarked
package dev.understudy.state.saved;

import org.jspecify.annotations.NullMarked;
