package dev.understudy.gateway.pipeline;

import dev.understudy.client.groups.GroupReader;
import dev.understudy.client.groups.GroupReader.Taken;
import dev.understudy.client.groups.Groups;
import dev.understudy.client.groups.Losses;
import dev.understudy.env.Timer;
import dev.understudy.service.EventType;
import dev.understudy.service.consumers.ConsumerMessage;
import dev.understudy.service.consumers.EventId;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.consumers.GroupSettings;
import dev.understudy.service.events.StoredEvent;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one connection's XGROUP, XREADGROUP and XACK, one at a time. Each consumer on it has a
 * reader of its own, so one that reconnects never reads on behind a reply that it has lost.
 */
final class GroupCommands {
  private static final String READ_USAGE =
      "XREADGROUP GROUP GROUP CONSUMER [COUNT n] [BLOCK ms] STREAMS feed >";
  private static final int USUAL_COUNT = 1000;

  /** Without BLOCK it waits so long, since a write's answer can overtake the news of its event. */
  private static final long SHORT_WAIT_MILLIS = 50;

  private static final long LINGER_NANOS = 60_000_000_000L;

  private final Backend backend;
  private final Map<List<String>, Reader> readers = new LinkedHashMap<>(0);

  GroupCommands(Backend backend) {
    this.backend = backend;
  }

  /** Throws {@link IllegalArgumentException} if the command is not valid, or replies later. */
  void start(Command command, Consumer<Object> then) {
    EventType type = backend.catalog.eventType();
    switch (command.keyword(0)) {
      case "XREADGROUP" -> read(command, type, then);
      case "XACK" -> acknowledge(command, then);
      default -> manage(command, then);
    }
  }

  private Groups groups() {
    return backend.client.groups();
  }

  private static void requireFeed(String stream) {
    if (!stream.equals(Reply.Entries.STREAM)) {
      throw new IllegalArgumentException(
          "consumer groups read the events of all keys, as the one stream 'feed'");
    }
  }

  private void manage(Command command, Consumer<Object> then) {
    String action = command.size() < 4 ? "" : command.keyword(1);
    Consumer<String> failed =
        reason -> then.accept(new Reply.Failure("UNKNOWN", reason + "; it can be repeated"));
    if (action.equals("DESTROY") && command.size() == 4) {
      requireFeed(command.text(2));
      groups().admin.destroy(command.text(3), then::accept, failed);
    } else if (action.equals("CREATE")
        && (command.size() == 5 || (command.size() == 6 && command.isKeyword(5, "MKSTREAM")))) {
      requireFeed(command.text(2));
      Reply.Failure exists = new Reply.Failure("BUSYGROUP", "Consumer Group name already exists");
      groups()
          .admin
          .create(
              command.text(3),
              GroupSettings.DEFAULTS,
              startAt(command.text(4)),
              isNew -> then.accept(isNew ? Reply.OK : exists),
              failed);
    } else {
      throw new IllegalArgumentException(
          "the gateway has XGROUP CREATE feed GROUP 0|$ and XGROUP DESTROY feed GROUP");
    }
  }

  private static GroupCommand.Start startAt(String id) {
    return switch (id) {
      case "0", "0-0" -> GroupCommand.Start.OLDEST;
      case "$" -> GroupCommand.Start.NOW;
      default -> throw new IllegalArgumentException("a group starts at 0 or at $");
    };
  }

  private void acknowledge(Command command, Consumer<Object> then) {
    if (command.size() < 4) {
      throw new IllegalArgumentException("syntax error: XACK feed GROUP ID...");
    }
    requireFeed(command.text(1));
    groups()
        .acknowledge(
            GroupCommand.requireName(command.text(2)),
            IntStream.range(3, command.size()).mapToObj(command::text).map(EventId::parse).toList(),
            count -> then.accept((long) count));
  }

  private void read(Command command, EventType type, Consumer<Object> then) {
    if (command.size() < 4 || !command.isKeyword(1, "GROUP")) {
      throw new IllegalArgumentException("syntax error: " + READ_USAGE);
    }
    StreamQuery query = StreamQuery.parse(command, 4, READ_USAGE);
    requireFeed(query.keys() == 1 ? query.key(0) : "");
    if (!command.isKeyword(command.size() - 1, ">")) {
      // A consumer starts by asking what it had left pending. All of that comes again by itself.
      query.cursor(0);
      backend.env.atEndOfTurn(() -> then.accept(new Reply.Entries(type, List.of(), failure -> {})));
      return;
    }
    List<String> name = List.of(command.text(2), command.text(3));
    Reader reader = readers.get(name);
    if (reader == null || reader.source.isClosed()) {
      reader = new Reader(name);
      readers.put(name, reader);
    }
    reader.start(query, type, then);
  }

  /** The command that waits replies as soon as it knows what there is. */
  void stopBlocking() {
    readers.values().forEach(reader -> reader.source.stopWaiting());
  }

  /** What its consumers have got stays theirs, until they acknowledge it or their time is up. */
  void close() {
    List.copyOf(readers.values()).forEach(Reader::close);
  }

  private final class Reader {
    private final List<String> name;
    private final GroupReader source;
    private @Nullable Timer timer;

    Reader(List<String> name) {
      this.name = name;
      source = groups().read(name.get(0), ConsumerMessage.Kind.POLLER);
    }

    private void setTimer(long nanos, @Nullable Runnable task) {
      if (timer != null) {
        timer.cancel();
      }
      timer = task == null ? null : backend.env.schedule(nanos, task);
    }

    void close() {
      readers.remove(name, this);
      source.close();
      setTimer(0, null);
    }

    /** It must not read on behind events that its client has not seen. */
    private void giveUp(List<Taken> unseen, Reply.Failure failure) {
      Set<String> keys = new HashSet<>();
      for (Taken each : unseen) {
        if (keys.add(each.event.key())) {
          source.reject(each, failure.text());
        }
      }
      close();
    }

    void start(StreamQuery query, EventType type, Consumer<Object> then) {
      long millis = query.blockMillis() < 0 ? SHORT_WAIT_MILLIS : query.blockMillis();
      setTimer(TimeUnit.MILLISECONDS.toNanos(millis), millis == 0 ? null : source::stopWaiting);
      Consumer<Object> reply =
          answer -> {
            setTimer(LINGER_NANOS, this::close);
            then.accept(answer);
          };
      source.next(
          query.count() == Long.MAX_VALUE
              ? USUAL_COUNT
              : (int) Math.min(Integer.MAX_VALUE, query.count()),
          new GroupReader.Receiver() {
            @Override
            public void onEvents(List<Taken> taken) {
              List<StoredEvent> events = taken.stream().map(each -> each.event).toList();
              WholeEventType.find(
                  backend.client,
                  type,
                  events,
                  whole ->
                      reply.accept(
                          events.isEmpty()
                              ? new Reply.Streams(whole, List.of())
                              : new Reply.Entries(
                                  whole, events, failure -> giveUp(taken, failure))),
                  failure -> {
                    reply.accept(failure);
                    giveUp(taken, failure);
                  });
            }

            @Override
            public void onLosses(Losses losses, Runnable heard) {
              heard.run();
              reply.accept(
                  new Reply.Failure(losses.tookBack() ? "LOST" : "TOO_OLD", losses.toString()));
            }

            @Override
            public void onEnded(String reason, boolean lacksGroup) {
              reply.accept(new Reply.Failure(lacksGroup ? "NOGROUP" : "REFUSED", reason));
            }
          });
    }
  }
}
