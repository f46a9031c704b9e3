/**
 * Collections of nodes and partitions that box no number. A failure looks up several nodes for each
 * of thousands of partitions, and the JDK's collections took most of that time.
 */
@NullMarked
package dev.understudy.manager.index;

import org.jspecify.annotations.NullMarked;
