package dev.understudy.cli.replay;

import dev.understudy.cli.support.Failure;
import dev.understudy.client.RequestId;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.service.Dropped;
import dev.understudy.service.Service;
import dev.understudy.state.Rerun;
import dev.understudy.state.StateSettings;
import dev.understudy.state.calls.CallLimits;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.heap.Note;
import dev.understudy.state.heap.Stop;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.RestoreStep;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Runs a stretch of one partition's log through a service, with the very code that a node uses, and
 * compares each outcome with the logged one.
 */
public final class Replay {
  private static final Outcome.Verdict SAME = new Outcome.Same();
  private static final Outcome.Verdict NOT_RUN =
      new Outcome.Unchecked("production dropped it, so only --to runs it");

  private final Stretch stretch;
  private final BlockingLoop loop;
  private final Service service;
  private final LiveState state;
  private final HeapNotes notes = new HeapNotes();
  private final long firstIndex;
  private final long lastIndex;

  public Replay(Stretch stretch, Service service) throws IOException {
    this.stretch = stretch;
    this.service = service;
    loop = stretch.loop();
    StateSettings settings = StateSettings.DEFAULTS.withCalls(CallLimits.NO_TIME_LIMIT);
    state = stretch.open(new Host(loop.env, service, settings, Observer.NONE, new Watch()));
    firstIndex = loop.get(state::appliedIndex) + 1;
    lastIndex = stretch.lastIndex();
    for (long next = firstIndex; !service.usesStore() && next <= lastIndex; ) {
      List<Entry> entries = stretch.readFrom(next);
      entries.forEach(notes::foresee);
      next += entries.size();
    }
  }

  public long firstIndex() {
    return firstIndex;
  }

  public long lastIndex() {
    return lastIndex;
  }

  /**
   * Replays through the first entry that is chosen, and returns whether there was one.
   *
   * @param fromIndex earlier entries only bring the state there
   * @param watcher hears of each write from there on
   * @throws Failure at the first write that differs from the log
   */
  public boolean run(long fromIndex, Predicate<Entry> chosen, BiConsumer<Entry, Outcome> watcher)
      throws IOException {
    for (long next = firstIndex; next <= lastIndex; ) {
      for (Entry entry : stretch.readFrom(next)) {
        next++;
        boolean last = chosen.test(entry);
        boolean comparing = entry.index() >= fromIndex;
        if (last) {
          beforeChosenWrite(entry);
        }
        Outcome outcome =
            service.usesStore()
                ? onStore(entry, comparing, last)
                : onHeap(entry, fromIndex <= firstIndex, last);
        if (comparing && isCall(entry)) {
          watcher.accept(entry, outcome);
          if (outcome.verdict() instanceof Outcome.Differs differs) {
            throw new Failure(nameOf(entry) + " " + differs.how());
          }
        }
        if (last) {
          return true;
        }
      }
    }
    return false;
  }

  /** A write that production dropped may never return, so it runs only if it is chosen. */
  private Outcome onStore(Entry entry, boolean comparing, boolean chosen) {
    Effect logged = entry.effect();
    Write write = entry.write();
    if (logged == null || write == null) {
      if (write == null) {
        // Each primary has an instance of its own.
        loop.env.execute(state::endTerm);
      }
      return apply(entry, new Outcome.Unchecked("the first release logged no results"));
    } else if (logged.kind() != Effect.Kind.RAN) {
      return apply(entry, SAME);
    }
    boolean dropped = Dropped.is(logged.result());
    if (!comparing || (dropped && !chosen) || !isCall(entry)) {
      loop.env.execute(state::endTerm);
      return apply(entry, NOT_RUN);
    }
    Effect ran = runAsPrimary(entry);
    if (logged.matches(ran)) {
      return apply(entry, SAME);
    }
    String how =
        Dropped.is(ran.result())
            ? "crashes"
            : Arrays.equals(ran.result(), logged.result())
                ? "changes other rows than it did in production"
                : "gives another result than it did in production";
    return new Outcome(ran.status(), ran.result(), new Outcome.Differs(how, logged));
  }

  private Effect runAsPrimary(Entry entry) {
    while (!loop.get(() -> state.canRunAfter(entry.index() - 1))) {
      // The stored state is still loading.
      Waiting.millis(10);
    }
    Entry ran = loop.await(then -> state.run(entry, then::accept), () -> reportSlow(entry));
    return Objects.requireNonNull(ran.effect());
  }

  private Outcome onHeap(Entry entry, boolean comparingStates, boolean chosen) {
    if (notes.wasSkipped(entry) && !chosen) {
      apply(
          new Entry(entry.term(), entry.index(), entry.wallMillis(), entry.elapsedMillis(), null),
          SAME);
      return new Outcome(Status.OK, Dropped.result("it changed nothing"), NOT_RUN);
    }
    Outcome ran = apply(notes.toApply(entry, comparingStates), SAME);
    OptionalInt logged = notes.digestAt(entry.index());
    int digest = Note.Check.digestOf(ran.status(), ran.result());
    Outcome.Verdict verdict =
        logged.isEmpty()
            ? new Outcome.Unchecked("this log has no digest of its result")
            : logged.getAsInt() == digest
                ? SAME
                : new Outcome.Differs("gives another result than it did in production", null);
    return new Outcome(ran.status(), ran.result(), verdict);
  }

  private Outcome apply(Entry entry, Outcome.Verdict verdict) {
    return loop.await(
        then ->
            state.apply(
                entry, (status, result) -> then.accept(new Outcome(status, result, verdict))),
        () -> reportSlow(entry));
  }

  private void reportSlow(Entry entry) {
    System.err.println(
        nameOf(entry) + " has been running for some seconds. A replay sets no time limit.");
  }

  private String nameOf(Entry entry) {
    Write write = entry.write();
    return write == null
        ? "entry " + entry.index()
        : "%s (request %s) at entry %d"
            .formatted(
                service.methodOf(write.bytes(), write.offset(), write.length()),
                idOf(write),
                entry.index());
  }

  /**
   * Whether the service runs it. The steps of a restore are the framework's, and a repeat has no
   * command.
   */
  public static boolean isCall(Entry entry) {
    Write write = entry.write();
    Effect effect = entry.effect();
    return write != null
        && (effect == null || effect.kind() != Effect.Kind.REPEATED)
        && !RestoreStep.isIn(write.bytes(), write.offset(), write.length());
  }

  public static RequestId idOf(Write write) {
    return new RequestId(write.client(), write.sequence(), write.issuedMillis());
  }

  /**
   * The place for a breakpoint: every earlier entry has been applied, and the service's next call
   * is this one.
   */
  static void beforeChosenWrite(@SuppressWarnings("unused") Entry entry) {}

  /** Runs a read on the state that has been reached. */
  public Outcome read(byte[] command) {
    return loop.await(
        then ->
            state.read(
                command, (status, result) -> then.accept(new Outcome(status, result, SAME))));
  }

  private final class Watch implements Host.Events {
    @Override
    public void onReady(int partition) {
      Rerun rerun = state == null ? null : state.rerun();
      Stop stop = rerun == null ? null : rerun.stop();
      if (stop != null) {
        loop.fail(new Failure(stop.describe()));
      }
    }

    @Override
    public void onDurable(int partition, Position position, long costBytes) {}

    @Override
    public void onDamaged(int partition, String reason) {
      loop.fail(new Failure("the state is damaged, so use another replica: " + reason));
    }
  }
}
