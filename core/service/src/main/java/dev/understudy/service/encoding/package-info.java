/** The encoding of Java values, and their conversion to and from plain ones. */
@NullMarked
package dev.understudy.service.encoding;

import org.jspecify.annotations.NullMarked;
