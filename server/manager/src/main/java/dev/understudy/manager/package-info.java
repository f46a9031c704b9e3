/** Placement, failure decisions and routes. */
@NullMarked
package dev.understudy.manager;

import org.jspecify.annotations.NullMarked;
