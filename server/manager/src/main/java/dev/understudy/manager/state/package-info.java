/** What the managers replicate, and its indexes. */
@NullMarked
package dev.understudy.manager.state;

import org.jspecify.annotations.NullMarked;
