/** Routing, retries and the typed client. */
@NullMarked
package dev.understudy.client;

import org.jspecify.annotations.NullMarked;
