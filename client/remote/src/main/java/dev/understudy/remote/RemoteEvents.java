package dev.understudy.remote;

import dev.understudy.api.Cursor;
import dev.understudy.client.FeedCursor;
import dev.understudy.client.Outcome;
import dev.understudy.client.Watches;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.consumers.GroupSettings;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.schema.Schema;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The events of a service's keys, for any number of threads. A key's events come in order and
 * without gaps, and only once they are committed.
 *
 * <pre>{@code
 * RemoteEvents<Delivered> events = cluster.events(Delivered.class);
 * events.watch("alice", Cursor.OLDEST, executor, event -> show(event.value()));
 * }</pre>
 *
 * <p>A future fails with {@link CursorException} if there would be a gap, and with {@link
 * CallFailedException} if the client closes or cannot read an event.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each stage passes its failure on itself.
public final class RemoteEvents<E> {
  final Connection cluster;
  final EventDecoder<E> decoder;

  RemoteEvents(Connection cluster, EventDecoder<E> decoder) {
    this.cluster = cluster;
    this.decoder = decoder;
  }

  /** The cursor behind all that the key has emitted so far. It is a read, and can time out. */
  public CompletableFuture<Cursor> now(String key) {
    return ask(
        key,
        null,
        (watches, none, then) -> watches.read(key, null, 1, then),
        RemoteEvents::giveLatest);
  }

  /**
   * The first events behind a cursor, which are none only if there are none yet. It is a read, and
   * can time out.
   *
   * @param limit from 1 to 1,000. Large events come in fewer at a time.
   */
  public CompletableFuture<List<Event<E>>> read(String key, Cursor after, int limit) {
    // Once it has met only other services' events, many more may follow.
    return ask(
        key,
        after,
        (watches, from, then) ->
            watches.read(key, from, after.equals(from) ? limit : EventQuery.MOST_EVENTS, then),
        givingEvents(false, limit));
  }

  /** Waits for events behind a cursor, through any outage, until the future is cancelled. */
  public CompletableFuture<List<Event<E>>> next(String key, Cursor after) {
    return ask(
        key,
        after,
        (watches, from, then) ->
            watches.await(key, Objects.requireNonNull(from), EventQuery.MOST_EVENTS, then),
        givingEvents(true, EventQuery.MOST_EVENTS));
  }

  /**
   * Gives a consumer each event behind a cursor, one at a time. Nothing gathers while it is busy.
   *
   * @param executor runs the consumer. If that never blocks, {@code Runnable::run} will do.
   * @return a future that ends the watch when it is cancelled, and fails if the consumer throws
   */
  public CompletableFuture<Void> watch(
      String key, Cursor after, Executor executor, Consumer<Event<E>> consumer) {
    Watch watch = new Watch(key, executor, consumer);
    watch.ended.whenComplete((nothing, failure) -> watch.cancelPage());
    watch.goOn(after);
    return watch.ended;
  }

  /**
   * Runs a handler for the events of all keys, shared with the group's other consumers. Each event
   * comes at least once, and only after the earlier ones of its key were handled or set aside. A
   * group that does not exist is created first, at the oldest event that is kept. That of an added
   * service is named {@code INTERFACE.NAME}.
   *
   * @param threads how many keys this consumer handles at once
   * @throws CallFailedException if the cluster cannot say that the group exists
   */
  public GroupConsumer consume(String name, int threads, EventHandler<E> handler) {
    // Two services' consumers in one group would each pass over what the other waits for.
    String group = Schema.qualified(Objects.requireNonNullElse(decoder.service, ""), name);
    GroupCommand.requireName(name);
    GroupCommand.requireName(group);
    if (threads < 1) {
      throw new IllegalArgumentException("a consumer needs at least one thread");
    }
    boolean exists =
        cluster.awaitGroups(
            (admin, then, failed) ->
                admin.find(group, settings -> then.accept(settings != null), failed));
    if (!exists) {
      cluster.<Boolean>awaitGroups(
          (admin, created, failed) ->
              admin.create(
                  group, GroupSettings.DEFAULTS, GroupCommand.Start.OLDEST, created, failed));
    }
    return cluster.onLoop(() -> new GroupConsumer(this, group, threads, handler));
  }

  /** The cursor behind all that any key has emitted so far. It reads in every partition. */
  public CompletableFuture<FeedCursor> feedNow() {
    int partitions = cluster.partitions();
    CompletableFuture<FeedCursor> ends = feedEndsOf(partitions);
    // After a move to more partitions, the reads have failed, or have gone to other keys.
    return ends.handle((cursor, failure) -> cluster.partitions() == partitions ? ends : feedNow())
        .thenCompose(right -> right);
  }

  /** Like any read, it takes the client along if its cluster has handed over. */
  CompletableFuture<Cursor> feedEndOf(int partition) {
    return ask(
        null,
        null,
        (watches, none, then) -> watches.readFeed(partition, null, 1, then),
        RemoteEvents::giveLatest);
  }

