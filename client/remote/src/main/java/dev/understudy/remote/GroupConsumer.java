package dev.understudy.remote;

import dev.understudy.client.Outcome;
import dev.understudy.client.groups.GroupReader;
import dev.understudy.client.groups.GroupReader.Taken;
import dev.understudy.client.groups.Losses;
import dev.understudy.service.consumers.ConsumerMessage;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One running consumer of a group, from {@link RemoteEvents#consume}. Its threads keep the process
 * alive until it is closed.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each stage passes its failure on itself.
public final class GroupConsumer implements AutoCloseable {
  /** It holds about as many events as it has lately handled in this time. */
  private static final long PERIOD_NANOS = 100_000_000;

  /** Beyond this it takes events only for threads that have none. */
  private static final long ENOUGH_HELD_BYTES = 4 << 20;

  private static final ThreadLocal<Boolean> IN_HANDLER = ThreadLocal.withInitial(() -> false);

  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final Queue<Done> done = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainDue = new AtomicBoolean();
  private final Connection cluster;
  private final GroupReader reader;
  private final Handling<?> handling;
  private final ThreadPoolExecutor pool;
  private final int threads;
  private volatile boolean isStopping;

  // The rest belongs to the client's loop.
  /** A key has a second run only if a failover has given its events again. */
  private final Map<String, ArrayDeque<Runnable>> runsByKey = new HashMap<>();

  /** The keys whose handlers have outlasted a lone run's patience. No later one waits for them. */
  private final Set<String> blockedKeys = new HashSet<>(0);

  private @Nullable LoneRun loneRun;
  private int heldEvents;
  private long heldBytes;
  private int openAcknowledgements;
  private boolean isWaiting;
  private int lastHandled;
  private int handled;
  private long periodNanos;

  /**
   * What has become of an event.
   *
   * @param failure null if it has been handled, or if it only ends a run
   * @param endsRunOf the events of the run that this ends, or none
   */
  private record Done(
      Taken event, boolean wasHandled, @Nullable String failure, List<Taken> endsRunOf) {}

  /** On the client's loop. */
  <E> GroupConsumer(RemoteEvents<E> events, String group, int threads, EventHandler<E> handler) {
    cluster = events.cluster;
    this.threads = threads;
    reader = cluster.client().groups().read(group, ConsumerMessage.Kind.HANDLER);
    handling = new Handling<>(events.decoder, handler);
    pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("consumer-" + group));
    pool.prestartCoreThread();
    cluster.stopped().thenAccept(this::fail);
    goOn();
  }

  /**
   * Completes once it has been closed. It fails with {@link CallFailedException} if its group is
   * destroyed or its cluster's connection is closed. It waits out every other trouble.
   */
  public CompletableFuture<Void> ended() {
    return ended.copy();
  }

  /**
   * Lets the handlers that are running finish, acknowledges their events, and leaves the rest to
   * the other consumers. It waits for that, unless a handler calls it.
   */
  @Override
  public void close() {
    isStopping = true;
    cluster.runOnLoop(this::goOn);
    if (!IN_HANDLER.get() && !cluster.environment().inLoop()) {
      ended.exceptionally(failure -> null).join();
    }
  }

  private void fail(String reason) {
    isStopping = true;
    pool.shutdown();
    ended.completeExceptionally(new CallFailedException(Outcome.REFUSED, reason, false));
  }

  private void goOn() {
    if (loneRun != null && !isStopping) {
      loneRun.onRunning(runsByKey.size() - blockedKeys.size());
      return;
    }
    int window = heldBytes < ENOUGH_HELD_BYTES ? Math.max(lastHandled, handled) : 0;
    int wanted = Math.max(threads - runsByKey.size(), window - heldEvents);
    if (!isStopping && !isWaiting && wanted > 0) {
      isWaiting = true;
      reader.next(wanted, handling);
    } else if (isStopping && runsByKey.isEmpty() && openAcknowledgements == 0) {
      pool.shutdown();
      ended.complete(null);
      reader.close();
    }
  }

  private void onLoneRunEnded() {
    loneRun = null;
    goOn();
  }

  private void report(Done outcome) {
    done.add(outcome);
    if (isDrainDue.compareAndSet(false, true)) {
      cluster.runOnLoop(this::drain);
    }
  }

  private void drain() {
    isDrainDue.set(false);
    List<Done> outcomes = new ArrayList<>();
    for (Done next = done.poll(); next != null; next = done.poll()) {
      outcomes.add(next);
    }
    List<Taken> good = outcomes.stream().filter(Done::wasHandled).map(Done::event).toList();
    openAcknowledgements++;
    reader.acknowledge(
        good,
        () -> {
          openAcknowledgements--;
          goOn();
        });
    long now = cluster.environment().nanos();
    if (now - periodNanos > PERIOD_NANOS) {
      lastHandled = now - periodNanos > 2 * PERIOD_NANOS ? 0 : handled;
      handled = 0;
      periodNanos = now;
    }
    handled += good.size();
    outcomes.stream().filter(each -> !each.endsRunOf.isEmpty()).forEach(this::onRunEnded);
    goOn();
  }

  private void onRunEnded(Done last) {
    if (!last.wasHandled) {
      reader.reject(last.event, last.failure);
    }
    heldEvents -= last.endsRunOf.size();
    last.endsRunOf.forEach(each -> heldBytes -= each.event.weightBytes());
    String key = last.event.event.key();
    Runnable next = Objects.requireNonNull(runsByKey.get(key)).poll();
    if (next == null || isStopping) {
      runsByKey.remove(key);
      blockedKeys.remove(key);
    } else {
      pool.execute(next);
    }
  }

  /** Null unless it has thrown. */
  private static @Nullable String failureOf(Callable<?> call) {
    IN_HANDLER.set(true);
    try {
      call.call();
      return null;
    } catch (Throwable thrown) {
      boolean isWrapped = thrown instanceof CompletionException && thrown.getCause() != null;
      return String.valueOf(isWrapped ? thrown.getCause() : thrown);
    }
  }

  private final class Handling<E> implements GroupReader.Receiver {
    private final EventDecoder<E> decoder;
    private final EventHandler<E> handler;

    /** It has no value if the event is of another service. */
    private record Item<E>(Taken taken, CompletableFuture<List<Event<E>>> value) {}

    Handling(EventDecoder<E> decoder, EventHandler<E> handler) {
      this.decoder = decoder;
      this.handler = handler;
    }

    @Override
    public void onEvents(List<Taken> events) {
      isWaiting = false;
      if (events.stream().anyMatch(each -> each.isSuspect)) {
        loneRun =
            new LoneRun(
                cluster.environment(),
                reader,
                () -> start(events),
                () -> blockedKeys.addAll(runsByKey.keySet()),
                GroupConsumer.this::onLoneRunEnded);
        goOn();
      } else {
        start(events);
      }
    }

    private void start(List<Taken> events) {
      Map<String, List<Item<E>>> runs = new LinkedHashMap<>();
      for (Taken each : isStopping ? List.<Taken>of() : events) {
        CompletableFuture<List<Event<E>>> value = new CompletableFuture<>();
        decoder.settle(value, List.of(each.event), true, Function.identity());
        runs.computeIfAbsent(each.event.key(), key -> new ArrayList<>(1))
            .add(new Item<>(each, value));
        heldEvents++;
        heldBytes += each.event.weightBytes();
      }
      runs.forEach(
          (key, run) -> {
            ArrayDeque<Runnable> earlier = runsByKey.putIfAbsent(key, new ArrayDeque<>(0));
            if (earlier == null) {
              pool.execute(() -> handle(run));
            } else {
              earlier.add(() -> handle(run));
            }
          });
      goOn();
    }

    private void handle(List<Item<E>> run) {
      for (int i = 0; i < run.size(); i++) {
        Item<E> item = run.get(i);
        // A suspect has waited for the other handlers, and would have to again.
        boolean isFresh =
            item.taken.isSuspect || !item.taken.isStale(cluster.environment().nanos());
        boolean runs = !isStopping && isFresh;
        String failure = runs ? failureOf(() -> call(item)) : null;
        boolean wasHandled = runs && failure == null;
        boolean isLast = !wasHandled || i == run.size() - 1;
        report(
            new Done(
                item.taken,
                wasHandled,
                failure,
                isLast ? run.stream().map(Item::taken).toList() : List.of()));
        if (isLast) {
          return;
        }
      }
    }

    private boolean call(Item<E> item) throws Exception {
      Taken taken = item.taken;
      for (Event<E> own : item.value.join()) {
        handler.handle(new Delivery<>(taken.id.toString(), own.key(), own.value(), taken.attempt));
      }
      return true;
    }

    @Override
    public void onLosses(Losses losses, Runnable heard) {
      isWaiting = false;
      Callable<?> tell =
          () -> {
            handler.onLoss(new EventLoss(losses.expired(), losses.tookBack(), losses.toString()));
            cluster.runOnLoop(heard);
            return true;
          };
      if (!isStopping) {
        pool.execute(() -> failureOf(tell));
      }
      goOn();
    }

    @Override
    public void onEnded(String reason, boolean lacksGroup) {
      if (lacksGroup) {
        // A recovery can cause this, and the program need not be watching ended().
        System.getLogger(GroupConsumer.class.getName())
            .log(System.Logger.Level.ERROR, "a consumer has ended, since " + reason);
      }
      fail(reason);
    }
  }
}
