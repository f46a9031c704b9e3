package dev.understudy.gateway.pipeline;

import dev.understudy.api.Cursor;
import dev.understudy.client.PageRequest;
import dev.understudy.client.Watches;
import dev.understudy.env.Timer;
import dev.understudy.service.EventType;
import dev.understudy.service.events.ClockDips;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.events.StoredEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one connection's XREADs, one at a time. The next mostly repeats the last but for one cursor,
 * so the keys that have had nothing go on waiting.
 *
 * <p>Busy keys must not fill every reply. So each key's first page is small, and further pages
 * leave half of a reply to the keys that have yet to answer.
 */
final class Xreads {
  private static final String USAGE = "XREAD [COUNT n] [BLOCK ms] STREAMS KEY... CURSOR...";
  private static final int ENOUGH_BYTES = 4 << 20;

  /** So long events that are at hand wait for other keys, whose partitions may be down. */
  private static final long GATHER_NANOS = 50_000_000;

  /** It cannot say that there is nothing until every key has answered. */
  private static final long LOOK_NANOS = 30_000_000_000L;

  /** A look that takes longer may have passed over events that came after a {@code $}. */
  private static final long PROMPT_NANOS = 20_000_000;

  private static final long LINGER_NANOS = 5_000_000_000L;

  private final Backend backend;
  private final List<Source> sources = new ArrayList<>();
  private final List<Source> found = new ArrayList<>();
  private final List<Timer> timers = new ArrayList<>();

  /** Takes the reply. It is null between commands. */
  private @Nullable Consumer<Object> then;

  private @Nullable EventType knownType;
  private long cameNanos;
  private long count;
  private boolean blocks;
  private boolean hasJustFound;

  /** How many keys may have events already that it has not got. */
  private int unknown;

  private long heldBytes;
  private boolean takesOnlyFirstPages;

  Xreads(Backend backend) {
    this.backend = backend;
  }

  /**
   * Throws {@link IllegalArgumentException} if the command is not valid.
   *
   * @param waitedNanos how long ago the command came
   * @param whenDone takes the reply, later
   */
  void start(Command command, LongSupplier waitedNanos, Consumer<Object> whenDone) {
    StreamQuery query = StreamQuery.parse(command, 1, USAGE);
    cameNanos = backend.env.nanos() - (query.hasNow() ? waitedNanos.getAsLong() : 0);
    knownType = backend.catalog.eventType();
    blocks = query.blockMillis() != StreamQuery.NO_BLOCK;
    if (!blocks || query.count() != count) {
      cancel();
    }
    cancelTimers();
    count = query.count();
    try {
      follow(query);
    } catch (IllegalArgumentException bad) {
      cancel();
      throw bad;
    }
    then = whenDone;
    if (query.blockMillis() > 0) {
      after(TimeUnit.MILLISECONDS.toNanos(query.blockMillis()), this::stopBlocking);
    }
  }

  private void follow(StreamQuery query) {
    while (sources.size() > query.keys()) {
      sources.remove(sources.size() - 1).end();
    }
    List<Source> fresh = new ArrayList<>();
    for (int at = 0; at < query.keys(); at++) {
      if (at == sources.size()) {
        sources.add(new Source(query, at));
        fresh.add(sources.get(at));
      } else if (!sources.get(at).serves(query, at)) {
        sources.get(at).end();
        sources.set(at, new Source(query, at));
        fresh.add(sources.get(at));
      }
    }
    if (fresh.size() > 1) {
      // The first pages alone can fill a reply, and must not always be those of the same keys.
      Collections.rotate(fresh, backend.env.random().nextInt(fresh.size()));
    }
    fresh.forEach(Source::begin);
  }

  private void after(long nanos, Runnable task) {
    timers.add(backend.env.schedule(nanos, task));
  }

  private void cancelTimers() {
    timers.forEach(Timer::cancel);
    timers.clear();
  }

  /** A later {@code $} must stand behind whatever that does. */
  void onOtherCommand() {
    hasJustFound = false;
  }

  /** It replies as soon as it knows what there is. */
  void stopBlocking() {
    if (blocks && then != null) {
      sources.forEach(Source::awaitLook);
      blocks = false;
      if (unknown > 0) {
        after(LOOK_NANOS, () -> fail(Reply.Failure.refused("a key's partition does not answer")));
      }
      replyIfKnown();
    }
  }

  /** Ends all waiting, and gives no reply. */
  void cancel() {
    endCommand();
    sources.forEach(Source::end);
    sources.clear();
  }

  private void endCommand() {
    then = null;
    cancelTimers();
    found.forEach(Source::end);
    found.clear();
    backend.budget.results.giveBack(heldBytes);
    heldBytes = 0;
    takesOnlyFirstPages = false;
  }

  private void hold(int bytes) {
    boolean reachesHalf = heldBytes < ENOUGH_BYTES / 2 && heldBytes + bytes >= ENOUGH_BYTES / 2;
    heldBytes += bytes;
    if (reachesHalf && sources.stream().anyMatch(Source::awaitsFirstPage)) {
      takesOnlyFirstPages = true;
      found.forEach(Source::stopReading);
    }
  }

  private void fail(Reply.Failure failure) {
    Consumer<Object> caller = Objects.requireNonNull(then);
    cancel();
    caller.accept(failure);
  }

  private void replyIfKnown() {
    if (then != null && unknown == 0 && (!found.isEmpty() || !blocks)) {
      reply();
    }
  }

  private void reply() {
    Consumer<Object> caller = Objects.requireNonNull(then);
    found.sort(Comparator.comparingInt(source -> source.position));
    List<List<StoredEvent>> keys = found.stream().map(source -> source.events).toList();
    hasJustFound = !keys.isEmpty();
    endCommand();
    after(LINGER_NANOS, this::cancel);
    WholeEventType.find(
        backend.client,
        Objects.requireNonNull(knownType),
        keys.stream().flatMap(List::stream).toList(),
        type -> caller.accept(new Reply.Streams(type, keys)),
        caller::accept);
  }

