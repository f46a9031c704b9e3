/**
 * The replicated object: its configuration, term, log, acks, commit point and takeover. It knows
 * neither calls nor how work is paced, and reaches those through {@link PrimaryPartitions} and
 * {@link CatchUps}.
 */
@NullMarked
package dev.understudy.node.replica.protocol;

import org.jspecify.annotations.NullMarked;
