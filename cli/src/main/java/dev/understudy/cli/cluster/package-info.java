/** Starts and stops the processes of one machine. */
@NullMarked
package dev.understudy.cli.cluster;

import org.jspecify.annotations.NullMarked;
