package dev.understudy.state.calls;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.erasure.Erasure;
import dev.understudy.service.events.EventQuery;
import dev.understudy.state.Growth;
import dev.understudy.state.machine.MirrorStep;
import dev.understudy.state.machine.RunLine;
import dev.understudy.state.machine.SystemCommand;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A command: that of a write, with the entry that it will have, or that of a read.
 *
 * @param bytes holds the command, from the offset on for that length. Of a system command it holds
 *     the service's call, if there is one.
 * @param growth see {@link dev.understudy.state.PartitionState.Completed#growth}
 * @param handler null unless it is a system command
 */
public record Request(
    @Nullable Entry draft,
    byte[] bytes,
    int offset,
    int length,
    @Nullable SystemHandler handler,
    Growth growth) {
  static Request toWrite(Entry draft, Write write) {
    return of(draft, write.bytes(), write.offset(), write.length());
  }

  static Request toRead(byte[] command) {
    return EventQuery.isIn(command)
        ? new Request(
            null, new byte[0], 0, 0, new EventQueryHandler(EventQuery.decode(command)), Growth.ANY)
        : of(null, command, 0, command.length);
  }

  private static Request of(@Nullable Entry draft, byte[] bytes, int offset, int length) {
    SystemCommand command = SystemCommand.in(bytes, offset, length);
    if (command == null) {
      return new Request(draft, bytes, offset, length, null, Growth.ANY);
    }
    byte[] call = Objects.requireNonNullElse(command.call(), new byte[0]);
    Entry logged =
        draft != null && command instanceof MirrorStep step ? step.lighten(draft) : draft;
    return new Request(logged, call, 0, call.length, SystemHandler.of(command), Growth.ANY);
  }

  /** The same write under another index and time. */
  Request at(Entry later) {
    return new Request(later, bytes, offset, length, handler, growth);
  }

  Request within(Growth allowed) {
    return allowed == growth ? this : new Request(draft, bytes, offset, length, handler, allowed);
  }

  boolean mayGrow() {
    return growth == Growth.ANY;
  }

  public boolean isWrite() {
    return draft != null;
  }

  /** Null unless it is an imported line that has a date. */
  Erasure.@Nullable Line line() {
    return handler instanceof JobCallHandler job
            && job.command() instanceof RunLine line
            && line.madeMillis() != 0
        ? new Erasure.Line(line.madeMillis(), line.number())
        : null;
  }

  boolean isLater() {
    return isWrite() && handler != null;
  }

  Entry entry() {
    return Objects.requireNonNull(draft);
  }

  Write write() {
    return Objects.requireNonNull(entry().write());
  }

  boolean hasCommandOf(@Nullable Request other) {
    return other != null
        && Arrays.equals(
            bytes, offset, offset + length, other.bytes, other.offset, other.offset + other.length);
  }
}
