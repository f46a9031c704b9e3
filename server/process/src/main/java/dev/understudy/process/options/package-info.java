/** Options that servers share with the other commands. */
@NullMarked
package dev.understudy.process.options;

import org.jspecify.annotations.NullMarked;
