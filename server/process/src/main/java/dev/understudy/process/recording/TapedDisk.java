package dev.understudy.process.recording;

import dev.understudy.env.BlockingReads;
import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Space;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import java.io.IOException;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A disk that passes through a tape. All that is read is on it, so a replay needs no directory. */
final class TapedDisk implements Disk {
  private static final Codec<Space> SPACE = Records.codec(Space.class);

  private final Tape tape;
  private final Supplier<Disk> world;

  TapedDisk(Tape tape, Supplier<Disk> world) {
    this.tape = tape;
    this.world = world;
  }

  @Override
  public TreeMap<String, Long> filesAtStart() {
    Decoder in = new Decoder(tape.bytes(RecordKind.DIRECTORY, this::listFiles));
    TreeMap<String, Long> files = new TreeMap<>();
    while (in.remaining() > 0) {
      files.put(in.getString(), in.getVar());
    }
    return files;
  }

  private byte[] listFiles() {
    Encoder out = new Encoder(256);
    world.get().filesAtStart().forEach((name, length) -> out.putString(name).putVar(length));
    return out.toBytes();
  }

  @Override
  public DiskFile open(String name, Lane lane) {
    return new OpenFile(name, () -> world.get().open(name, lane));
  }

  @Override
  public DiskFile openSequential(String name, Lane lane) {
    return new OpenFile(name, () -> world.get().openSequential(name, lane));
  }

  @Override
  public BlockingReads blockingReads() {
    return new TapedReads();
  }

  @Override
  public void rename(String from, String to, Lane lane, Completion done) {
    begin(
        RecordKind.DIRECTORY,
        (from + "/" + to).hashCode(),
        done,
        taped -> world.get().rename(from, to, lane, taped));
  }

  @Override
  public void delete(String name, Lane lane, Completion done) {
    begin(
        RecordKind.DIRECTORY,
        name.hashCode(),
        done,
        taped -> world.get().delete(name, lane, taped));
  }

  @Override
  public void syncDirectory(Lane lane, Completion done) {
    begin(RecordKind.DIRECTORY, 0, done, taped -> world.get().syncDirectory(lane, taped));
  }

  @Override
  public @Nullable Space space() {
    byte[] reading =
        tape.bytes(
            RecordKind.DIRECTORY,
            () -> {
              Space space = world.get().space();
              return space == null ? new byte[0] : SPACE.toBytes(space);
            });
    return reading.length == 0 ? null : SPACE.fromBytes(reading);
  }

  private void begin(
      RecordKind item, long digest, Completion done, Consumer<Completion> operation) {
    tape.output(item, digest);
    Completion taped = tape.completion(done);
    tape.act(() -> operation.accept(taped));
  }

  /** They never count as slow, so a recorded call waits for the disk on its worker. */
  private final class TapedReads implements BlockingReads {
    @Override
    public int read(String name, long position, byte[] into, int offset, int length)
        throws IOException {
      tape.output(RecordKind.READ_STORE, name.hashCode() + 31 * position + length);
      Decoder in =
          new Decoder(tape.bytes(RecordKind.READ_STORE, () -> ask(name, position, length)));
      if (!in.getBoolean()) {
        throw new IOException(in.getString());
      }
      int count = in.remaining();
      System.arraycopy(in.array(), in.position(), into, offset, count);
      return count;
    }

    private byte[] ask(String name, long position, int length) {
      byte[] bytes = new byte[length];
      Encoder out = new Encoder(1 + length);
      try {
        int count = world.get().blockingReads().read(name, position, bytes, 0, length);
        return out.putBoolean(true).putRaw(bytes, 0, count).toBytes();
      } catch (IOException failure) {
        return out.putBoolean(false).putString(String.valueOf(failure.getMessage())).toBytes();
      }
    }
  }

  private final class OpenFile implements DiskFile {
    private final int nameDigest;
    private @Nullable DiskFile real;

    OpenFile(String name, Supplier<DiskFile> opening) {
      nameDigest = name.hashCode();
      tape.output(RecordKind.DIRECTORY, ~nameDigest);
      tape.act(() -> real = opening.get());
    }

    @Override
    public void write(long position, byte[] bytes, int length, Completion done) {
      long digest = Tape.digest(nameDigest + position, bytes, length);
      begin(
          RecordKind.WRITE_FILE,
          digest,
          done,
          taped -> real().write(position, bytes, length, taped));
    }

    @Override
    public void writeAndSync(long position, byte[] bytes, int length, Completion done) {
      long digest = ~Tape.digest(nameDigest + position, bytes, length);
      begin(
          RecordKind.WRITE_FILE,
          digest,
          done,
          taped -> real().writeAndSync(position, bytes, length, taped));
    }

    @Override
    public void sync(Completion done) {
      begin(RecordKind.WRITE_FILE, nameDigest, done, taped -> real().sync(taped));
    }

    @Override
    public void read(
        long position, int length, Consumer<byte[]> then, Consumer<IOException> failed) {
      tape.output(RecordKind.READ_FILE, nameDigest + 31 * position + length);
      Tape.Callback ended =
          tape.expect(
              false,
              in -> {
                if (in.getBoolean()) {
                  then.accept(in.getBytes());
                } else {
                  failed.accept(new IOException(in.getString()));
                }
              });
      Consumer<byte[]> onRead = bytes -> ended.fire(out -> out.putBoolean(true).putBytes(bytes));
      Consumer<IOException> onFailed =
          failure ->
              ended.fire(
                  out -> out.putBoolean(false).putString(String.valueOf(failure.getMessage())));
      tape.act(() -> real().read(position, length, onRead, onFailed));
    }

    @Override
    public void close() {
      tape.act(() -> real().close());
    }

    private DiskFile real() {
      return Objects.requireNonNull(real);
    }
  }
}
