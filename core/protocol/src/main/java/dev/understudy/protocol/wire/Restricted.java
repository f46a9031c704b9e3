package dev.understudy.protocol.wire;

import dev.understudy.env.Identity;

/** A message that not every node or manager may send, on a connection that is open to it. */
public interface Restricted {
  /** Is asked only about a certificate that names its holder. */
  boolean mayComeFrom(Identity sender);
}
