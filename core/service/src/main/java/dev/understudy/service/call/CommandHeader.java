package dev.understudy.service.call;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.VersionGap;
import dev.understudy.service.schema.Shape;
import org.jspecify.annotations.Nullable;

/**
 * What comes before a command's arguments.
 *
 * @param readable the results that the caller can read, if it says so. A later version may have
 *     constants that it lacks.
 */
public record CommandHeader(int methodId, @Nullable Shape readable) {
  /** Stands where a method's id would, and says that a shape comes before that. */
  private static final int SHAPE_FOLLOWS = -1;

  /** A decoded shape takes forty times its bytes, and a caller chooses them. */
  private static final int MOST_SHAPE_BYTES = 256 << 10;

  /** Logged reasons are known by this text, so it must stay as it is. */
  static final String UNREADABLE = "had a result that its caller's version cannot read";

  public static CommandHeader read(Decoder command) {
    int first = command.getInt();
    if (first != SHAPE_FOLLOWS) {
      return new CommandHeader(first, null);
    }
    Decoder shape =
        new Decoder(
            command.array(), command.position(), Math.min(command.remaining(), MOST_SHAPE_BYTES));
    Shape readable = Shape.decode(shape, 0);
    command.skip(shape.position() - command.position());
    return new CommandHeader(command.getInt(), readable);
  }

  /** Allocates nothing for the usual command. */
  static int methodIdOf(byte[] command) {
    int first = command.length < Integer.BYTES ? SHAPE_FOLLOWS : Decoder.intAt(command, 0);
    return first != SHAPE_FOLLOWS ? first : read(new Decoder(command)).methodId();
  }

  public Encoder write(Encoder command) {
    if (readable != null) {
      readable.encode(command.putInt(SHAPE_FOLLOWS));
    }
    return command.putInt(methodId);
  }

  /** Drops the call, rather than let it take effect with a result that its caller loses. */
  public void requireReadable(byte[] result) {
    if (readable != null && Results.wasReturned(result)) {
      try {
        readable.walkKnownFields(Results.open(result));
      } catch (MalformedException | IllegalArgumentException unknown) {
        throw new VersionGap(UNREADABLE + ": " + unknown.getMessage());
      }
    }
  }
}
