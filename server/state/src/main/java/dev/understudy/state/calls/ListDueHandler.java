package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Effect;
import dev.understudy.service.DueIndex;
import dev.understudy.service.Schema;
import dev.understudy.service.TimerRow;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.ListDue;
import dev.understudy.state.machine.PartitionMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns the first items of the due index into commands. */
record ListDueHandler(long throughMillis) implements SystemHandler {
  /** Callers' writes wait behind so many. */
  private static final int MOST_COMMANDS = 32;

  private static final int ENOUGH_BYTES = 256 << 10;
  private static final int MOST_PASSED_OVER = 1024;
  private static final long UPGRADE_PAUSE_MILLIS = 1000;

  @Override
  public Effect screen(Runner by, PartitionMachine machine, Request request) {
    if (by.isClosedByRestore(machine)) {
      return Runner.NO_ROOM;
    }
    DueIndex index = new DueIndex(by.latestRows(machine, DueIndex.group()));
    Schema own = by.shared.host.service().description();
    List<byte[]> commands = new ArrayList<>();
    int bytes = 0;
    int passedOver = 0;
    DueIndex.Item item = index.after(null);
    while (item != null
        && item.atMillis() <= throughMillis
        && commands.size() < MOST_COMMANDS
        && bytes < ENOUGH_BYTES) {
      byte[] command = commandFor(item, by.latestRows(machine, item.group()), own);
      if (command == null) {
        passedOver++;
      } else {
        commands.add(command);
        bytes += command.length;
      }
      item = passedOver < MOST_PASSED_OVER ? index.after(item) : null;
    }
    long nextMillis =
        Math.min(
            item == null ? DueIndex.NEVER : item.atMillis(),
            passedOver == 0 ? DueIndex.NEVER : throughMillis + UPGRADE_PAUSE_MILLIS);
    return new Effect(
        Effect.Kind.RAN, ListDue.Found.CODEC.toBytes(new ListDue.Found(commands, nextMillis)));
  }

  /** Null if only a later version of the service can run it, as in the middle of an upgrade. */
  private static byte @Nullable [] commandFor(DueIndex.Item item, Rows group, Schema own) {
    TimerRow timer = TimerRow.decode(Objects.requireNonNull(group.get(item.row())));
    return own.unknownIn(timer.call()) == null
        ? new Fire(item.row(), timer.atMillis(), timer.call()).encode()
        : null;
  }
}
