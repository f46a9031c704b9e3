package dev.understudy.cli.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.understudy.cli.support.Failure;
import dev.understudy.process.support.Json;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.EventType;
import dev.understudy.service.encoding.ScopedName;
import dev.understudy.service.encoding.TaggedValue;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.TimerRow;
import dev.understudy.service.schema.Shape;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.machine.Position;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.saved.HeapRows;
import dev.understudy.state.saved.KeyMachine;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes every row or saved state as a line of JSON, one whole partition after another. */
public final class Exporter {
  private final Partitions partitions;
  private final OutputStream out;
  private long rows;

  private record Line(
      int partition,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String service,
      String group,
      byte[] key,
      byte[] value) {}

  private record TableLine(
      int partition,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String service,
      String key,
      String table,
      byte[] row,
      byte[] value) {}

  private record EventLine(
      int partition,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String service,
      String key,
      String cursor,
      @Nullable Object event) {}

  private record KeyLine(
      int partition,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String service,
      String key,
      @Nullable Object state) {}

  private record HeapLine(int partition, @Nullable Object state) {}

  public Exporter(Partitions partitions, OutputStream out) {
    this.partitions = partitions;
    this.out = out;
  }

  /** Loading the JSON library is a fifth of one key's export, so it overlaps with connecting. */
  public static void loadAhead() {
    Thread loader = new Thread(() -> Json.line(new Line(0, "", "", new byte[0], new byte[0])));
    loader.setDaemon(true);
    loader.start();
  }

  /**
   * A copy can break off and start over, so each waits in the scratch directory until it is whole.
   */
  public long export(Path scratch, int atOnce) throws IOException {
    PartitionSweep sweep = new PartitionSweep(partitions.count);
    IntFunction<Position> ends = partitions.ends(partitions.all());
    try (Fetcher fetcher = new Fetcher(partitions, scratch, atOnce, sweep)) {
      fetcher.fetchAll(
          "exporting",
          partitions.all(),
          ends,
          Fetcher.Guard.NONE,
          copies -> {
            requireHeld(Fetcher.doubts(copies, ends));
            for (SnapshotFile copy : copies) {
              print(copy);
            }
          });
    }
    out.flush();
    return rows;
  }

  /** Writes only what one key owns, which its primary finds without a copy. */
  public long exportKey(String spelling) throws IOException {
    String key = partitions.schema.keySpelled(spelling);
    OwnedRows owned = new OwnedRows(partitions);
    int partition = owned.homeOf(key);
    owned.read(
        key,
        row -> linesOf(partition, row.group(), row.key(), row.value()).forEach(this::printLine));
    out.flush();
    return rows;
  }

  private void requireHeld(List<LogMessage.Reached> positions) {
    List<LogMessage.Traced> traced = partitions.traceAll(positions);
    IntStream.range(0, traced.size())
        .forEach(at -> requireHeld(positions.get(at).partition(), traced.get(at)));
  }

  private static void requireHeld(int partition, LogMessage.Traced traced) {
    if (!traced.holds()) {
      throw new Failure(
          ("partition %d has lost entries since this export began, as after `recover`. What was"
                  + " printed is only a part. Run the command again.")
              .formatted(partition));
    }
  }

  private synchronized void print(SnapshotFile file) throws IOException {
    int partition = file.partition();
    Map<byte[], byte[]> heapRows = new TreeMap<>(Arrays::compare);
    byte[] heapGroup = SystemGroups.heapState();
    SnapshotFile.Contents contents =
        file.read(
            (group, key, value) -> {
              if (Arrays.equals(group, heapGroup)) {
                heapRows.put(key, value);
              } else {
                linesOf(partition, group, key, value).forEach(this::printLine);
              }
            });
    if (contents.isHalfRestored()) {
      throw Partitions.beingRestored(file.partition());
    }
    HeapRows.Saved heap = HeapRows.read(heapRows::get);
    if (heap != null) {
      printLine(new HeapLine(partition, decode(partitions.schema.state(), heap.state())));
    }
  }

  private List<? extends Record> linesOf(int partition, byte[] group, byte[] key, byte[] value) {
    SystemGroups.Space space = SystemGroups.spaceOf(group);
    if (space == null) {
      ScopedName name = ScopedName.decode(group);
      return List.of(new Line(partition, name.service(), name.name(), key, value));
    }
    return switch (space) {
      case TABLE -> {
        SystemGroups.OfKey owner = ownerOf(group);
        yield List.of(
            new TableLine(partition, owner.service(), owner.key(), owner.table(), key, value));
      }
      case TIMERS ->
          List.of(CallLine.of(partitions.schema, partition, group, key, TimerRow.decode(value)));
      case OUTBOX ->
          OutboxTable.parcelsIn(key, value).stream()
              .flatMap(parcel -> parcel.messages().stream())
              .map(message -> CallLine.of(partitions.schema, partition, message))
              .toList();
      case SAVED_STATE -> {
        String service = ownerOf(group).service();
        Shape shape = Objects.requireNonNull(partitions.schema.keyState(service));
        Object state = decode(shape, KeyMachine.stateIn(value));
        yield List.of(new KeyLine(partition, service, ownerOf(group).key(), state));
      }
      case DUE, BACKLOGS, RECEIVED, SETBACKS, CONSUMERS, ERASED -> List.of();
      case FEED, JOBS, IMPORTS, MIRRORED, MIRRORED_OUTBOX, MIRRORED_SETTLED -> List.of();
      case EVENTS -> {
        if (!EventRows.isEvent(key)) {
          yield List.of();
        }
        StoredEvent event = EventRows.eventIn(ownerOf(group).key(), key, value).event();
        TaggedValue tagged = TaggedValue.decode(event.value());
        if (tagged.isErased()) {
          yield List.of();
        }
        Object plain =
            decode(EventType.of(partitions.schema).shapeIn(tagged.service()), tagged.value());
        yield List.of(
            new EventLine(
                partition, tagged.service(), event.key(), event.cursor().toString(), plain));
      }
    };
  }

  private static SystemGroups.OfKey ownerOf(byte[] group) {
    return Objects.requireNonNull(SystemGroups.parse(group));
  }

  private static @Nullable Object decode(Shape shape, byte[] state) {
    try {
      return shape.plain(state);
    } catch (MalformedException later) {
      throw new Failure(
          "a state holds what only a later version of the service knows. What was printed is only a part. Run the command again once every node has that version.");
    }
  }

  private void printLine(Record line) {
    try {
      out.write(Json.utf8(line));
      out.write('\n');
      rows++;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
