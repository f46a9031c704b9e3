package dev.understudy.state.calls;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.state.Growth;
import dev.understudy.state.PartitionState.Completed;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Upgrade;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a heap service's partition that wait to run, in one term. One job is at the worker
 * at a time, and the writes that come meanwhile share the next one's save. It belongs to the loop.
 */
final class SharedSaves {
  private static final int MOST_WRITES = 4096;

  /** A longer write goes alone, so that an entry fits in a frame. */
  private static final int MOST_BYTES = 256 << 10;

  private static final int LARGE_STATE_BYTES = 64 << 10;

  /** A call that never returns must not hold up every other large partition. */
  private static final long LONGEST_TURN_NANOS = 1_000_000_000;

  private static final long PRETENDED_SAVE_NANOS = 20_000_000;

  private final StoreCalls calls;
  private final Runner runner;
  private final Environment env;
  private final boolean hasEvents;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
  private boolean isAtWork;
  private int groupSize = MOST_WRITES;
  private boolean needsTurn;

  /** Ends the turn, and is null without one. */
  private @Nullable Timer turn;

  private @Nullable Waiting lastUnpassable;

  /** An entry that is not complete. */
  static final class Waiting {
    private final Entry draft;
    private final @Nullable SystemCommand command;
    final Completed then;
    private final List<StoreJob> readsBehind = new ArrayList<>(0);

    /** Set on the worker once its write has been dropped, so that it does not run again. */
    @Nullable Effect verdict;

    /** Set when its group is formed, for the worker. */
    long deadlineNanos;

    private Growth growth = Growth.NONE;

    private Waiting(Entry draft, Completed then) {
      this.draft = draft;
      this.then = then;
      command = draft.write() == null ? null : SystemCommand.in(draft.write());
    }

    Request request() {
      return Request.toWrite(draft, Objects.requireNonNull(draft.write())).within(growth);
    }

    /** A system command whose call was dropped has changes of its own to log. */
    private boolean isCall() {
      return command == null ? draft.write() != null : command.call() != null && verdict == null;
    }
  }

  SharedSaves(StoreCalls calls, Runner runner) {
    this.calls = calls;
    this.runner = runner;
    env = runner.shared.host.env();
    hasEvents = runner.shared.host.service().description().hasEvents();
  }

  void add(Entry draft, Completed then) {
    waiting.add(new Waiting(draft, then));
    if (hasEvents || waiting.getLast().command instanceof Upgrade) {
      lastUnpassable = waiting.getLast();
    }
    if (!isAtWork) {
      isAtWork = true;
      if (env.rarely("writes wait for a slow save")) {
        env.schedule(env.random().nextLong(PRETENDED_SAVE_NANOS), this::goOn);
      } else {
        env.atEndOfTurn(this::goOn);
      }
    }
  }

  /**
   * A read may pass waiting writes, but not a change of version, whose methods it may call. Nor may
   * it pass a write that may emit: that has its date, so a reader that goes on from now would miss
   * it.
   */
  void addRead(StoreJob read) {
    if (lastUnpassable == null) {
      runner.shared.queue.add(read);
    } else {
      lastUnpassable.readsBehind.add(read);
    }
  }

  /** The reads learn at the worker that the term is over. */
  void end() {
    while (!waiting.isEmpty()) {
      removeOldest();
    }
  }

  private Waiting removeOldest() {
    Waiting oldest = waiting.remove();
    lastUnpassable = oldest == lastUnpassable ? null : lastUnpassable;
    oldest.readsBehind.forEach(runner.shared.queue::add);
    return oldest;
  }

  private void goOn() {
    endTurn();
    if (waiting.isEmpty()) {
      isAtWork = false;
    } else if (needsTurn) {
      runner.shared.largeSaves.take(
          () -> {
            turn = env.schedule(LONGEST_TURN_NANOS, this::endTurn);
            sendNext();
          });
    } else {
      sendNext();
    }
  }

  private void endTurn() {
    if (turn != null) {
      turn.cancel();
      turn = null;
      runner.shared.largeSaves.release();
    }
  }

  private void sendNext() {
    Waiting oldest = waiting.peek();
    if (oldest == null) {
      goOn();
    } else if (oldest.isCall()) {
      runner.shared.queue.add(new WriteGroup(calls, runner, this, nextGroup()));
    } else if (oldest.command instanceof Upgrade) {
      runner.shared.queue.add(new UpgradeJob(calls, runner, this, oldest.draft, turn != null));
    } else {
      calls.runAlone(oldest.draft, oldest.verdict, entry -> onCompleted(List.of(entry), 0));
    }
  }

  private List<Waiting> nextGroup() {
    List<Waiting> group = new ArrayList<>();
    int bytes = 0;
    for (Waiting each : waiting) {
      bytes += each.draft.weightBytes();
      if (!group.isEmpty() && (!each.isCall() || group.size() == groupSize || bytes > MOST_BYTES)) {
        break;
      }
      each.deadlineNanos = each.verdict == null ? each.then.deadlineNanos() : Long.MAX_VALUE;
      each.growth = each.then.growth();
      group.add(each);
    }
    return group;
  }

  /** Takes the oldest entries. There are none only if the term or the state has ended. */
  void onCompleted(List<Entry> entries, int stateBytes) {
    if (entries.isEmpty() || waiting.isEmpty()) {
      endTurn();
      return;
    } else if (entries.size() > 1) {
      env.reached("writes share a save");
    }
    needsTurn = stateBytes > LARGE_STATE_BYTES;
    groupSize = Math.min(2 * groupSize, MOST_WRITES);
    for (int i = 0; i < entries.size() && !waiting.isEmpty(); i++) {
      Waiting oldest = removeOldest();
      Entry entry = entries.get(i);
      if (entry.index() != oldest.draft.index()) {
        throw new IllegalStateException(
            "entry " + entry.index() + " was completed in place of " + oldest.draft.index());
      }
      oldest.then.accept(entry);
    }
    goOn();
  }

  /** The same for one entry, behind which all calls are to wait so long. */
  void completeAfter(long nanos, Entry entry) {
    endTurn();
    env.schedule(nanos, () -> onCompleted(List.of(entry), 0));
  }

  /** A group has failed, and so many of its writes are to be tried next. */
  void onUndone(int nextSize) {
    env.reached("a group of writes is undone");
    groupSize = nextSize;
    goOn();
  }

  /** All of a loop's partitions come to a change of version at the same moment. */
  void onTurnNeeded() {
    needsTurn = true;
    goOn();
  }
}
