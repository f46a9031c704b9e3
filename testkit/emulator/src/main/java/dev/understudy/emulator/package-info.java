/** The deterministic environment: a discrete-event world of machines. */
@NullMarked
package dev.understudy.emulator;

import org.jspecify.annotations.NullMarked;
