package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Effect;
import dev.understudy.service.DueIndex;
import dev.understudy.service.Schema;
import dev.understudy.service.SystemGroups;
import dev.understudy.service.TimerRow;
import dev.understudy.state.machine.ExpireEvents;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.ListDue;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.PutOff;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Turns the first items of the due index into commands. */
record ListDueHandler(long throughMillis) implements SystemHandler {
  /** Callers' writes wait behind so many. */
  private static final int MOST_COMMANDS = 32;

  private static final int ENOUGH_BYTES = 256 << 10;

  @Override
  public Effect screen(Runner by, PartitionMachine machine, Request request) {
    if (by.isClosedByRestore(machine)) {
      return Runner.NO_ROOM;
    }
    DueIndex index = new DueIndex(by.latestRows(machine, DueIndex.group()));
    Schema own = by.shared.host.service().description();
    List<byte[]> commands = new ArrayList<>();
    int bytes = 0;

    DueIndex.Item item = index.after(null);
    while (item != null
        && item.atMillis() <= throughMillis
        && commands.size() < MOST_COMMANDS
        && bytes < ENOUGH_BYTES) {
      byte[] command =
          SystemGroups.spaceOf(item.group()) == SystemGroups.Space.FEED
              ? new ExpireEvents(throughMillis).encode()
              : commandFor(item, by.latestRows(machine, item.group()), own);
      commands.add(command);
      bytes += command.length;
      item = index.after(item);
    }
    long nextMillis = item == null ? DueIndex.NEVER : item.atMillis();
    return new Effect(
        Effect.Kind.RAN, ListDue.Found.CODEC.toBytes(new ListDue.Found(commands, nextMillis)));
  }

  /** In the middle of an upgrade, or after one was given up, a call may be of a later version. */
  private static byte[] commandFor(DueIndex.Item item, Rows group, Schema own) {
    TimerRow timer = TimerRow.decode(Objects.requireNonNull(group.get(item.row())));
    Fire fire = new Fire(item.group(), item.row(), timer.atMillis(), timer.call());
    return own.unknownIn(timer.call()) == null ? fire.encode() : new PutOff(fire).encode();
  }
}
