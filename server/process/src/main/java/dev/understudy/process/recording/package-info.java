/** Records all that reaches a node or manager, and runs the same code on it again. */
@NullMarked
package dev.understudy.process.recording;

import org.jspecify.annotations.NullMarked;
