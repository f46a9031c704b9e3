/** Copies that move a state's runs as they are. journal/pieces.md has the reasons. */
@NullMarked
package dev.understudy.state.runs.shipping;

import org.jspecify.annotations.NullMarked;
