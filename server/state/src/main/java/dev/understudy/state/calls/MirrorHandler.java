package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.rows.OverdueCounts;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.rows.TimerRow;
import dev.understudy.state.archive.ChangedRows;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.machine.MirrorStep;
import dev.understudy.state.machine.Mirrored;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.mail.MirroredOutbox;
import dev.understudy.state.rows.Changes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Runs a step of a standby, with no other write under way before it or behind it. */
record MirrorHandler(MirrorStep step) implements SystemHandler {
  private static final byte[] NOTHING = {};
  private static final Effect NOT_NEXT = new Effect(Effect.Kind.REPEATED, new byte[1]);

  private static final Effect TOO_LONG =
      new Effect(Effect.Kind.REPEATED, new byte[] {MirrorStep.TOO_LONG});

  @Override
  public Effect screen(Runner by, PartitionMachine machine, Request request) {
    if (by.lastPendingIndex() != 0
        || by.shared.host.env().workerNanos() < by.transitionDueNanos
        || !(request.mayGrow() || step.kind() == MirrorStep.Kind.COPY_BEGINS)) {
      return Runner.NO_ROOM;
    }
    Mirrored before = machine.mode() == Mode.STANDBY ? Mirrored.in(machine.rows()::rows) : null;
    if (before == null
        || before.steps() != step.number()
        || before.phase() == Mirrored.Phase.PROMOTED) {
      return NOT_NEXT;
    }
    Entry mirrored = request.entry().withEffect(effectOf(step.changes()));
    List<Encoder> settled =
        step.settles()
            ? new MirroredOutbox(machine.rows()::rows)
                .settledBy(mirrored, Effect.MAX_CHANGE_BYTES - step.changes().length)
            : List.of();
    if (step.settles()
        && step.position().index() > before.position().index() + 1
        && (settled == null || by.shared.host.env().rarely("a standby refuses a long step"))) {
      return TOO_LONG;
    }
    Effect own =
        SystemRowChange.of(
            by,
            machine,
            rows -> {
              step.after(before).keepingSince(keep(settled, mirrored, before, rows)).saveIn(rows);
              if (step.schema().length > 0) {
                Mirrored.saveSchema(step.schema(), rows);
              }
              if (step.countsSetbacks()) {
                countSetbacks(mirrored, rows);
              }
              return NOTHING;
            });
    by.onRestoreStep();
    return effectOf(
        ByteBuffer.allocate(step.changes().length + own.length())
            .put(step.changes())
            .put(own.bytes(), own.offset(), own.length())
            .array());
  }

  /** Returns the next {@link Mirrored#keptSinceMillis}. */
  private long keep(
      @Nullable List<Encoder> settled, Entry mirrored, Mirrored before, SystemRows rows) {
    boolean isCopy = step.kind() != MirrorStep.Kind.ENTRIES;
    if (isCopy && before.phase() == Mirrored.Phase.FOLLOWING) {
      new MirroredOutbox(rows).onCopyBegins(before.mayLose(), before.keptSinceMillis());
    }
    long sinceMillis = isCopy ? mirrored.wallMillis() : before.keptSinceMillis();
    if (step.settles()) {
      return new MirroredOutbox(rows).keep(settled, mirrored, sinceMillis);
    }
    return isCopy
        ? sinceMillis
        : new MirroredOutbox(rows).prune(mirrored.wallMillis(), sinceMillis);
  }

  private static Effect effectOf(byte[] changes) {
    return new Effect(Effect.Kind.RAN, NOTHING, changes, 0, changes.length);
  }

  private static void countSetbacks(Entry mirrored, SystemRows rows) {
    Map<byte[], ChangedRows> changed = new TreeMap<>(Arrays::compare);
    Changes.forEachRow(
        mirrored,
        (group, key, value) -> {
          if (SystemGroups.spaceOf(group) == SystemGroups.Space.TIMERS) {
            ChangedRows timers = changed.computeIfAbsent(group, absent -> new ChangedRows());
            byte[] old = timers.covers(key) ? timers.get(key) : rows.system(group).get(key);
            OverdueCounts.onReplaced(
                rows,
                old == null ? null : TimerRow.decode(old),
                value == null ? null : TimerRow.decode(value.toBytes()));
            if (value == null) {
              timers.delete(key);
            } else {
              timers.put(key, value.toBytes());
            }
          }
        });
  }
}
