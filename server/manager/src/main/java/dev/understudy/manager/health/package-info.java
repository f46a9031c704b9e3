/** What the leader believes about each node, and why. */
@NullMarked
package dev.understudy.manager.health;

import org.jspecify.annotations.NullMarked;
