/** The real environment: Netty, TLS and files. */
@NullMarked
package dev.understudy.runtime;

import org.jspecify.annotations.NullMarked;
