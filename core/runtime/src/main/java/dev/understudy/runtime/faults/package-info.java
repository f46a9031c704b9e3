/** Faults injected beneath a real process. Only a drill or the {@code --faults} flag loads this. */
@NullMarked
package dev.understudy.runtime.faults;

import org.jspecify.annotations.NullMarked;
