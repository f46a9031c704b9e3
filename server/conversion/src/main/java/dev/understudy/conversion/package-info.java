/**
 * Converts what a heap service stored up to release 0.4, when every replica ran every call:
 * checkpoints of the saved state, and the calls logged behind them.
 *
 * <p>Only a primary runs those calls again, and it must get what the log says that callers got. It
 * then logs the resulting snapshot of rows and request ids, which each replica installs as it would
 * a full copy. Nothing old is given up before that is durable, so an interruption only means
 * starting over. {@link dev.understudy.conversion.Unconverted} is the place to start reading.
 */
@NullMarked
package dev.understudy.conversion;

import org.jspecify.annotations.NullMarked;
