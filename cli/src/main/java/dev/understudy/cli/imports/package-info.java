/** The files of {@code import}. */
@NullMarked
package dev.understudy.cli.imports;

import org.jspecify.annotations.NullMarked;
