/**
 * What the gateway does with a connection's commands. It knows no socket and no thread, so the
 * emulator can run it.
 */
@NullMarked
package dev.understudy.gateway.pipeline;

import org.jspecify.annotations.NullMarked;
