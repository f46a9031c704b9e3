/** The log that all partitions of a node share. */
@NullMarked
package dev.understudy.log;

import org.jspecify.annotations.NullMarked;
