/** Binds an annotated interface and its class to a byte-level state machine. */
@NullMarked
package dev.understudy.service;

import org.jspecify.annotations.NullMarked;
