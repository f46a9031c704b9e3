package dev.understudy.protocol.wire;

/**
 * A record that {@link Records} encodes as another, so that its own components are no format. It
 * has a public constructor that takes that other.
 */
public interface Recoded<R extends Record> {
  R recoded();
}
