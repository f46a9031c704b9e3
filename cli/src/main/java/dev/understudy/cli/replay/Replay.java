package dev.understudy.cli.replay;

import dev.understudy.cli.support.Failure;
import dev.understudy.client.RequestId;
import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.service.Service;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.state.StateSettings;
import dev.understudy.state.Stop;
import dev.understudy.state.calls.CallLimits;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.mail.OutboxTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Runs a stretch of one partition's log through a service, with the very code that a node uses, and
 * compares each outcome with the logged one.
 */
public final class Replay {
  private static final ReplayedCall.Verdict SAME = new ReplayedCall.Same();
  private static final ReplayedCall.Verdict NOT_RUN =
      new ReplayedCall.Unchecked("production dropped it, so only --to runs it");

  private final ReplayInput stretch;
  private final BlockingLoop loop;
  private final Service service;
  private final LiveState state;
  private final long firstIndex;
  private final long lastIndex;

  /** A log names it only where a write has sent a message, which is all that needs it. */
  private volatile int partitionCount = 1;

  /** A read is given the time of the last entry. */
  private volatile long loggedMillis;

  public Replay(ReplayInput stretch, Service service) throws IOException {
    this.stretch = stretch;
    this.service = service;
    loop = stretch.loop();
    StateSettings settings = StateSettings.DEFAULTS.withCalls(CallLimits.NO_TIME_LIMIT);
    state = stretch.open(new Host(loop.env, service, settings, Observer.NONE, new Watch()));
    firstIndex = loop.get(state::appliedIndex) + 1;
    lastIndex = stretch.lastIndex();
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
  public boolean run(
      long fromIndex, Predicate<Entry> chosen, BiConsumer<Entry, ReplayedCall> watcher)
      throws IOException {
    for (long next = firstIndex; next <= lastIndex; ) {
      for (Entry entry : stretch.readFrom(next)) {
        next++;
        boolean last = chosen.test(entry);
        loggedMillis = entry.wallMillis();
        partitionCount = OutboxTable.partitionsIn(entry, partitionCount);
        if (entry.carried().isEmpty()) {
          runSingle(entry, entry.index() >= fromIndex, last, watcher);
        } else {
          last = runGroup(entry, fromIndex, chosen, watcher);
        }
        if (last && !isCarriedLater(entry)) {
          return true;
        }
      }
    }
    return false;
  }

  private void runSingle(
      Entry entry, boolean comparing, boolean chosen, BiConsumer<Entry, ReplayedCall> watcher) {
    if (chosen && entry.write() != null) {
      beforeChosenWrite(entry);
    }
    ReplayedCall outcome = replay(entry, comparing, chosen);
    if (comparing) {
      tell(watcher, entry, outcome);
    }
  }

  private void tell(BiConsumer<Entry, ReplayedCall> watcher, Entry entry, ReplayedCall outcome) {
    if (isCall(entry)) {
      watcher.accept(entry, outcome);
      if (outcome.verdict() instanceof ReplayedCall.Differs differs) {
        throw new Failure(nameOf(entry) + " " + differs.how());
      }
    }
  }

  /** Whether the entry stands in for a write that a later one carries. */
  private boolean isCarriedLater(Entry entry) throws IOException {
    for (long next = entry.index() + 1; entry.effect() == null && next <= lastIndex; ) {
      for (Entry later : stretch.readFrom(next)) {
        next++;
        if (later.effect() != null) {
          return !later.carried().isEmpty() && later.carried().get(0).index() <= entry.index();
        }
      }
    }
    return false;
  }

  /** Replays writes that shared a save, through the one that is chosen. Returns whether one is. */
  private boolean runGroup(
      Entry carrier,
      long fromIndex,
      Predicate<Entry> chosen,
      BiConsumer<Entry, ReplayedCall> watcher) {
    List<Entry> all = carrier.carried();
    List<Entry> writes = new ArrayList<>(all.stream().takeWhile(chosen.negate()).toList());
    boolean hasChosen = writes.size() < all.size();
    if (carrier.index() < fromIndex && !hasChosen) {
      replay(carrier, false, false);
      return false;
    }
    GroupRun run = new GroupRun();
    run.add(runAsPrimary(writes.stream().filter(Replay::tookEffect).toList()));
    if (hasChosen) {
      Entry last = all.get(writes.size());
      writes.add(last);
      beforeChosenWrite(last);
      if (Objects.requireNonNull(last.effect()).kind() == Effect.Kind.RAN) {
        run.add(runAsPrimary(List.of(last)));
      }
    }
    boolean isWhole = writes.size() == all.size();
    for (Entry each : writes) {
      Effect logged = Objects.requireNonNull(each.effect());
      Effect ran = run.effectAt(each.index());
      if (ran == null) {
        tell(
            watcher,
            each,
            new ReplayedCall(
                logged.status(),
                logged.result(),
                logged.kind() == Effect.Kind.RAN ? NOT_RUN : SAME));
      } else if (logged.matches(ran)
          && !(isWhole && run.leavesAnotherStateAt(each.index(), carrier))) {
        tell(watcher, each, new ReplayedCall(ran.status(), ran.result(), SAME));
      } else {
        tell(watcher, each, difference(ran, logged));
      }
    }
    loop.env.execute(state::endTerm);
    apply(isWhole ? carrier : run.inPlaceOf(carrier), SAME);
    return hasChosen;
  }

  private static boolean tookEffect(Entry write) {
    Effect logged = Objects.requireNonNull(write.effect());
    return logged.kind() == Effect.Kind.RAN && !DroppedResults.is(logged.result());
  }

  /** A write that production dropped may never return, so it runs only if it is chosen. */
  private ReplayedCall replay(Entry entry, boolean comparing, boolean chosen) {
    Effect logged = entry.effect();
    Write write = entry.write();
    if (logged == null || write == null) {
      if (write == null) {
        // Each primary has an instance of its own.
        loop.env.execute(state::endTerm);
      }
      return apply(entry, new ReplayedCall.Unchecked("the first release logged no results"));
    } else if (logged.kind() != Effect.Kind.RAN) {
      return apply(entry, SAME);
    }
    boolean dropped = DroppedResults.is(logged.result());
    if (!comparing || (dropped && !chosen) || !isCall(entry)) {
      loop.env.execute(state::endTerm);
      return apply(entry, NOT_RUN);
    }
    Effect ran = Objects.requireNonNull(runAsPrimary(List.of(entry)).get(0).effect());
    return logged.matches(ran) || differsOnlyInLayout(entry, logged, ran)
        ? apply(entry, SAME)
        : difference(ran, logged);
  }

  private static boolean differsOnlyInLayout(Entry entry, Effect logged, Effect ran) {
    return logged.kind() == ran.kind()
        && Arrays.equals(logged.result(), ran.result())
        && Deeds.of(entry).areThoseOf(Deeds.of(entry.withEffect(ran)));
  }

  private static ReplayedCall difference(Effect ran, Effect logged) {
    String how =
        DroppedResults.is(ran.result())
            ? "crashes"
            : Arrays.equals(ran.result(), logged.result())
                ? "changes other rows than it did in production, or sends other messages"
                : "gives another result than it did in production";
    return new ReplayedCall(ran.status(), ran.result(), new ReplayedCall.Differs(how, logged));
  }

  /** Gives the entries that a primary would log if those writes came at once. */
  private List<Entry> runAsPrimary(List<Entry> writes) {
    if (writes.isEmpty()) {
      return writes;
    }
    while (!loop.get(() -> state.canRunAfter(writes.get(0).index() - 1))) {
      // The stored state is still loading.
      Waiting.millis(10);
    }
    List<Entry> completed = new ArrayList<>();
    return loop.await(
        then -> {
          for (Entry write : writes) {
            state.run(
                write,
                entry -> {
                  completed.add(entry);
                  if (completed.size() == writes.size()) {
                    then.accept(completed);
                  }
                });
          }
        },
        () -> reportSlow(writes.get(0)));
  }

  private ReplayedCall apply(Entry entry, ReplayedCall.Verdict verdict) {
    return loop.await(
        then ->
            state.apply(
                entry, (status, result) -> then.accept(new ReplayedCall(status, result, verdict))),
        () -> reportSlow(entry));
  }

  private void reportSlow(Entry entry) {
    System.err.println(
        nameOf(entry) + " has been running for some seconds. A replay sets no time limit.");
  }

  private String nameOf(Entry entry) {
    Write write = entry.write();
    byte[] call = SystemCommand.callOf(entry);
    return write == null || call == null
        ? "entry " + entry.index()
        : "%s (request %s) at entry %d"
            .formatted(service.methodOf(call, 0, call.length), idOf(write), entry.index());
  }

  /**
   * Whether the service runs it. A repeat has no command, and most system commands have no call.
   */
  public static boolean isCall(Entry entry) {
    return SystemCommand.callOf(entry) != null;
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
  public ReplayedCall read(byte[] command) {
    return loop.await(
        then ->
            state.read(
                command, (status, result) -> then.accept(new ReplayedCall(status, result, SAME))));
  }

  private final class Watch implements Host.Events {
    @Override
    public long wallMillis() {
      return loggedMillis;
    }

    @Override
    public int partitions() {
      return partitionCount;
    }

    @Override
    public void onReady(int partition) {
      Stop stop = state == null ? null : state.stop();
      if (stop != null) {
        loop.fail(new Failure(stop.reason()));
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
