/** Turns beliefs and requests into batches of changes. */
@NullMarked
package dev.understudy.manager.decide;

import org.jspecify.annotations.NullMarked;
