package dev.understudy.service.schema;

import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.Service;
import dev.understudy.service.call.CommandHeader;
import dev.understudy.service.encoding.PlainValues;
import dev.understudy.service.encoding.Scalars;
import dev.understudy.service.encoding.Tuples;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Lets through the commands that fit the enabled schema exactly and belong to their partition. */
public record SchemaGate(Schema enabled, int partitions) implements Service.Gate {
  @Override
  public @Nullable String objection(byte[] command, boolean write, int partition) {
    return objection(command, 0, command.length, write, partition);
  }

  @Override
  public @Nullable String objection(
      byte[] bytes, int offset, int length, boolean write, int partition) {
    try {
      Decoder in = new Decoder(bytes, offset, length);
      Signature method = enabled.methods().get(enabled.positionOf(CommandHeader.read(in)));
      if (method.write() != write) {
        return method.name() + " is a " + (method.write() ? "write" : "read");
      }
      String barred = enabled.objectionToCallers(method);
      if (barred != null) {
        return barred;
      }
      int home = checkArguments(method, in, bytes, Scalars::checkArgument);
      return home == partition
          ? null
          : "the key belongs to partition " + home + ", not to " + partition;
    } catch (MalformedException | IllegalArgumentException bad) {
      return "%s cannot take this call: %s. What a new version adds can be used once every node runs it."
          .formatted(enabled.name(), bad.getMessage());
    }
  }

  /**
   * Throws {@link MalformedException} if a command has anything that the schema lacks. The limits
   * on callers do not apply, since the service itself makes the calls of timers and messages.
   */
  void requireKnown(byte[] bytes, int offset, int length) {
    Decoder in = new Decoder(bytes, offset, length);
    checkArguments(
        enabled.methods().get(enabled.positionOf(CommandHeader.read(in))),
        in,
        bytes,
        Scalars::skip);
  }

  /** Returns the partition of the key. */
  private int checkArguments(
      Signature method, Decoder in, byte[] bytes, BiConsumer<Shape.Kind, Decoder> scalars) {
    int end = in.position() + in.remaining();
    List<Field> parameters = method.parameters();
    int home = -1;
    for (int i = 0; i < parameters.size(); i++) {
      Shape shape = parameters.get(i).shape();
      if (!Tuples.has(shape, in, end)) {
        continue;
      }
      if (i != method.keyPosition()) {
        shape.walk(in, scalars);
      } else if (shape.kind() == Shape.Kind.STRING) {
        int length = in.getCount();
        home = Partitioning.partitionOf(bytes, in.skip(length), length, partitions);
      } else {
        home = Partitioning.partitionOf(String.valueOf(PlainValues.read(shape, in)), partitions);
      }
    }
    Tuples.checkEnd(in, end);
    return home;
  }
}
