/** Certificates and handshakes. */
@NullMarked
package dev.understudy.runtime.tls;

import org.jspecify.annotations.NullMarked;
