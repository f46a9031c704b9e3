package dev.understudy.cli.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sorts more pairs than the heap would hold, by their unsigned keys. */
final class SortedPile implements AutoCloseable {
  private static final int HELD_BYTES = 1 << 20;
  private static final int PAIR_BYTES = 80;
  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  private final TreeMap<byte[], byte[]> held = new TreeMap<>(Arrays::compareUnsigned);

  /** Where each sorted stretch of the file ends. */
  private final List<Long> ends = new ArrayList<>();

  private final Keep keep;
  private @Nullable FileChannel file;
  private int heldBytes;

  /** Which of a key's values counts. */
  enum Keep {
    FIRST,
    LAST
  }

  @FunctionalInterface
  interface Visitor {
    void visit(byte[] key, byte[] value) throws IOException;
  }

  /** The next pair of a stretch. Its value stays in the file until its turn. */
  private record Head(byte[] key, long valueAt, int valueBytes, long stretchEnd) {}

  SortedPile(Keep keep) {
    this.keep = keep;
  }

  /** Returns false if the key has been added lately, and true if it may be new. */
  boolean add(byte[] key, byte[] value) {
    if (keep == Keep.FIRST && held.containsKey(key)) {
      return false;
    }
    boolean isNew = held.put(key, value) == null;
    heldBytes += PAIR_BYTES + key.length + value.length;
    try {
      if (heldBytes >= HELD_BYTES) {
        spill();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return isNew;
  }

  private void spill() throws IOException {
    FileChannel target = file == null ? ScratchFile.open() : file;
    file = target;
    ByteBuffer out = ByteBuffer.allocate(heldBytes);
    held.forEach((key, value) -> out.putInt(key.length).putInt(value.length).put(key).put(value));
    ScratchFile.append(target, out.flip());
    ends.add(target.position());
    held.clear();
    heldBytes = 0;
  }

  void forEach(Visitor visitor) throws IOException {
    FileChannel source = file;
    if (source == null) {
      for (var pair : held.entrySet()) {
        visitor.visit(pair.getKey(), pair.getValue());
      }
      return;
    }
    spill();
    PriorityQueue<Head> heads =
        new PriorityQueue<>(
            Comparator.comparing(Head::key, Arrays::compareUnsigned)
                .thenComparingLong(head -> keep == Keep.FIRST ? head.valueAt : -head.valueAt));
    for (int i = 0; i < ends.size(); i++) {
      addHead(source, i == 0 ? 0 : ends.get(i - 1), ends.get(i), heads);
    }
    byte[] visited = null;
    for (Head next = heads.poll(); next != null; next = heads.poll()) {
      if (!Arrays.equals(visited, next.key)) {
        visited = next.key;
        visitor.visit(next.key, ScratchFile.read(source, next.valueAt, next.valueBytes));
      }
      addHead(source, next.valueAt + next.valueBytes, next.stretchEnd, heads);
    }
  }

  private static void addHead(FileChannel source, long at, long end, PriorityQueue<Head> heads)
      throws IOException {
    if (at < end) {
      ByteBuffer lengths = ByteBuffer.wrap(ScratchFile.read(source, at, HEAD_BYTES));
      byte[] key = ScratchFile.read(source, at + HEAD_BYTES, lengths.getInt());
      heads.add(new Head(key, at + HEAD_BYTES + key.length, lengths.getInt(), end));
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
