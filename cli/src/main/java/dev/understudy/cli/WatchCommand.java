package dev.understudy.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.understudy.api.Cursor;
import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.client.FeedCursor;
import dev.understudy.env.Rights;
import dev.understudy.process.support.Json;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Connection;
import dev.understudy.remote.CursorException;
import dev.understudy.remote.Event;
import dev.understudy.remote.Feed;
import dev.understudy.remote.RemoteEvents;
import dev.understudy.runtime.disk.DurableFiles;
import dev.understudy.service.EventType;
import dev.understudy.service.encoding.TaggedValue;
import dev.understudy.service.events.EventQuery;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "watch",
    description = "Prints the events of a key, or of all keys, as JSON Lines, and waits for more.")
final class WatchCommand implements Callable<Integer> {
  @Mixin private ClusterOptions options = new ClusterOptions();

  @Parameters(paramLabel = "KEY", arity = "0..1", description = "Leave it out with --all.")
  private @Nullable String key;

  @Option(names = "--all", description = "Follow every key.")
  private boolean all;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description = "Where to begin: a cursor, `now`, or by default 0 for the oldest kept.")
  private String after = "0";

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Save the cursor here after printing. If it exists, begin from it instead.")
  private @Nullable Path cursorFile;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "End after so many events, or with --all after the batch that has the last.")
  private long count = Long.MAX_VALUE;

  @Option(names = "--no-wait", description = "End once the events so far have been printed.")
  private boolean noWait;

  private record Line(
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String service,
      String key,
      String cursor,
      @Nullable Object event) {}

  @Override
  public Integer call() throws IOException {
    if (all == (key != null)) {
      throw new IllegalArgumentException("name either a key or --all");
    } else if (count < 1) {
      throw new IllegalArgumentException("--count must be at least 1");
    }
    if (cursorFile != null && DurableFiles.exists(cursorFile)) {
      after = Files.readString(cursorFile).strip();
    }
    try (Connection cluster =
        Connection.connect(
            options.managers(),
            options.security(Rights.CLIENT),
            options.clientSettings().withLoadAllRoutes(all))) {
      Printer printer = new Printer(cluster);
      if (key == null) {
        followAll(cluster, printer);
      } else {
        follow(cluster.schema().keySpelled(key), cluster, printer);
      }
      return 0;
    } catch (CallFailedException failed) {
      throw new Failure(String.valueOf(failed.getMessage()));
    } catch (CompletionException failed) {
      Throwable cause = failed.getCause();
      throw cause instanceof CursorException || cause instanceof CallFailedException
          ? new Failure(String.valueOf(cause.getMessage()))
          : failed;
    }
  }

  private void follow(String followed, Connection cluster, Printer printer) throws IOException {
    RemoteEvents<byte[]> events = cluster.encodedEvents();
    Cursor cursor = after.equals("now") ? events.now(followed).join() : Cursor.parse(after);
    save(cursor.equals(Cursor.OLDEST) ? cluster.outset() : cursor);
    if (cursorFile != null && cursor.millis() == 0) {
      cursor = exactIfQuiet(events, followed, cursor);
    }
    while (count > 0) {
      List<Event<byte[]>> page =
          (noWait
                  ? events.read(followed, cursor, EventQuery.MOST_EVENTS)
                  : events.next(followed, cursor))
              .join();
      if (page.isEmpty()) {
        return;
      }
      // It ends at the last event that it prints.
      List<Event<byte[]>> shown = page.stream().filter(Printer::shows).limit(count).toList();
      printer.print(shown);
      count -= shown.size();
      cursor = (count == 0 ? shown.get(shown.size() - 1) : page.get(page.size() - 1)).cursor();
      save(cursor);
    }
  }

  /**
   * A key's own latest cursor never grows old, whatever becomes of the time that events are kept.
   */
  private Cursor exactIfQuiet(RemoteEvents<byte[]> events, String followed, Cursor early)
      throws IOException {
    Cursor latest;
    try {
      latest = events.now(followed).join();
      if (!events.read(followed, early, 1).join().isEmpty()) {
        return early;
      }
    } catch (CompletionException failed) {
      // The wait that follows outlasts an outage, and reports a cursor that does not hold.
      return early;
    }
    save(latest);
    return latest;
  }

  private void followAll(Connection cluster, Printer printer) throws IOException {
    RemoteEvents<byte[]> events = cluster.encodedEvents();
    FeedCursor cursor = after.equals("now") ? events.feedNow().join() : FeedCursor.parse(after);
    try (Feed<byte[]> feed = noWait ? events.feedSoFar(cursor) : events.feed(cursor)) {
      save(cursor.withOldestAs(cluster.outset()));
      while (count > 0) {
        Feed.Batch<byte[]> batch = feed.next(cursor).join();
        List<Event<byte[]>> shown = batch.events().stream().filter(Printer::shows).toList();
        printer.print(shown);
        count = batch.events().isEmpty() ? 0 : count - shown.size();
        cursor = batch.cursor();
        save(cursor);
      }
    }
  }

  private void save(Object cursor) throws IOException {
    if (cursorFile != null) {
      // After a power loss, the cursor must not stand behind lines that the file has lost.
      if (Files.isRegularFile(Path.of("/proc/self/fd/1"))) {
        FileDescriptor.out.sync();
      }
      DurableFiles.replace(cursorFile, (cursor + "\n").getBytes(UTF_8));
    }
  }

  private static final class Printer {
    private final Connection cluster;
    private EventType type;

    Printer(Connection cluster) {
      this.cluster = cluster;
      type = EventType.of(cluster.schema());
    }

    static boolean shows(Event<byte[]> event) {
      return !TaggedValue.decode(event.value()).isErased();
    }

    /** The cursor must not pass what nobody has taken. */
    void print(List<Event<byte[]>> events) throws IOException {
      ByteArrayOutputStream lines = new ByteArrayOutputStream();
      for (Event<byte[]> event : events) {
        TaggedValue tagged = TaggedValue.decode(event.value());
        if (!type.holdsAllOf(event.value())) {
          type = type.orLater(cluster.schemaAtPrimaryOf(event.key()).join());
        }
        if (!type.holdsAllOf(event.value())) {
          throw new Failure(
              "the event %s has parts of a version that came after this command started. Start it again."
                  .formatted(event.cursor()));
        }
        lines.write(
            Json.utf8(
                new Line(
                    tagged.service(),
                    event.key(),
                    event.cursor().toString(),
                    type.plain(event.value()))));
        lines.write('\n');
      }
      lines.writeTo(System.out);
      if (System.out.checkError()) {
        throw new Failure("the output was closed");
      }
    }
  }
}
