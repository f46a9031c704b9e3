/** A client's side of consumer groups. Use it only on the client's loop. */
@NullMarked
package dev.understudy.client.groups;

import org.jspecify.annotations.NullMarked;
