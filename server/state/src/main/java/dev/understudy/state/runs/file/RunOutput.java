package dev.understudy.state.runs.file;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.PartWriter;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A new file of runs. Its builder is used beside the loop, and never during a write. */
public final class RunOutput {
  /** A longer sync would hold up those of the log. */
  private static final long UNSYNCED_BYTES = 4 << 20;

  public final RunBuilder builder;
  public final RunFile file;
  private final Environment env;
  private final Catalog catalog;
  private final Lane lane;
  private final Parity parity = new Parity();
  private @Nullable DiskFile opened;
  private @Nullable DiskFile openedParity;
  private byte @Nullable [] nextParity;
  private long parityLength;
  private long syncedLength;
  private boolean closed;

  public RunOutput(Environment env, Catalog catalog, Lane lane, Encoder buffer) {
    this.env = env;
    this.catalog = catalog;
    this.lane = lane;
    file = catalog.newFile();
    builder = new RunBuilder(file, buffer);
  }

  public long unsyncedBytes() {
    return builder.outputOffset() + builder.output().wholeLength() - syncedLength;
  }

  /** Spares the loop the parity of the next write. Nothing may be added until that has ended. */
  public void prepare() {
    Encoder sums = new Encoder(0);
    for (ByteBuffer part : builder.output().parts(0)) {
      byte[] more = parity.add(PartWriter.atStart(part), part.remaining());
      sums.putRaw(more, 0, more.length);
    }
    nextParity = sums.toBytes();
  }

  /** Writes what the builder has made. It syncs when told to, or when much is unsynced. */
  public void write(boolean sync, Completion done) {
    catalog.whenItExists(orFail(() -> writeNow(sync, done), done));
  }

  private void writeNow(boolean sync, Completion done) {
    if (closed) {
      return;
    }
    DiskFile target = opened == null ? env.disk().open(file.name, lane) : opened;
    opened = target;
    Encoder out = builder.output();
    if (nextParity == null) {
      prepare();
    }
    writeParity(Objects.requireNonNull(nextParity));
    nextParity = null;
    Completion written =
        failure -> {
          builder.onWritten();
          done.onComplete(failure);
        };
    catalog.onWritten(out.wholeLength());
    file.length = builder.outputOffset() + out.wholeLength();
    boolean syncs = sync || unsyncedBytes() >= UNSYNCED_BYTES;
    syncedLength = syncs ? file.length : syncedLength;
    PartWriter.write(target, builder.outputOffset(), out, syncs, written);
  }

  /** Nothing waits for it: the runs are whole without, and wrong parity fails its checksum. */
  private void writeParity(byte[] bytes) {
    if (bytes.length > 0) {
      DiskFile target =
          openedParity == null ? env.disk().open(file.parityName(), lane) : openedParity;
      openedParity = target;
      target.write(parityLength, bytes, bytes.length, unused -> {});
      parityLength += bytes.length;
    }
  }

  /** The file goes unless one of its runs has been listed. */
  public void close() {
    closed = true;
    if (opened != null) {
      opened.close();
    }
    writeParity(parity.end());
    if (openedParity != null) {
      // For a small file, this would double the syncs.
      if (file.holds > 1
          && file.length >= (lane == Lane.BULK ? UNSYNCED_BYTES / 4 : UNSYNCED_BYTES)) {
        openedParity.sync(unused -> {});
      }
      openedParity.close();
    }
    catalog.release(file);
  }
}
