package dev.understudy.state.copy;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Completion;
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

  @Override
  public void export(int partition, long minIndex, Consumer<@Nullable Export> then) {
    byte[] state = states.get(partition);
    then.accept(state == null || index < minIndex ? null : new Frozen(state));
  }

  @Override
  public Import startImport(int partition, long atIndex, long term) {
    ByteArrayOutputStream built = new ByteArrayOutputStream();
    return new Import() {
      @Override
      public void add(byte[] block, Completion done) {
        built.writeBytes(block);
        done.onComplete(null);
      }

      @Override
      public void finish(Completion done) {
        states.put(partition, built.toByteArray());
        done.onComplete(null);
      }

      @Override
      public void abandon() {}
    };
  }

  private final class Frozen implements Export {
    private final byte[] state;
    private int at;

    Frozen(byte[] state) {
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
      return state.length;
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
