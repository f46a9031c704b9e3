package dev.understudy.cli.backup;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/** Lists of keys that lie in one file. Each has only a page of its keys on the heap. */
final class KeyLists implements AutoCloseable {
  private static final Codec<List<Key>> PAGE = Records.listOf(Records.codec(Key.class));
  private static final int PAGE_BYTES = 16 << 10;

  private final FileChannel file;

  /** A key, and one group of its rows. */
  record Key(String name, byte[] group) {}

  private record Page(long offset, int bytes) {}

  KeyLists(Path path) throws IOException {
    file =
        FileChannel.open(
            path,
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Bytes that sort as the names do. */
  static byte[] rankOf(String name) {
    ByteBuffer rank = ByteBuffer.allocate(Character.BYTES * name.length());
    rank.asCharBuffer().put(name);
    return rank.array();
  }

  /** Takes a group under each key's {@link #rankOf rank}. Any thread may call it. */
  Listing add(SortedPile groups) throws IOException {
    Listing listing = new Listing();
    groups.forEach(
        (rank, group) ->
            listing.add(new Key(ByteBuffer.wrap(rank).asCharBuffer().toString(), group)));
    listing.endPage();
    return listing;
  }

  private synchronized Page write(byte[] bytes) throws IOException {
    Page page = new Page(file.position(), bytes.length);
    ScratchFile.append(file, ByteBuffer.wrap(bytes));
    return page;
  }

  private List<Key> read(Page page) {
    try {
      return PAGE.fromBytes(ScratchFile.read(file, page.offset, page.bytes));
    } catch (IOException unread) {
      throw new UncheckedIOException(unread);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** Keys in ascending order. */
  final class Listing {
    /** By the place of each one's first key. */
    private final TreeMap<Integer, Page> pages = new TreeMap<>();

    private List<Key> unwritten = new ArrayList<>();
    private int unwrittenBytes;
    private int size;

    private void add(Key key) throws IOException {
      unwritten.add(key);
      unwrittenBytes += key.name.length() + key.group.length;
      if (unwrittenBytes >= PAGE_BYTES) {
        endPage();
      }
    }

    private void endPage() throws IOException {
      pages.put(size, write(PAGE.toBytes(unwritten)));
      size = Math.addExact(size, unwritten.size());
      unwritten = new ArrayList<>();
      unwrittenBytes = 0;
    }

    int size() {
      return size;
    }

    /** A list for one thread, which is quick to read in order. */
    <T> List<T> view(Function<Key, T> part) {
      return new AbstractList<>() {
        private List<Key> page = List.of();
        private int first;

        @Override
        public T get(int place) {
          if (place < first || place >= first + page.size()) {
            Map.Entry<Integer, Page> found = pages.floorEntry(Objects.checkIndex(place, size));
            page = read(found.getValue());
            first = found.getKey();
          }
          return part.apply(page.get(place - first));
        }

        @Override
        public int size() {
          return size;
        }
      };
    }
  }
}
