package dev.understudy.state.machine;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.IdRules;
import dev.understudy.protocol.Write;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import dev.understudy.state.ids.IdAccount;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.ids.Restoration;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.rows.GuardedStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies one partition's entries to its service, each request id at most once. It is the same for
 * every store, and belongs to one thread at a time.
 *
 * <p>Its parts are made at first use, because most partitions of a large fleet are idle.
 */
public final class PartitionMachine {
  private static final byte[] NOTHING = {};

  private final Service service;
  private final IdAccount account;
  private final Supplier<? extends Groups> groups;

  /** The window that the ids start with. */
  private int idWindowMillis;

  /** The same for {@link RequestIds#useSecondRules}. */
  private boolean secondIdRules;

  private long index;
  private long term;
  private long rerunIndex;
  private Status status = Status.OK;
  private @Nullable RequestIds ids;
  private @Nullable GuardedStore store;
  private @Nullable StateMachine instance;

  /**
   * The state at a position, with its request ids as {@link #encodeIds} gave them.
   *
   * @param idWindowMillis counts only until the ids or an entry state a window
   */
  public PartitionMachine(
      Service service,
      int idWindowMillis,
      Supplier<? extends Groups> groups,
      Position position,
      byte[] encodedIds,
      IdAccount account) {
    this.account = account;
    this.service = service;
    this.idWindowMillis = idWindowMillis;
    this.groups = groups;
    index = position.index();
    term = position.term();
    ids = encodedIds.length == 0 ? null : RequestIds.decode(encodedIds, idWindowMillis);
    secondIdRules = ids != null && ids.usesSecondRules();
    shedOldResults();
  }

  /**
   * Comes when all its results are older than the shortest window, which only later entries would
   * show it. Many partitions that lag so would together fill the heap.
   */
  public void shedOldResults() {
    if (ids != null && account.isOverdrawn()) {
      ids.dropHugeResults();
      account.set(idBytes());
    }
  }

  /** The random seed of an entry's write: the same on every replica, and in every replay. */
  public static long seedOf(Entry entry, Write write) {
    long seed = mix(entry.term());
    seed = mix(seed + entry.index());
    seed = mix(seed + write.client());
    return mix(seed + write.sequence());
  }

