/** Connects the typed client to a real cluster. */
@NullMarked
package dev.understudy.remote;

import org.jspecify.annotations.NullMarked;
