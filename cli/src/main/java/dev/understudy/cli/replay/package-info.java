/** Replays one partition's log through its service. */
@NullMarked
package dev.understudy.cli.replay;

import org.jspecify.annotations.NullMarked;
