package dev.understudy.state.machine;

import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * A command that a primary runs for the framework. It takes the place of a service's call, in a
 * read or in a {@link Write}, and begins with a mark where that has its method's id. So a node
 * refuses it from a client, as it does any unknown method.
 *
 * <p>It has no request id. Each kind is safe to repeat because of the state that it reads.
 */
public sealed interface SystemCommand permits RestoreStep, Upgrade {
  /** The service's call that it runs, if it runs one. */
  default byte @Nullable [] call() {
    return null;
  }

  default byte[] encode() {
    return SystemCodec.encode(this);
  }

  /** The write with which a primary logs it of its own accord. */
  default Write toWrite() {
    return new Write(0, 0, 0, 0, encode());
  }

  static boolean isIn(Write write) {
    return SystemCodec.isIn(write.bytes(), write.offset(), write.length());
  }

  /** Null if the write is a service's call. */
  static @Nullable SystemCommand in(Write write) {
    return in(write.bytes(), write.offset(), write.length());
  }

  /** The same for any command. Throws {@link MalformedException} on bad input. */
  static @Nullable SystemCommand in(byte[] bytes, int offset, int length) {
    return SystemCodec.isIn(bytes, offset, length)
        ? SystemCodec.decode(new Decoder(bytes, offset, length))
        : null;
  }

  /** The service's call that a write runs, whoever made it, or null if it runs none. */
  static byte @Nullable [] callOf(Write write) {
    SystemCommand command = in(write);
    return command == null ? write.command() : command.call();
  }
}
