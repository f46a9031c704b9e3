package dev.understudy.gateway.pipeline;

import dev.understudy.api.Cursor;
import dev.understudy.client.Outcome;
import dev.understudy.client.Wait;
import dev.understudy.client.Watches;
import dev.understudy.env.Timer;
import dev.understudy.service.EventType;
import dev.understudy.service.Schema;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.events.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One XREAD, from its start until it has its reply. */
final class StreamRead {
  private static final int ENOUGH_BYTES = 4 << 20;

  /** So long events that are at hand wait for other keys, whose partitions may be down. */
  private static final long GATHER_NANOS = 50_000_000;

  /** It cannot say that there is nothing until every key has answered. */
  private static final long LOOK_NANOS = 30_000_000_000L;

  private static final long LONGEST_BLOCK_MILLIS = TimeUnit.DAYS.toMillis(36_525);

  private final Backend backend;
  private final StreamQuery query;
  private final EventType type;
  private final Consumer<Object> then;
  private final List<Source> sources = new ArrayList<>();
  private final List<Timer> timers = new ArrayList<>(1);

  /** How many keys may have events already that it has not got. */
  private int unknown;

  private long foundBytes;
  private long heldBytes;
  private boolean blocks;
  private boolean isOver;

  /**
   * Throws {@link IllegalArgumentException} if a key is not valid.
   *
   * @param then takes the reply, later
   */
  StreamRead(Backend backend, StreamQuery query, EventType type, Consumer<Object> then) {
    this.backend = backend;
    this.query = query;
    this.type = type;
    this.then = then;
    blocks = query.blockMillis() != StreamQuery.NO_BLOCK;
    unknown = query.streams().size();
    try {
      query.streams().forEach(stream -> sources.add(new Source(stream)));
    } catch (IllegalArgumentException bad) {
      cancel();
      throw bad;
    }
    if (query.blockMillis() > 0) {
      long millis = Math.min(query.blockMillis(), LONGEST_BLOCK_MILLIS);
      after(TimeUnit.MILLISECONDS.toNanos(millis), this::stopBlocking);
    }
  }

  private void after(long nanos, Runnable task) {
    timers.add(backend.env.schedule(nanos, task));
  }

  /** It replies as soon as it knows what there is. */
  void stopBlocking() {
    if (blocks && !isOver) {
      blocks = false;
      if (unknown > 0) {
        after(LOOK_NANOS, () -> fail(Reply.Failure.refused("a key's partition does not answer")));
      }
      replyIfKnown();
    }
  }

  /** It will give no reply. */
  void cancel() {
    isOver = true;
    sources.forEach(source -> source.request.cancel());
    timers.forEach(Timer::cancel);
    backend.budget.results.giveBack(heldBytes);
    heldBytes = 0;
  }

  private void fail(Reply.Failure failure) {
    cancel();
    then.accept(failure);
  }

  private void replyIfKnown() {
    if (unknown == 0 && (foundBytes > 0 || !blocks)) {
      reply();
    }
  }

  private void reply() {
    cancel();
    List<List<StoredEvent>> found =
        sources.stream().map(source -> source.events).filter(each -> !each.isEmpty()).toList();
    StoredEvent later =
        found.stream()
            .flatMap(List::stream)
            .filter(event -> !type.holdsAllOf(event.value()))
            .findFirst()
            .orElse(null);
    if (later == null) {
      then.accept(new Reply.Streams(type, found));
    } else {
      // In the middle of an upgrade, only the new version knows all of its events' fields.
      backend.client.read(
          later.key(),
          Schema.question(),
          (outcome, own) ->
              then.accept(
                  new Reply.Streams(
                      outcome == Outcome.OK ? type.orLater(Schema.decode(own)) : type, found)));
    }
  }

  private final class Source implements Watches.Reader {
    private final StreamQuery.Stream stream;
    private List<StoredEvent> events = List.of();
    private Watches.Request request;
    private boolean isKnown;

    Source(StreamQuery.Stream stream) {
      this.stream = stream;
      if (blocks) {
        Wait wait = backend.client.watches().await(stream.key(), stream.after(), limit(), this);
        request = wait;
        wait.onceLooked(() -> setKnown(true));
      } else {
        request = read(stream.after());
      }
    }

    private Watches.Request read(@Nullable Cursor after) {
      return backend.client.watches().read(stream.key(), after, limit(), this);
    }

    private int limit() {
      return (int) Math.min(EventQuery.MOST_EVENTS, query.count() - events.size());
    }

    private void setKnown(boolean known) {
      unknown += (isKnown ? 1 : 0) - (known ? 1 : 0);
      isKnown = known;
      replyIfKnown();
    }

    @Override
    public void onPage(EventPage page) {
      if (page.verdict() != EventPage.Verdict.HOLDS && events.isEmpty()) {
        String cursor = Objects.toString(stream.after(), "$");
        fail(
            new Reply.Failure(
                page.verdict().name(),
                "the cursor %s of '%.60s' %s"
                    .formatted(cursor, stream.key(), page.verdict().complaint)));
      } else if (page.events().isEmpty()) {
        setKnown(true);
      } else {
        onEvents(page);
      }
    }

    private void onEvents(EventPage page) {
      boolean isFirst = foundBytes == 0;
      int bytes = page.events().stream().mapToInt(StoredEvent::weightBytes).sum();
      events = events.isEmpty() ? new ArrayList<>() : events;
      events.addAll(page.events());
      foundBytes += bytes;
      if (foundBytes >= ENOUGH_BYTES || !backend.budget.results.takeFromFirstHalf(bytes)) {
        reply();
        return;
      }
      heldBytes += bytes;
      Cursor end = page.end(Cursor.OLDEST);
      boolean goesOn = limit() > 0 && page.latest().isAfter(end);
      request = goesOn ? read(end) : request;
      setKnown(!goesOn);
      if (isFirst && !isOver && query.blockMillis() != StreamQuery.NO_BLOCK) {
        after(GATHER_NANOS, StreamRead.this::reply);
      }
    }

    @Override
    public void onFailed(String reason) {
      fail(Reply.Failure.refused(reason));
    }
  }
}
