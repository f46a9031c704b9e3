package dev.understudy.gateway.pipeline;

import dev.understudy.client.Chain;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection's commands on one key, which must take effect in order. A command that finds none
 * before it goes alone. Those that gather meanwhile go together as a chain, which later ones join.
 * Waiting holds up all the connection's replies, so once that has happened, every write begins one.
 */
final class KeyQueue<T extends KeyQueue.Member> {
  /** Until a write has shown how large its key's results are, which must all be held. */
  private static final int MOST_UNTRIED_WRITES = 8;

  private final ArrayDeque<T> waiting = new ArrayDeque<>(2);

  /** By method: whether all results that reads have brought here were small. */
  private Map<Integer, Boolean> returnedLittle = Map.of();

  /** When a command last got its result. Those behind it have only waited for their turn. */
  long progressNanos = Long.MIN_VALUE;

  private int open;
  private int openReads;
  private int waitingWrites;
  private boolean untried;
  private long latestWriteResultBytes;

  /** What the open commands are in, or null if no other may join them. */
  private @Nullable Chain chain;

  interface Member {
    boolean writes();

    boolean fitsInChain();

    boolean mayStart();
  }

  void add(T command) {
    waiting.add(command);
    waitingWrites += command.writes() ? 1 : 0;
  }

  /** Starts all that may go now. Returns false if it stopped at one that may not start. */
  boolean start(
      boolean expectsMore, Supplier<Chain> newChain, BiConsumer<T, @Nullable Chain> call) {
    for (T next = waiting.peek(); next != null; next = waiting.peek()) {
      if (!next.mayStart()) {
        return false;
      }
      // A chain logs its reads, which is not worth it where none has to wait for a sync.
      boolean fits = waitingWrites > 0 && next.fitsInChain();
      if (open == 0) {
        untried = fits && expectsMore && latestWriteResultBytes == 0;
        chain = fits && (expectsMore || waiting.size() > 1) ? newChain.get() : null;
      } else if (chain == null || !fits || !hasRoomFor(next)) {
        return true;
      }
      open++;
      openReads += next.writes() ? 0 : 1;
      waitingWrites -= next.writes() ? 1 : 0;
      call.accept(waiting.remove(), chain);
    }
    return true;
  }

  private boolean hasRoomFor(T next) {
    return !next.writes() || !untried || open - openReads < MOST_UNTRIED_WRITES;
  }

  boolean hasWaitingWrite() {
    return waitingWrites > 0;
  }

  void onDone(T command) {
    open--;
    openReads -= command.writes() ? 0 : 1;
  }

  void onWritten(int resultBytes) {
    latestWriteResultBytes = resultBytes;
    untried = false;
  }

  long latestWriteResultBytes() {
    return latestWriteResultBytes;
  }

  void onRead(int method, boolean small) {
    returnedLittle = returnedLittle.isEmpty() ? new HashMap<>() : returnedLittle;
    returnedLittle.merge(method, small, Boolean::logicalAnd);
  }

  /** Null until a read of that method has ended here. */
  @Nullable Boolean hasReturnedLittle(int method) {
    return returnedLittle.get(method);
  }

  /** Takes commands that wait off the end, for as long as they match. */
  List<T> removeLatest(Predicate<T> unwanted) {
    List<T> removed = new ArrayList<>();
    while (!waiting.isEmpty() && unwanted.test(waiting.getLast())) {
      waitingWrites -= waiting.getLast().writes() ? 1 : 0;
      removed.add(waiting.removeLast());
    }
    return removed;
  }

  boolean isEmpty() {
    return open == 0 && waiting.isEmpty();
  }
}
