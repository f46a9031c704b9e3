package dev.understudy.state.runs;

import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.engine.Owner;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunBuilder;
import dev.understudy.state.runs.file.RunFile;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.StoreManifest;
import dev.understudy.state.runs.file.StoredRuns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Makes the files of a new disk store out of whole states, one after another, with no loop. */
public final class StoreFiles {
  /** The file that lists all others, and without which they are no store. */
  public static final String LIST = StoreManifest.NAME;

  private static final int WRITE_BYTES = 1 << 20;
  private static final long FILE_BYTES = 32 << 20;

  private final Output output;
  private final long nowHour;
  private final Encoder buffer = new Encoder(0);
  private final List<StoredRuns> states = new ArrayList<>();
  private RunFile file = new RunFile(1);
  private RunBuilder builder = new RunBuilder(file, buffer);
  private OrderedRows rows = new OrderedRows(builder, SharedKeys.NO_PREFIX);

  /** Takes each file's bytes in order, and one file after another. */
  public interface Output {
    void append(String name, byte[] bytes, int length) throws IOException;
  }

  public StoreFiles(Output output, long wallMillis) {
    this.output = output;
    nowHour = TimeUnit.MILLISECONDS.toHours(wallMillis);
  }

  public static boolean isOfRuns(String name) {
    return RunFile.numberOf(name) > 0;
  }

  /** Groups and their rows must come in the order of snapshots. */
  public void group(byte[] name) {
    rows.group(name);
  }

  public void row(byte[] key, byte[] value) throws IOException {
    rows.row(key, value);
    if (buffer.length() >= WRITE_BYTES) {
      write();
    }
  }

  /** Makes a state of the rows since the last. */
  public void endState(int partition, Position position, byte[] ids) throws IOException {
    Run run = rows.end(ids, nowHour);
    run.throughIndex = position.index();
    states.add(new StoredRuns(partition, position, RunList.of(run)));
    write();
    if (builder.outputOffset() >= FILE_BYTES) {
      file = new RunFile(file.number + 1);
      builder = new RunBuilder(file, buffer);
    }
    rows = new OrderedRows(builder, SharedKeys.NO_PREFIX);
  }

  /** Forgets those rows instead. */
  public void abandonState() {
    builder.abandonRun();
    rows = new OrderedRows(builder, SharedKeys.NO_PREFIX);
  }

  /** The contents of {@link #LIST}. */
  public byte[] list(Owner owner) {
    return new StoreManifest(owner, file.number + 1, states).encode();
  }

  private void write() throws IOException {
    output.append(file.name, buffer.array(), buffer.length());
    builder.onWritten();
  }
}
