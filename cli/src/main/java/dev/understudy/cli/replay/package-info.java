/** Replays one partition of a stopped node through its service. */
@NullMarked
package dev.understudy.cli.replay;

import org.jspecify.annotations.NullMarked;
