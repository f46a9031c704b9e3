/** The rows that hold messages between keys, at the sender and at the receiver. */
@NullMarked
package dev.understudy.state.mail;

import org.jspecify.annotations.NullMarked;
