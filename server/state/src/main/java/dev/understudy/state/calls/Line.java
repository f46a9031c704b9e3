package dev.understudy.state.calls;

import dev.understudy.service.Service;
import java.nio.ByteBuffer;

/**
 * Names the calls of a partition that keep their order while one of them waits for the disk: those
 * of callers on one key, or all that the framework makes itself, which counts on their order.
 */
record Line(Object name) {
  static final Line SYSTEM = new Line("system");

  static Line of(Request request, Service service) {
    SystemHandler handler = request.handler();
    if (handler == null) {
      return new Line(
          ByteBuffer.wrap(service.keyOf(request.bytes(), request.offset(), request.length())));
    }
    // A caller's query for events has many keys, and stands alone.
    return handler instanceof EventQueryHandler ? new Line(new Object()) : SYSTEM;
  }
}
