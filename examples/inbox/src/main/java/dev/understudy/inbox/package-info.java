/** The chat inbox, written on the public API only. */
@NullMarked
package dev.understudy.inbox;

import org.jspecify.annotations.NullMarked;