  /** One key, from one cursor. */
  private final class Source implements Watches.Reader {
    private final int position;
    private final byte[] keyWord;
    private final byte[] cursorWord;
    private final String key;
    private final @Nullable Cursor after;
    private List<StoredEvent> events = List.of();
    private Watches.Request request = () -> {};
    private @Nullable PageRequest wait;
    private boolean waits;
    private boolean isKnown = true;

    Source(StreamQuery query, int position) {
      this.position = position;
      keyWord = query.keyWord(position);
      cursorWord = query.cursorWord(position);
      key = query.key(position);
      backend.catalog.requireUsualSpelling(key);
      after = query.cursor(position);
    }

    void begin() {
      wait = blocks ? await(after) : null;
      request = wait == null ? read(after) : wait;
      waits = blocks;
      setKnown(false);
      if (wait != null) {
        long askedNanos = cameNanos;
        long guessedMillis =
            backend.client.clusterMillis() - (backend.env.nanos() - askedNanos) / 1_000_000;
        wait.onceLooked(
            after == null ? () -> onEndFound(askedNanos, guessedMillis) : this::onCaughtUp);
      }
    }

    private PageRequest await(@Nullable Cursor from) {
      return backend.client.watches().await(key, from, limit(), this);
    }

    /** {@code $} means when the command came, which only a time can tell after a wait. */
    private void onEndFound(long askedNanos, long guessedMillis) {
      if (backend.env.nanos() - askedNanos <= PROMPT_NANOS) {
        onCaughtUp();
        return;
      }
      Cursor end = Objects.requireNonNull(wait).cursor();
      request.cancel();
      // A clock that drifts errs late when it counts forward, or when it counts back, but not both.
      long marginMillis = ClockDips.forgottenMillis(backend.env.nanos() - askedNanos);
      backend.client.askTime(
          timeAt ->
              awaitSince(
                  Math.min(guessedMillis, timeAt.applyAsLong(askedNanos)) - marginMillis, end));
    }

    private void awaitSince(long millis, Cursor end) {
      if (waits) {
        wait = await(end.millis() < millis ? end : new Cursor(Math.max(0, millis), 0));
        request = wait;
        wait.onceLooked(this::onCaughtUp);
      }
    }

    /** Silence says that there is nothing only while the key's events are being pushed. */
    void awaitLook() {
      if (wait != null && waits && isKnown && events.isEmpty() && !wait.hasLooked()) {
        setKnown(false);
        wait.onceLooked(this::onCaughtUp);
      }
    }

    /** A loop repeats {@code $} for its quiet keys, and every event would have them all read. */
    boolean serves(StreamQuery query, int at) {
      return waits
          && (after != null || hasJustFound)
          && Arrays.equals(keyWord, query.keyWord(at))
          && Arrays.equals(cursorWord, query.cursorWord(at));
    }

    void end() {
      stopReading();
      waits = false;
      events = List.of();
    }

    void stopReading() {
      request.cancel();
      setKnown(true);
    }

    boolean awaitsFirstPage() {
      return !isKnown && events.isEmpty();
    }

    private Watches.Request read(@Nullable Cursor from) {
      return backend.client.watches().read(key, from, limit(), this);
    }

    private int limit() {
      int sharers = events.isEmpty() ? sources.size() : 1;
      return (int) Math.min(Math.max(1, EventQuery.MOST_EVENTS / sharers), count - events.size());
    }

    private void setKnown(boolean known) {
      unknown += (isKnown ? 1 : 0) - (known ? 1 : 0);
      isKnown = known;
    }

    private void onCaughtUp() {
      setKnown(true);
      replyIfKnown();
    }

    @Override
    public void onPage(EventPage page) {
      if (then == null) {
        end();
      } else if (page.verdict() != EventPage.Verdict.HOLDS && events.isEmpty()) {
        String cursor = "the cursor %s of '%.60s' ".formatted(Objects.toString(after, "$"), key);
        fail(new Reply.Failure(page.verdict().name(), cursor + page.verdict().complaint));
      } else if (page.events().isEmpty()) {
        onCaughtUp();
      } else {
        onEvents(page);
      }
    }

    private void onEvents(EventPage page) {
      boolean startsGathering = found.isEmpty() && waits;
      if (events.isEmpty()) {
        events = new ArrayList<>();
        found.add(this);
      }
      events.addAll(page.events());
      int bytes = page.events().stream().mapToInt(StoredEvent::weightBytes).sum();
      Cursor end = page.end(Cursor.OLDEST);
      boolean hasMore = limit() > 0 && page.latest().isAfter(end);
      boolean isEnough = heldBytes + bytes >= ENOUGH_BYTES;
      if (isEnough || !backend.budget.results.takeSparingAQuarter(bytes)) {
        // A reply without BLOCK says that the keys which it leaves out have nothing.
        if (isEnough || waits || (unknown == 1 && !hasMore)) {
          reply();
        } else {
          fail(
              Reply.Failure.refused(
                  "the gateway has no room for these events now; try again, or ask for fewer"));
        }
        return;
      }
      hold(bytes);
      if (hasMore && !takesOnlyFirstPages) {
        request = read(end);
        setKnown(false);
      } else {
        onCaughtUp();
      }
      if (startsGathering && then != null) {
        after(GATHER_NANOS, Xreads.this::reply);
      }
    }

    @Override
    public void onFailed(String reason) {
      if (then == null) {
        end();
      } else {
        fail(Reply.Failure.refused(reason));
      }
    }
  }
}
