/** The files of runs, and the manifest that lists them. */
@NullMarked
package dev.understudy.state.runs.file;

import org.jspecify.annotations.NullMarked;
