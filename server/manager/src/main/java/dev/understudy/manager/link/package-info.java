/** Every manager's connections from nodes. */
@NullMarked
package dev.understudy.manager.link;

import org.jspecify.annotations.NullMarked;
