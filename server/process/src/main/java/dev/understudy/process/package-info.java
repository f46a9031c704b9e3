/** A node or a manager as a process of the operating system. */
@NullMarked
package dev.understudy.process;

import org.jspecify.annotations.NullMarked;
