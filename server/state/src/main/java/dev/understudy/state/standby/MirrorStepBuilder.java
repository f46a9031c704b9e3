package dev.understudy.state.standby;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.machine.MirrorStep;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.mail.Marks;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.owners.Portion;
import dev.understudy.state.owners.RowLevels;
import dev.understudy.state.rows.Changes;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gathers a child's portion of its parent's entries or rows, for one {@link MirrorStep}. */
public final class MirrorStepBuilder {
  private static final int FULL_BYTES = 512 << 10;
  private static final byte[] MIRRORED_OUTBOX =
      SystemGroups.ofPartition(SystemGroups.Space.MIRRORED_OUTBOX);

  private final Portion portion;
  private final int level;
  private final Changes changes = new Changes();
  private final Encoder ids = new Encoder(256);
  private boolean countsSetbacks;
  private boolean settles;

  /** Takes the feature level of the standby, which may be below its source's. */
  public MirrorStepBuilder(Portion portion, int level) {
    this.level = level;
    this.portion = portion;
  }

  /**
   * False for what only a full copy can bring: entries that replace the request ids, and those of
   * earlier releases that do not hold their changes.
   */
  public static boolean canTake(Entry entry) {
    Write write = entry.write();
    Effect effect = entry.effect();
    if (write == null || effect == null) {
      return write == null && entry.note().length == 0;
    }
    return !loadsParent(entry);
  }

  /** Whether the parent is filled from a backup or a third cluster, and so is not whole. */
  public static boolean loadsParent(Entry entry) {
    return ran(entry, RestoreStep.class)
        || ran(entry, MirrorStep.class)
        || ran(entry, Transition.Enlist.class);
  }

  /** The cluster to which the entry hands the parent over for good. Otherwise it is empty. */
  public static String successorIn(Entry entry) {
    return ran(entry, Transition.Seal.class)
        ? Station.CODEC.fromBytes(Objects.requireNonNull(entry.effect()).result()).successor()
        : "";
  }

  private static boolean ran(Entry entry, Class<? extends SystemCommand> kind) {
    Write write = entry.write();
    Effect effect = entry.effect();
    return write != null
        && effect != null
        && effect.kind() == Effect.Kind.RAN
        && SystemCommand.isIn(write, kind);
  }

  public boolean isFull() {
    return changes.length() + ids.length() >= FULL_BYTES;
  }

  public void add(Entry entry) {
    if (entry.effect() != null) {
      Changes.apply(entry, this::rows);
    }
    for (Entry each : entry.writes()) {
      Write write = Objects.requireNonNull(each.write());
      Effect effect = Objects.requireNonNull(each.effect());
      if (effect.kind() == Effect.Kind.RAN && !SystemCommand.isIn(write)) {
        MirrorStep.addId(write, effect, ids);
      }
    }
  }

  /** Takes changes to one of the parent's groups. They cannot be read back. */
  public Rows rows(byte[] group) {
    return new Sieve(group);
  }

  /**
   * Deletes a run of the child's own rows.
   *
   * @param keepsParcels whether they stay as settled ones, since another child may lack their
   *     delivery
   */
  public void erase(byte[] group, List<byte[]> keys, boolean keepsParcels) {
    SystemGroups.Space space = SystemGroups.spaceOf(group);
    if (keepsParcels && space == SystemGroups.Space.MIRRORED_OUTBOX) {
      settles = true;
      keys.forEach(key -> changes.delete(group, key));
    } else if (space != SystemGroups.Space.MIRRORED
        && !(keepsParcels && space == SystemGroups.Space.MIRRORED_SETTLED)) {
      changes.deleteRange(group, keys.get(0), keys.get(keys.size() - 1));
    }
  }

  /** Takes some bytes of a copy's request ids, and returns where the rest begins. */
  public int addIds(byte[] all, int from) {
    int length = Math.min(FULL_BYTES, all.length - from);
    ids.putRaw(all, from, length);
    return from + length;
  }

  public MirrorStep toStep(MirrorStep.Kind kind, Position position, long throughMillis) {
    return new MirrorStep(
        0,
        kind,
        position,
        throughMillis,
        ids.toBytes(),
        new byte[0],
        changes.toBytes(),
        countsSetbacks,
        settles);
  }

  private final class Sieve implements Rows {
    private final byte[] group;
    private final SystemGroups.@Nullable Space space;
    private final boolean isTaken;

    Sieve(byte[] group) {
      this.group = group;
      space = SystemGroups.spaceOf(group);
      isTaken =
          portion.takesFrom(group)
              && space != SystemGroups.Space.BACKLOGS
              && space != SystemGroups.Space.MIRRORED
              && space != SystemGroups.Space.MIRRORED_OUTBOX
              && space != SystemGroups.Space.MIRRORED_SETTLED;
      countsSetbacks |= isTaken && space == SystemGroups.Space.TIMERS && !portion.isWhole();
    }

    @Override
    public void put(byte[] key, byte[] value) {
      if (space == SystemGroups.Space.OUTBOX) {
        RowLevels.require(level, group, key, value);
        changes.put(MIRRORED_OUTBOX, OutboxTable.restoredKey(group, key), value);
      } else if (space == SystemGroups.Space.RECEIVED) {
        if (level >= Levels.SECOND || !Marks.areTermEnds(group, value)) {
          RowLevels.require(level, group, key, value);
          portion
              .marksFor(key)
              .forEach(mark -> changes.put(group, mark, Marks.restoredValue(group, value)));
        }
      } else if (isTaken && portion.takes(group, key)) {
        RowLevels.require(level, group, key, value);
        changes.put(group, key, value);
      }
    }

    @Override
    public void delete(byte[] key) {
      if (space == SystemGroups.Space.OUTBOX) {
        settles = true;
        changes.delete(MIRRORED_OUTBOX, OutboxTable.restoredKey(group, key));
      } else if (isTaken && portion.takes(group, key)) {
        changes.delete(group, key);
      }
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      if (space == SystemGroups.Space.OUTBOX) {
        throw new IllegalArgumentException("parcels must be removed one by one, to be kept");
      } else if (isTaken) {
        changes.deleteRange(group, from, to);
      }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void ascend(byte[] from, byte[] to, Visitor visitor) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void descend(byte[] from, byte[] to, Visitor visitor) {
      throw new UnsupportedOperationException();
    }
  }
}
