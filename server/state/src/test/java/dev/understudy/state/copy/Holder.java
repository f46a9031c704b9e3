package dev.understudy.state.copy;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Completion;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.wire.Switchboard;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An emulated machine whose partitions are plain byte arrays at one index. */
final class Holder implements Snapshots, Observer {
  final Machine machine;
  final Map<Integer, byte[]> states = new TreeMap<>();
  final List<Integer> finished = new ArrayList<>();
  long index = 10;
  long copiedBytes;
  int openExports;

  /** How many times its offer a state is. */
  int understatement = 1;

  /** For the spools and the import that is under way. */
  long roomBytes = Long.MAX_VALUE;

  long mostTakenBytes;
  int imports;

  /** What it sends to whoever has an older state, and whether it has one itself. */
  byte @Nullable [] difference;

  boolean hasOlderState;
  private long importedBytes;
  private final CopySettings settings;
  private final long ballastBytes;
  private @Nullable Copies copies;

  Holder(World world, CopySettings settings, long ballastBytes) {
    machine = world.add("n" + world.machines().size());
    this.settings = settings;
    this.ballastBytes = ballastBytes;
    start();
  }

  void start() {
    var env = machine.start();
    importedBytes = 0;
    copies =
        new Copies(env, new Switchboard(env, 1, Member.NOBODY), this, settings, ballastBytes, this);
  }

  Copies copies() {
    return Objects.requireNonNull(copies);
  }

  void fetch(int partition, boolean urgent, Holder... sources) {
    var addresses = Arrays.stream(sources).map(source -> source.machine.address()).toList();
    copies().receive(partition, 10, () -> addresses, urgent, () -> finished.add(partition));
  }

  long receivedBytes() {
    return copies().progress().stream().mapToLong(progress -> progress.receivedBytes()).sum();
  }

  @Override
  public void onCopied(int partition, long bytes) {
    copiedBytes += bytes;
  }

  private long freeBytes() {
    long spooled = machine.drive().list().values().stream().mapToLong(Long::longValue).sum();
    mostTakenBytes = Math.max(mostTakenBytes, spooled + importedBytes);
    return roomBytes - spooled - importedBytes;
  }

  @Override
  public boolean hasRoomFor(long bytes) {
    return bytes <= freeBytes();
  }

  @Override
  public boolean hasRoomToSpare(long allBytes) {
    return hasRoomFor(allBytes);
  }

  @Override
  public boolean hasRoomToGoOn(int partition, long bytes, long excessBytes) {
    return hasRoomFor(0);
  }

  @Override
  public @Nullable Held held(int partition) {
    return hasOlderState
        ? new Held(new LogSummary(List.of(new LogSummary.Run(1, 1)), 1), new EntryId(1, 1))
        : null;
  }

  @Override
  public boolean keepsChangesFor(int partition, long minIndex, Held held) {
    return difference != null;
  }

  @Override
  public void exportDifference(
      int partition, long minIndex, Held held, Consumer<@Nullable Export> then) {
    then.accept(new Frozen(Objects.requireNonNull(difference), 1));
  }

  @Override
  public void export(int partition, long minIndex, Consumer<@Nullable Export> then) {
    byte[] state = states.get(partition);
    then.accept(state == null || index < minIndex ? null : new Frozen(state, 0));
  }

  @Override
  public Import startImport(int partition, long atIndex, long term) {
    imports++;
    ByteArrayOutputStream built = new ByteArrayOutputStream();
    return new Import() {
      @Override
      public void add(byte[] block, Completion done) {
        built.writeBytes(block);
        importedBytes += block.length;
        freeBytes();
        done.onComplete(null);
      }

      @Override
      public void finish(Completion done) {
        states.put(partition, built.toByteArray());
        done.onComplete(null);
      }

      @Override
      public void abandon() {
        importedBytes -= built.size();
      }
    };
  }

  private final class Frozen implements Export {
    private final byte[] state;
    private final long baseIndex;
    private int at;

    Frozen(byte[] state, long baseIndex) {
      this.baseIndex = baseIndex;
      this.state = state;
      openExports++;
    }

    @Override
    public long index() {
      return index;
    }

    @Override
    public long term() {
      return 1;
    }

    @Override
    public long estimatedBytes() {
      return state.length / understatement;
    }

    @Override
    public long baseIndex() {
      return baseIndex;
    }

    @Override
    public void next(Consumer<byte @Nullable []> then, Runnable failed) {
      int from = at;
      at = Math.min(state.length, at + BLOCK_BYTES);
      then.accept(from == at ? null : Arrays.copyOfRange(state, from, at));
    }

    @Override
    public void close() {
      openExports--;
    }
  }
}
