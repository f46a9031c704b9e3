/** Groups of options that commands share. */
@NullMarked
package dev.understudy.cli.options;

import org.jspecify.annotations.NullMarked;
