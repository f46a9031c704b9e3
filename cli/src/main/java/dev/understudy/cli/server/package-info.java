/** The inside of a node or manager process. */
@NullMarked
package dev.understudy.cli.server;

import org.jspecify.annotations.NullMarked;
