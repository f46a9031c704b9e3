/** Applied state: de-duplication, stores, checkpoints and copies. */
@NullMarked
package dev.understudy.state;

import org.jspecify.annotations.NullMarked;
