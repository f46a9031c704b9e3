/** The leader's work queue and timers. */
@NullMarked
package dev.understudy.manager.work;

import org.jspecify.annotations.NullMarked;
