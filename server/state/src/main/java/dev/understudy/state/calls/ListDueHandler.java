package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Effect;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.rows.KeptMessage;
import dev.understudy.service.rows.OverdueCounts;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.rows.TimerRow;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.machine.ExpireEvents;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.ListDue;
import dev.understudy.state.machine.ListDueMessages;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.PutOff;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns the first items of the due index into commands.
 *
 * @param held null unless it is for a {@link ListDueMessages}
 */
record ListDueHandler(ListDue asked, byte @Nullable [] held) implements RowsHandler {
  private static final int ENOUGH_BYTES = 64 << 10;

  @Override
  public Effect run(Runner by, PartitionMachine machine, Request request) {
    Schema own = by.instance(machine).schema();
    return Reading.of(
        by, machine, rows -> held == null ? list(rows, own) : listMessages(rows, own, held));
  }

  private byte[] list(SystemRows rows, Schema own) {
    List<DueIndex.Item> items = new ArrayList<>();
    new DueIndex(rows.system(DueIndex.group())).visitFrom(asked.fromMillis(), filling(items));
    long firstMillis = items.isEmpty() ? DueIndex.NEVER : items.get(0).atMillis();
    boolean isPaused = OverdueCounts.isPaused(rows);
    return ListDue.Found.CODEC.toBytes(workIn(items, item -> !isPaused, firstMillis, rows, own));
  }

  private byte[] listMessages(SystemRows rows, Schema own, byte[] after) {
    List<DueIndex.Item> items = new ArrayList<>();
    new DueIndex(rows.system(DueIndex.group())).visitAfter(after, filling(items));
    byte[] passed =
        items.stream()
            .takeWhile(item -> isDue(item) && !isMessage(item))
            .reduce((earlier, later) -> later)
            .map(DueIndex.Item::key)
            .orElse(after);
    ListDue.Found due = workIn(items, ListDueHandler::isMessage, asked.fromMillis(), rows, own);
    return ListDueMessages.Found.CODEC.toBytes(new ListDueMessages.Found(due, passed));
  }

  private Predicate<DueIndex.Item> filling(List<DueIndex.Item> items) {
    return item -> items.add(item) && isDue(item) && items.size() <= asked.most();
  }

  private ListDue.Found workIn(
      List<DueIndex.Item> items,
      Predicate<DueIndex.Item> mayRun,
      long firstMillis,
      SystemRows rows,
      Schema own) {
    items.stream()
        .filter(mayRun.and(this::isDue))
        .forEach(item -> rows.expect(item.group(), item.row()));
    List<byte[]> commands = new ArrayList<>();
    long nextMillis = DueIndex.NEVER;
    int bytes = 0;
    int seen = 0;
    for (DueIndex.Item item : items) {
      if (!isDue(item) || seen++ == asked.most() || bytes >= ENOUGH_BYTES) {
        nextMillis = item.atMillis();
        break;
      } else if (mayRun.test(item)) {
        byte[] command =
            SystemGroups.spaceOf(item.group()) == SystemGroups.Space.FEED
                ? new ExpireEvents(asked.throughMillis()).encode()
                : commandFor(item, rows.system(item.group()), own);
        commands.add(command);
        bytes += command.length;
      }
    }
    return new ListDue.Found(
        commands, firstMillis, nextMillis, OverdueCounts.in(rows), OverdueCounts.isPaused(rows));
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
