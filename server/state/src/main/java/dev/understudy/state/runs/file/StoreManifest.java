package dev.understudy.state.runs.file;

import dev.understudy.env.TwoCopyFile;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.engine.Owner;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Lists every stored state. Its file has it twice, since all of them are lost with it. */
public record StoreManifest(
    Owner owner, long nextFile, List<StoredRuns> states, List<StoredStream> streams) {
  public static final String NAME = "store-list";
  private static final int VERSION = 1;

  /**
   * Only a list with streams has it, since earlier releases would take their partitions for lone.
   */
  private static final int WITH_STREAMS = 2;

  public StoreManifest(Owner owner, long nextFile, List<StoredRuns> states) {
    this(owner, nextFile, states, List.of());
  }

  public byte[] encode() {
    Encoder out = new Encoder(64 + 96 * states.size()).putInt(0);
    out.putVar(streams.isEmpty() ? VERSION : WITH_STREAMS);
    owner.encode(out).putVar(nextFile).putVar(states.size());
    for (StoredRuns state : states) {
      out.putVar(state.partition()).putVar(state.position().index());
      out.putVar(state.position().term()).putVar(state.runs().size());
      for (Run run : state.runs()) {
        out.putVar(run.file.number).putVar(run.start).putVar(run.treeBytes);
        out.putVar(run.rootLength).putVar(run.idsLength);
        out.putVar(run.tally.rows()).putVar(run.tally.deletions());
        out.putVar(run.tally.coveredBytes()).putSigned(run.tally.sinceHour());
      }
    }
    for (StoredRuns state : states) {
      state.runs().forEach(run -> out.putVar(state.position().index() - run.throughIndex));
    }
    if (!streams.isEmpty()) {
      out.putVar(streams.size());
      streams.forEach(stream -> stream.encode(out));
    }
    byte[] twice = TwoCopyFile.of(out.toBytes(), 0);
    int half = twice.length / 2;
    out.setInt(0, Checksums.of(twice, Integer.BYTES, half - Integer.BYTES));
    return TwoCopyFile.of(out.toBytes(), 0);
  }

  /** Null if both halves are damaged. */
  static @Nullable StoreManifest decode(byte[] twice, LongFunction<RunFile> files) {
    int length = twice.length / 2;
    for (int at = 0; length > Integer.BYTES && at <= length; at += length) {
      Decoder in = new Decoder(twice, at, length);
      if (in.getInt() == Checksums.of(twice, in.position(), in.remaining())) {
        return decode(in, files);
      }
    }
    return null;
  }

  private static StoreManifest decode(Decoder in, LongFunction<RunFile> files) {
    long version = in.getVar();
    if (version != VERSION && version != WITH_STREAMS) {
      throw new IllegalStateException(
          "the disk store has format "
              + version
              + ", and this build reads only up to "
              + WITH_STREAMS);
    }
    Owner owner = Owner.decode(in);
    long nextFile = in.getVar();
    List<StoredRuns> states = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      int partition = in.getVarInt();
      Position position = new Position(in.getVar(), in.getVar());
      Run[] runs = new Run[in.getCount()];
      Arrays.setAll(runs, unused -> decodeRun(in, files));
      states.add(new StoredRuns(partition, position, List.of(runs)));
    }
    for (StoredRuns state : states) {
      for (Run run : state.runs()) {
        // Earlier releases neither write nor read these.
        run.throughIndex = state.position().index() - (in.remaining() > 0 ? in.getVar() : 0);
      }
    }
    List<StoredStream> streams = new ArrayList<>();
    for (int left = version == WITH_STREAMS ? in.getCount() : 0; left > 0; left--) {
      streams.add(StoredStream.decode(in));
    }
    return new StoreManifest(owner, nextFile, states, streams);
  }

  private static Run decodeRun(Decoder in, LongFunction<RunFile> files) {
    return new Run(
        files.apply(in.getVar()),
        in.getVar(),
        in.getVar(),
        in.getVarInt(),
        in.getVarInt(),
        new Run.Tally(in.getVar(), in.getVar(), in.getVar(), in.getSigned()));
  }
}