  private static long mix(long value) {
    long mixed = (value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L;
    return (mixed ^ (mixed >>> 29)) * 0xBF58476D1CE4E5B9L;
  }

  /** The node no longer counts its request ids. Any thread may call it. */
  public void close() {
    account.close();
  }

  public Position position() {
    return new Position(index, term);
  }

  /** Applies the next entry, and returns its result. {@link #status} tells the rest. */
  public byte[] apply(Entry entry) {
    if (entry.index() != index + 1) {
      throw new IllegalStateException("entry " + entry.index() + " cannot follow " + index);
    }
    boolean beginsTerm = entry.term() != term;
    if (beginsTerm && entry.idRules() != null && entry.idRules().followsDoubt()) {
      addLandmark();
    }
    index = entry.index();
    term = entry.term();
    if (status != Status.OK) {
      // Storing a reference costs a memory fence in G1, even if it is the same one.
      status = Status.OK;
    }
    Write write = entry.write();
    IdRules rules = entry.idRules();
    secondIdRules |= rules != null && rules.areSecond();
    if (rules != null) {
      idWindowMillis = rules.windowMillis();
      if (ids != null) {
        ids.setWindowMillis(idWindowMillis);
      }
    }
    if (write == null && entry.effect() != null) {
      Changes.apply(entry, groups.get());
    }
    // Ids that came from a checkpoint count the time though there are none, so all must.
    if (ids == null && entry.writes().isEmpty() && entry.elapsedMillis() <= 0) {
      return NOTHING;
    }
    if (ids == null) {
      ids = noIds();
    } else if (secondIdRules) {
      ids.useSecondRules();
    }
    ids.advance(entry);
    if (beginsTerm) {
      ids.onNewTerm();
    }
    for (int i = 0; i < entry.carried().size(); i++) {
      Entry carried = entry.carried().get(i);
      apply(carried, Objects.requireNonNull(carried.write()), ids);
      status = Status.OK;
    }
    byte[] result = write == null ? NOTHING : apply(entry, write, ids);
    account.set(idBytes());
    return result;
  }

  private byte[] apply(Entry entry, Write write, RequestIds known) {
    if (SystemCommand.isIn(write)) {
      return applySystem(entry, write, known);
    }
    RequestIds.Verdict verdict = known.check(write, entry.wallMillis());
    Effect effect = entry.effect();
    if (effect != null) {
      if (effect.kind() == Effect.Kind.RAN) {
        if (verdict != RequestIds.Verdict.REPEATED) {
          known.remember(write, entry.wallMillis(), effect.result());
        } else if (known.isOfThisTerm(write)) {
          // A primary may go on without the ids that it has stored, but never loses its term's.
          throw new IllegalStateException("the write of entry " + index + " ran twice: " + write);
        } else {
          rerunIndex = index;
        }
        Changes.apply(entry, groups.get());
      } else {
        status = effect.status();
      }
      return effect.result();
    }
    return switch (verdict) {
      case NEW -> {
        byte[] result = write(entry, write);
        known.remember(write, entry.wallMillis(), result);
        yield result;
      }
      case REPEATED -> known.result(write);
      case EXPIRED -> {
        status = Status.EXPIRED;
        yield horizonOf(known, write, entry.wallMillis());
      }
      case NO_ROOM -> refuse(Status.OVERLOADED);
    };
  }

  private byte[] applySystem(Entry entry, Write write, RequestIds known) {
    Effect effect = Objects.requireNonNull(entry.effect());
    status = effect.status();
    if (effect.kind() == Effect.Kind.RAN) {
      Changes.apply(entry, groups.get());
      // A delivery has a call, and comes too often to be decoded for that.
      SystemCommand command =
          SystemCommand.isIn(write, Deliver.class) ? null : SystemCommand.in(write);
      if (command instanceof RestoreStep step) {
        replaceIds(Restoring.apply(step, restoration(), idWindowMillis));
      } else if (command instanceof MirrorStep step) {
        replaceIds(step.applyTo(known, idWindowMillis, entry.wallMillis()));
      } else if (command instanceof Transition) {
        known.setRestoration(Station.CODEC.fromBytes(effect.result()).restoration());
      } else if (command == null || command.call() != null) {
        // It leaves no id, yet a restore must not take the partition for unused.
        known.setRestoration(known.restoration().used());
      }
    }
    return effect.result();
  }

  private void addLandmark() {
    List<EntryId> all = new ArrayList<>(landmarks());
    all.add(new EntryId(term, index));
    ids = ids == null ? noIds() : ids;
    ids.setLandmarks(all);
  }

  /** See {@link RequestIds#landmarks}. */
  public List<EntryId> landmarks() {
    return ids == null ? List.of() : ids.landmarks();
  }

  private void replaceIds(RequestIds next) {
    next.setLandmarks(landmarks());
    ids = next;
    if (secondIdRules) {
      next.useSecondRules();
    }
  }

  /**
   * What the ids applied so far make of a write that is yet to be logged, or null if it may run.
   */
  public @Nullable Effect preview(Write write, long wallMillis) {
    if (ids == null) {
      return null;
    }
    return switch (ids.preview(write, wallMillis)) {
      case NEW -> null;
      case REPEATED -> new Effect(Effect.Kind.REPEATED, ids.result(write));
      case EXPIRED -> new Effect(Effect.Kind.EXPIRED, horizonOf(ids, write, wallMillis));
      case NO_ROOM -> new Effect(Effect.Kind.REFUSED, NOTHING);
    };
  }

  private static byte[] horizonOf(RequestIds ids, Write write, long wallMillis) {
    return ByteBuffer.allocate(Long.BYTES).putLong(ids.horizonFor(write, wallMillis)).array();
  }

  public Restoration restoration() {
    return ids == null ? Restoration.none(Restoration.Stage.EMPTY) : ids.restoration();
  }

  public Mode mode() {
    return ids == null ? Mode.OPEN : ids.mode();
  }

  /** The rows as of the entry applied last. */
  public Groups rows() {
    return groups.get();
  }

  /** See {@link dev.understudy.env.Warmable#listParts}. */
  public void listParts(List<Object> found) {
    Collections.addAll(found, this, account);
    if (ids != null) {
      ids.listParts(found);
    }
  }

  /** Reads what a client's write needs into the processor's cache. The caller must keep the sum. */
  public int warm(long client) {
    return ids == null ? 0 : ids.warm(client);
  }

  /** The next step: the results that are remembered for the client. */
  public int warmResults(long client) {
    return ids == null ? 0 : ids.warmResults(client);
  }

  /** The latest entry since the last call whose write an earlier primary had run too, or 0. */
  public long takeRerunIndex() {
    long taken = rerunIndex;
    rerunIndex = 0;
    return taken;
  }

  /** The status of the entry applied last. */
  public Status status() {
    return status;
  }

  public byte[] encodeIds() {
    return (ids == null ? noIds() : ids).encode();
  }

  /** About what {@link #encodeIds} gives. */
  public long idBytes() {
    return ids == null ? 0 : ids.weightBytes();
  }

  private RequestIds noIds() {
    RequestIds none = new RequestIds(idWindowMillis);
    if (secondIdRules) {
      none.useSecondRules();
    }
    return none;
  }

  /** The service's instance for this partition. */
  public StateMachine instance() {
    if (instance == null) {
      instance = service.open(store());
    }
    return instance;
  }

  private GuardedStore store() {
    if (store == null) {
      store = new GuardedStore(groups.get());
    }
    return store;
  }

  private byte[] write(Entry entry, Write write) {
    StateMachine target = instance();
    GuardedStore guarded = store();
    guarded.setWritable(true);
    byte[] result =
        target.write(
            write.bytes(),
            write.offset(),
            write.length(),
            entry.wallMillis(),
            seedOf(entry, write));
    guarded.setWritable(false);
    return result;
  }

  private byte[] refuse(Status reason) {
    status = reason;
    return NOTHING;
  }
}
