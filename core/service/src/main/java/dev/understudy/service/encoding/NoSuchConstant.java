package dev.understudy.service.encoding;

import dev.understudy.protocol.wire.MalformedException;

/** Bytes name a constant that their enum lacks. */
public final class NoSuchConstant extends MalformedException {
  private static final long serialVersionUID = 1;

  NoSuchConstant(Class<?> type, String name) {
    super(type.getName() + " has no constant " + name);
  }
}
