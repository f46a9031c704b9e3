/** Small things that many commands need. */
@NullMarked
package dev.understudy.cli.support;

import org.jspecify.annotations.NullMarked;
