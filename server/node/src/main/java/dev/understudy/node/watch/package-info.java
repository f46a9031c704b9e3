/** Tells clients of the events that they watch. Nothing here outlasts a term or a connection. */
@NullMarked
package dev.understudy.node.watch;

import org.jspecify.annotations.NullMarked;
