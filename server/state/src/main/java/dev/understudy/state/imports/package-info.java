/** Runs the lines of files as writes, each once, and recognizes a file that has been run before. */
@NullMarked
package dev.understudy.state.imports;

import org.jspecify.annotations.NullMarked;
