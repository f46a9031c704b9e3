/** Identities, configurations, messages and their encoding. */
@NullMarked
package dev.understudy.protocol;

import org.jspecify.annotations.NullMarked;
