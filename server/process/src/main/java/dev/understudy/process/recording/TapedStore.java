package dev.understudy.process.recording;

import dev.understudy.api.Rows;
import dev.understudy.env.Completion;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.DiskStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A disk store whose answers pass through a tape, so that a replay needs no RocksDB. */
final class TapedStore implements DiskStore {
  private static final int ABSENT = 0;
  private static final int PRESENT = 1;
  private static final int FAILING = 2;
  private static final int DAMAGED = 3;

  private final Tape tape;
  private final Supplier<DiskStore> world;

  TapedStore(Tape tape, Supplier<DiskStore> world) {
    this.tape = tape;
    this.world = world;
  }

  @Override
  public void open(Environment env, Runnable ready) {
    Tape.Callback opened = tape.expect(ready);
    tape.actOffTheRecord(() -> world.get().open(env, opened::fire));
  }

  @Override
  public void settleLeftovers(boolean mayBeNeeded) {
    tape.actOffTheRecord(() -> world.get().settleLeftovers(mayBeNeeded));
  }

  @Override
  public void flush(Completion done) {
    tape.output(Item.WRITE_STORE, 0);
    Completion taped = tape.completion(done);
    tape.actOffTheRecord(() -> world.get().flush(taped));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    tape.output(Item.READ_STORE, Tape.digest(0, key));
    return answer(() -> world.get().get(key));
  }

  @Override
  public void scan(byte[] from, byte[] to, boolean descending, Rows.Visitor visitor) {
    tape.output(Item.READ_STORE, Tape.digest(Tape.digest(descending ? 1 : 2, from), to));
    visit(
        visitor,
        taped -> {
          world.get().scan(from, to, descending, taped);
          return false;
        });
  }

  /** The visitor's own use of the store lies between the rows on the tape. */
  private boolean visit(Rows.Visitor visitor, Predicate<Rows.Visitor> scan) {
    if (tape.isReplaying()) {
      for (byte[] key = answer(() -> null); key != null; key = answer(() -> null)) {
        visitor.visit(key, Objects.requireNonNull(answer(() -> null)));
      }
      return tape.number(Item.READ_STORE, () -> 0) == 1;
    }
    boolean[] isInVisitor = {false};
    boolean more;
    try {
      more =
          scan.test(
              (key, value) -> {
                tape.bytes(Item.READ_STORE, () -> encode(PRESENT, key));
                tape.bytes(Item.READ_STORE, () -> encode(PRESENT, value));
                isInVisitor[0] = true;
                boolean wanted = visitor.visit(key, value);
                isInVisitor[0] = false;
                return wanted;
              });
    } catch (DiskStore.Failure failure) {
      if (!isInVisitor[0]) {
        tape.bytes(Item.READ_STORE, () -> encode(failure));
      }
      throw failure;
    }
    answer(() -> null);
    return tape.number(Item.READ_STORE, () -> more ? 1 : 0) == 1;
  }

  @Override
  public boolean isCold() {
    return tape.number(Item.READ_STORE, () -> world.get().isCold() ? 1 : 0) == 1;
  }

  @Override
  public long offHeapBytes() {
    return tape.number(Item.READ_STORE, () -> world.get().offHeapBytes());
  }

  /** The changes are gathered first, as a replay must run them whatever became of the batch. */
  @Override
  public void write(Consumer<Batch> changes) {
    Gathered gathered = new Gathered();
    changes.accept(gathered);
    tape.output(Item.WRITE_STORE, gathered.digest);
    attempt(() -> world.get().write(batch -> gathered.changes.forEach(each -> each.accept(batch))));
  }

  @Override
  public View view(byte[] from, byte[] to) {
    View[] real = new View[1];
    tape.output(Item.READ_STORE, Tape.digest(Tape.digest(3, from), to));
    attempt(() -> real[0] = world.get().view(from, to));
    return new View() {
      @Override
      public long estimatedBytes() {
        return tape.number(Item.READ_STORE, () -> real[0].estimatedBytes());
      }

      @Override
      public boolean resume(Rows.Visitor visitor) {
        return visit(visitor, taped -> real[0].resume(taped));
      }

      @Override
      public void close() {
        attempt(() -> real[0].close());
      }
    };
  }

  @Override
  public Load load() {
    Load[] real = new Load[1];
    attempt(() -> real[0] = world.get().load());
    return new Load() {
      @Override
      public void put(byte[] key, byte[] value) {
        tape.output(Item.WRITE_STORE, Tape.digest(Tape.digest(0, key), value));
        attempt(() -> real[0].put(key, value));
      }

      @Override
      public void seal() {
        attempt(() -> real[0].seal());
      }

      @Override
      public void commit() {
        attempt(() -> real[0].commit());
      }

      @Override
      public void discard() {
        attempt(() -> real[0].discard());
      }
    };
  }

  @Override
  public void startOver(List<Range> kept) {
    attempt(() -> world.get().startOver(kept));
  }

  @Override
  public void resume() {
    attempt(() -> world.get().resume());
  }

  @Override
  public void close() {
    tape.act(() -> world.get().close());
  }

  private void attempt(Runnable operation) {
    answer(
        () -> {
          operation.run();
          return null;
        });
  }

  /** What the store gives, or the failure that it throws. */
  private byte @Nullable [] answer(Supplier<byte @Nullable []> question) {
    byte[] taped = tape.bytes(Item.READ_STORE, () -> ask(question));
    byte[] rest = Arrays.copyOfRange(taped, 1, taped.length);
    if (taped[0] >= FAILING) {
      throw new DiskStore.Failure(
          taped[0] == DAMAGED, new IOException(new String(rest, StandardCharsets.UTF_8)));
    }
    return taped[0] == ABSENT ? null : rest;
  }

  private static byte[] ask(Supplier<byte @Nullable []> question) {
    try {
      byte[] value = question.get();
      return value == null ? new byte[] {ABSENT} : encode(PRESENT, value);
    } catch (DiskStore.Failure failure) {
      return encode(failure);
    }
  }

  private static byte[] encode(DiskStore.Failure failure) {
    return encode(
        failure.isDamage() ? DAMAGED : FAILING,
        String.valueOf(failure.getMessage()).getBytes(StandardCharsets.UTF_8));
  }

  private static byte[] encode(int kind, byte[] rest) {
    return new Encoder(1 + rest.length).putByte(kind).putRaw(rest, 0, rest.length).array();
  }

  private static final class Gathered implements Batch {
    final List<Consumer<Batch>> changes = new ArrayList<>();
    long digest;

    @Override
    public void put(byte[] key, int keyLength, byte[] values, int start, int length) {
      byte[] keptKey = keep(1, Arrays.copyOf(key, keyLength));
      byte[] keptValue = keep(1, Arrays.copyOfRange(values, start, start + length));
      changes.add(batch -> batch.put(keptKey, keptValue));
    }

    @Override
    public void delete(byte[] key, int keyLength) {
      byte[] keptKey = keep(2, Arrays.copyOf(key, keyLength));
      changes.add(batch -> batch.delete(keptKey));
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      byte[] keptFrom = keep(3, from);
      byte[] keptTo = keep(3, to);
      changes.add(batch -> batch.deleteRange(keptFrom, keptTo));
    }

    private byte[] keep(int change, byte[] bytes) {
      digest = Tape.digest(digest + change, bytes);
      return bytes.clone();
    }
  }
}
