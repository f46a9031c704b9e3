/** Loads a service for a node, and keeps the earlier versions of its code. */
@NullMarked
package dev.understudy.cli.code;

import org.jspecify.annotations.NullMarked;
