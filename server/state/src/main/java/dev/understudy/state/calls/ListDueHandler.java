package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Effect;
import dev.understudy.service.DueIndex;
import dev.understudy.service.KeptMessage;
import dev.understudy.service.Schema;
import dev.understudy.service.Setbacks;
import dev.understudy.service.SystemGroups;
import dev.understudy.service.SystemRows;
import dev.understudy.service.TimerRow;
import dev.understudy.state.machine.ExpireEvents;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.ListDue;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.PutOff;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Turns the first items of the due index into commands. */
record ListDueHandler(ListDue asked) implements RowsHandler {

  private static final int ENOUGH_BYTES = 256 << 10;

  @Override
  public Effect run(Runner by, PartitionMachine machine, Request request) {
    Schema own = by.instance(machine).schema();
    return Reading.of(by, machine, rows -> ListDue.Found.CODEC.toBytes(list(rows, own)));
  }

  private ListDue.Found list(SystemRows rows, Schema own) {
    boolean isPaused = Setbacks.isPaused(rows);
    List<DueIndex.Item> items = new ArrayList<>();
    DueIndex index = new DueIndex(rows.system(DueIndex.group()));
    Predicate<DueIndex.Item> gather =
        item -> items.add(item) && isDue(item) && items.size() <= asked.most();
    if (isPaused) {
      index.visitAfter(asked.held(), gather);
    } else {
      index.visitFrom(asked.fromMillis(), gather);
    }
    // A message that waited would hold up all later ones from its sender.
    Predicate<DueIndex.Item> mayRun = item -> !isPaused || isMessage(item);
    items.stream()
        .filter(mayRun.and(this::isDue))
        .forEach(item -> rows.expect(item.group(), item.row()));
    byte[] held = asked.held();
    List<byte[]> commands = new ArrayList<>();
    long nextMillis = DueIndex.NEVER;
    int bytes = 0;
    int seen = 0;
    for (DueIndex.Item item : items) {
      if (!isDue(item) || seen++ == asked.most() || bytes >= ENOUGH_BYTES) {
        nextMillis = item.atMillis();
        break;
      } else if (!mayRun.test(item)) {
        held = commands.isEmpty() ? item.key() : held;
        continue;
      }
      byte[] command =
          SystemGroups.spaceOf(item.group()) == SystemGroups.Space.FEED
              ? new ExpireEvents(asked.throughMillis()).encode()
              : commandFor(item, rows.system(item.group()), own);
      commands.add(command);
      bytes += command.length;
    }
    long firstMillis = items.isEmpty() ? DueIndex.NEVER : items.get(0).atMillis();
    return new ListDue.Found(
        commands,
        isPaused ? asked.fromMillis() : firstMillis,
        nextMillis,
        Setbacks.in(rows),
        isPaused,
        held);
  }

  private static boolean isMessage(DueIndex.Item item) {
    return SystemGroups.spaceOf(item.group()) == SystemGroups.Space.TIMERS
        && KeptMessage.of(item.row()) != null;
  }

  private boolean isDue(DueIndex.Item item) {
    return item.atMillis() <= asked.throughMillis();
  }

  /** In the middle of an upgrade, or after one was given up, a call may be of a later version. */
  private static byte[] commandFor(DueIndex.Item item, Rows group, Schema own) {
    TimerRow timer = TimerRow.decode(Objects.requireNonNull(group.get(item.row())));
    Fire fire = new Fire(item.group(), item.row(), timer.atMillis(), timer.call());
    return own.unknownIn(timer.call()) == null ? fire.encode() : new PutOff(fire).encode();
  }
}
