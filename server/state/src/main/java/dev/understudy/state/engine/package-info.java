/** What the memory and disk engines have in common. */
@NullMarked
package dev.understudy.state.engine;

import org.jspecify.annotations.NullMarked;