  private CompletableFuture<FeedCursor> feedEndsOf(int partitions) {
    List<CompletableFuture<Cursor>> ends =
        IntStream.range(0, partitions).mapToObj(this::feedEndOf).toList();
    return CompletableFuture.allOf(ends.toArray(CompletableFuture[]::new))
        .thenApply(all -> new FeedCursor(ends.stream().map(CompletableFuture::join).toList()));
  }

  /**
   * Follows the events of all keys.
   *
   * @throws IllegalArgumentException unless the partitions are a multiple of the cursor's
   */
  public Feed<E> feed(FeedCursor after) {
    return new Feed<>(this, after, true);
  }

  /**
   * As {@link #feed}, but its reads can time out, and an empty batch says that it has caught up.
   */
  public Feed<E> feedSoFar(FeedCursor after) {
    return new Feed<>(this, after, false);
  }

  /** Starts a request for what follows a cursor. */
  private interface Question {
    Watches.Request start(Watches watches, @Nullable Cursor after, Watches.Reader then);
  }

  private <R> CompletableFuture<R> ask(
      @Nullable String key,
      @Nullable Cursor after,
      Question question,
      BiConsumer<EventPage, CompletableFuture<R>> settle) {
    Asking<R> asking = new Asking<>(key, after, question, settle);
    cluster.startFor(
        asking.future,
        () -> {
          if (key != null) {
            cluster.schema().requireUsualSpelling(key);
          }
          asking.start();
          asking.future.whenComplete((value, failure) -> cluster.runOnLoop(asking::cancel));
        });
    return asking.future;
  }

  /** It asks on behind each page that has only other services' events. */
  private final class Asking<R> implements Watches.Reader {
    final CompletableFuture<R> future = new CompletableFuture<>();
    private final @Nullable String key;
    private final Question question;
    private final BiConsumer<EventPage, CompletableFuture<R>> settle;

    /** Whether it began behind one of the key's events, and not at the oldest or at a time. */
    private final boolean isInKeysHistory;

    private @Nullable Cursor after;
    private Watches.@Nullable Request request;

    Asking(
        @Nullable String key,
        @Nullable Cursor after,
        Question question,
        BiConsumer<EventPage, CompletableFuture<R>> settle) {
      this.key = key;
      this.after = after;
      isInKeysHistory = key != null && after != null && after.millis() > 0 && after.serial() != 0;
      this.question = question;
      this.settle = settle;
    }

    void start() {
      if (!future.isDone()) {
        request = question.start(cluster.client().watches(), after, this);
      }
    }

    void cancel() {
      if (request != null) {
        request.cancel();
      }
    }

    @Override
    public void onPage(EventPage page) {
      EventPage.Verdict verdict =
          isInKeysHistory && decoder.missesAnyOf(page.events())
              ? EventPage.Verdict.LOST
              : page.verdict();
      if (verdict != EventPage.Verdict.HOLDS) {
        String cursor = "the cursor %s of '%.60s'".formatted(after, key);
        future.completeExceptionally(new CursorException(cursor, verdict));
      } else if (decoder.passesOver(page.events())) {
        after = page.events().get(page.events().size() - 1).cursor();
        cluster.startLaterFor(future, this::start);
      } else {
        settle.accept(page, future);
      }
    }

    @Override
    public void onFailed(String reason) {
      future.completeExceptionally(new CallFailedException(Outcome.REFUSED, reason, false));
    }
  }

  private static void giveLatest(EventPage page, CompletableFuture<Cursor> future) {
    future.complete(page.latest());
  }

  private BiConsumer<EventPage, CompletableFuture<List<Event<E>>>> givingEvents(
      boolean waits, int limit) {
    return (page, future) ->
        decoder.settle(
            future, page.events(), waits, own -> own.size() > limit ? own.subList(0, limit) : own);
  }

  private final class Watch {
    final CompletableFuture<Void> ended = new CompletableFuture<>();

    private final String key;
    private final Executor executor;
    private final Consumer<Event<E>> consumer;
    private volatile @Nullable CompletableFuture<?> page;

    Watch(String key, Executor executor, Consumer<Event<E>> consumer) {
      this.key = key;
      this.executor = executor;
      this.consumer = consumer;
    }

    void goOn(Cursor after) {
      CompletableFuture<List<Event<E>>> next = next(key, after);
      page = next;
      if (ended.isDone()) {
        cancelPage();
      }
      next.thenAcceptAsync(this::consume, executor).exceptionally(this::fail);
    }

    private void consume(List<Event<E>> events) {
      for (Event<E> event : events) {
        if (ended.isDone()) {
          return;
        }
        consumer.accept(event);
      }
      goOn(events.get(events.size() - 1).cursor());
    }

    private @Nullable Void fail(Throwable failure) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : null;
      ended.completeExceptionally(cause == null ? failure : cause);
      return null;
    }

    void cancelPage() {
      CompletableFuture<?> open = page;
      if (open != null) {
        open.cancel(false);
      }
    }
  }
}
