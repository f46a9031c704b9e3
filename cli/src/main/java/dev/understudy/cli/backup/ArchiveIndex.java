package dev.understudy.cli.backup;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where each leg's blocks are in an archive. A day has millions, so all but the last few of a leg
 * are in a scratch file. Once it is filled, any thread may read it.
 */
final class ArchiveIndex implements AutoCloseable {
  private static final int PLACE_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int PAGE_PLACES = 32;
  private static final int PAGE_BYTES = PAGE_PLACES * PLACE_BYTES;

  private final Map<RestoreChain, Pages> legs = new HashMap<>();
  private @Nullable FileChannel file;
  private long reservedBytes;

  /** A block, with the number of the schema that covers it. */
  record Place(long offset, long lastIndex, int schema) {}

  /** Each extent is twice as long as the last, so that the list of them stays short. */
  private static final class Pages {
    final List<Long> extents = new ArrayList<>(0);
    final List<Place> last = new ArrayList<>(0);
    long written;

    long offsetOf(long page) {
      long extentPages = Long.highestOneBit(page + 1);
      return extents.get(Long.numberOfTrailingZeros(extentPages))
          + (page + 1 - extentPages) * PAGE_BYTES;
    }
  }

  void add(RestoreChain restoreChain, Place place) throws IOException {
    Pages pages = legs.computeIfAbsent(restoreChain, absent -> new Pages());
    if (pages.last.size() == PAGE_PLACES) {
      writeLast(pages);
    }
    pages.last.add(place);
  }

  private void writeLast(Pages pages) throws IOException {
    if (Long.bitCount(pages.written + 1) == 1) {
      pages.extents.add(reservedBytes);
      reservedBytes += (pages.written + 1) * PAGE_BYTES;
    }
    ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES);
    pages.last.forEach(
        each -> page.putLong(each.offset).putLong(each.lastIndex).putInt(each.schema));
    pages.last.clear();
    file = file == null ? ScratchFile.open() : file;
    Channels.newOutputStream(file.position(pages.offsetOf(pages.written++))).write(page.array());
  }

  long pageCount(RestoreChain restoreChain) {
    Pages pages = legs.get(restoreChain);
    return pages == null ? 0 : pages.written + 1;
  }

  /** It is never empty. */
  List<Place> page(RestoreChain restoreChain, long number) throws IOException {
    Pages pages = Objects.requireNonNull(legs.get(restoreChain));
    if (number == pages.written) {
      return pages.last;
    }
    ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES);
    while (page.hasRemaining()) {
      if (Objects.requireNonNull(file).read(page, pages.offsetOf(number) + page.position()) < 0) {
        throw new EOFException("a scratch file ends early");
      }
    }
    List<Place> places = new ArrayList<>(PAGE_PLACES);
    for (page.flip(); page.hasRemaining(); ) {
      places.add(new Place(page.getLong(), page.getLong(), page.getInt()));
    }
    return places;
  }

  /** The first block that reaches an index. There must be one. */
  Place reaching(RestoreChain restoreChain, long index) throws IOException {
    long low = 0;
    for (long high = pageCount(restoreChain) - 1; low < high; ) {
      long middle = (low + high) / 2;
      if (page(restoreChain, middle).get(PAGE_PLACES - 1).lastIndex < index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return page(restoreChain, low).stream()
        .filter(each -> each.lastIndex >= index)
        .findFirst()
        .orElseThrow();
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
