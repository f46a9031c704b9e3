package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.process.support.Json;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.GuardedStore;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes every row as a line of JSON, one whole partition after another. */
public final class Exporter {
  private final Partitions partitions;
  private final OutputStream out;
  private long rows;

  private record Line(int partition, String group, byte[] key, byte[] value) {}

  public Exporter(Partitions partitions, OutputStream out) {
    this.partitions = partitions;
    this.out = out;
  }

  /**
   * A copy can break off and start over, so each waits in the scratch directory until it is whole.
   */
  public long export(Path scratch, int atOnce) throws IOException {
    Sweep sweep = new Sweep(partitions.count);
    List<Position> ends =
        sweep.run("asking the primaries", Sweep.QUESTIONS_AT_ONCE, partitions::end);
    try (Fetcher fetcher = new Fetcher(partitions, scratch, atOnce, sweep)) {
      sweep.run(
          "exporting",
          atOnce,
          at ->
              print(
                  fetcher.fetch(
                      at, ends.get(at), position -> requireHeld(at, position), () -> {})));
    }
    out.flush();
    return rows;
  }

  private void requireHeld(int partition, Position position) {
    if (!partitions.trace(partition, position).holds()) {
      throw new Failure(
          ("partition %d has lost entries since this export began, as after `recover`. What was"
                  + " printed is only a part. Run the command again.")
              .formatted(partition));
    }
  }

  private synchronized Manifest.Part print(SnapshotFile file) throws IOException {
    SnapshotFile.Contents contents =
        file.read(
            (group, key, value) ->
                print(new Line(file.partition(), GuardedStore.groupOf(group), key, value)));
    Files.delete(file.path());
    if (contents.isHalfRestored()) {
      throw Partitions.beingRestored(file.partition());
    }
    return contents.part();
  }

  private void print(Line line) {
    try {
      out.write(Json.utf8(line));
      out.write('\n');
      rows++;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
