/** Small helpers for servers and commands. */
@NullMarked
package dev.understudy.process.support;

import org.jspecify.annotations.NullMarked;
