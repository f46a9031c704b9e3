package peers;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import peers.Traffic.Method;

/**
 * One group's part of the sample inbox, in a RocksDB that a server's groups share. A user has a
 * header and then a row for each message, newest first, so that a list scans forward. Writes never
 * open an iterator, and find their headers on the heap.
 */
final class StoredInboxes implements GroupState {
  private static final int HEADER = Integer.MAX_VALUE;
  private static final Method[] METHODS = Method.values();
  private static final byte[] NO_ROOM = {};

  private final RocksDB db;
  private final int keep;
  private final WriteOptions withoutLog = new WriteOptions().setDisableWAL(true);
  private final WriteBatch batch = new WriteBatch();
  private final Map<Integer, Header> headers = new HashMap<>();
  private final Set<Header> changed = new HashSet<>();

  /** For each message in the batch, whether it is then there. */
  private final Map<Long, Boolean> batched = new HashMap<>();

  private static final class Header {
    final int user;
    int newest;
    int held;
    int unread;
    int readUpTo;
    int droppedUpTo;
    int highestDeleted;

    Header(int user) {
      this.user = user;
    }

    byte[] encode() {
      ByteBuffer out = ByteBuffer.allocate(6 * Integer.BYTES);
      out.putInt(unread).putInt(held).putInt(readUpTo);
      return out.putInt(newest).putInt(droppedUpTo).putInt(highestDeleted).array();
    }
  }

  StoredInboxes(RocksDB db, int keep) {
    this.db = db;
    this.keep = keep;
  }

  static RocksDB open(Path dir) throws RocksDBException {
    BlockBasedTableConfig tables =
        new BlockBasedTableConfig()
            .setBlockCache(new LRUCache(Long.getLong("peers.cacheMb", 512) << 20))
            .setFilterPolicy(new BloomFilter(10));
    return RocksDB.open(
        new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(tables)
            .setWriteBufferSize(Long.getLong("peers.memtableMb", 16) << 20)
            .setMaxWriteBufferNumber(3)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setEnableWriteThreadAdaptiveYield(false)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setLevel0FileNumCompactionTrigger(Integer.getInteger("peers.level0", 4))
            .setMaxBytesForLevelBase(512 << 20)
            .setMaxBackgroundJobs(3)
            .setBytesPerSync(1 << 20),
        dir.toString());
  }

  static byte[] command(Traffic.Request request) {
    return ByteBuffer.allocate(1 + 2 * Integer.BYTES + request.body().remaining())
        .put((byte) request.method().ordinal())
        .putInt(request.user())
        .putInt(request.argument())
        .put(request.body().duplicate())
        .array();
  }

  static boolean isRead(byte[] command) {
    return METHODS[command[0]].isRead();
  }

  @Override
  public byte[] apply(ByteBuffer command) {
    Method method = METHODS[command.get()];
    Header header = headers.computeIfAbsent(command.getInt(), Header::new);
    int argument = command.getInt();
    try {
      int result =
          switch (method) {
            case APPEND -> append(header, command);
            case MARK_READ -> markRead(header, argument);
            case DELETE -> delete(header, argument);
            case FILL -> fill(header, argument, new Bodies(command.getInt(), command.getInt()));
            default -> throw new IllegalArgumentException(method + " is not a write");
          };
      Inboxes.APPLIED.increment();
      return ByteBuffer.allocate(Integer.BYTES).putInt(result).array();
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  private int append(Header header, ByteBuffer command) throws RocksDBException {
    if (header.held == keep) {
      do header.droppedUpTo++;
      while (!holds(header, header.droppedUpTo));
      remove(header, header.droppedUpTo);
    }
    byte[] body = new byte[command.remaining()];
    command.get(body);
    header.held++;
    header.unread++;
    batch.put(key(header.user, ++header.newest), body);
    batched.put(row(header.user, header.newest), true);
    changed.add(header);
    return header.newest;
  }

  /** The bodies are made here, since a log that is never cut would double the data on disk. */
  private int fill(Header header, int upTo, Bodies bodies) throws RocksDBException {
    while (header.newest < upTo) append(header, bodies.preloaded(header.user, header.newest + 1));
    return header.newest;
  }

  private int markRead(Header header, int id) throws RocksDBException {
    int upTo = Math.min(id, header.newest);
    if (upTo > header.readUpTo) {
      for (int each = Math.max(header.readUpTo, header.droppedUpTo) + 1; each <= upTo; each++) {
        if (holds(header, each)) header.unread--;
      }
      header.readUpTo = upTo;
      changed.add(header);
    }
    return header.unread;
  }

  private int delete(Header header, int id) throws RocksDBException {
    if (id <= header.droppedUpTo || id > header.newest || !holds(header, id)) return 0;
    remove(header, id);
    header.highestDeleted = Math.max(header.highestDeleted, id);
    changed.add(header);
    return 1;
  }

  private boolean holds(Header header, int id) throws RocksDBException {
    if (id > header.highestDeleted) return true;
    Boolean pending = batched.get(row(header.user, id));
    return pending != null ? pending : db.get(key(header.user, id), NO_ROOM) != RocksDB.NOT_FOUND;
  }

  private void remove(Header header, int id) throws RocksDBException {
    batch.delete(key(header.user, id));
    batched.put(row(header.user, id), false);
    header.held--;
    if (id > header.readUpTo) header.unread--;
  }

  @Override
  public void endRun() {
    try {
      for (Header header : changed) batch.put(key(header.user, HEADER), header.encode());
      db.write(withoutLog, batch);
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
    batch.clear();
    batched.clear();
    changed.clear();
  }

  /** Any thread may read. */
  static byte[] read(RocksDB db, byte[] bytes) throws RocksDBException {
    ByteBuffer command = ByteBuffer.wrap(bytes);
    Method method = METHODS[command.get()];
    byte[] header = key(command.getInt(), HEADER);
    if (method == Method.UNREAD) {
      byte[] unread = new byte[Integer.BYTES];
      db.get(header, unread);
      return unread;
    }
    try (RocksIterator rows = db.newIterator()) {
      rows.seek(header);
      if (!rows.isValid() || !Arrays.equals(rows.key(), header)) return new byte[Integer.BYTES];
      ByteBuffer counts = ByteBuffer.wrap(rows.value());
      int wanted = Math.min(command.getInt(), counts.getInt(Integer.BYTES));
      int readUpTo = counts.getInt(2 * Integer.BYTES);
      byte[][] bodies = new byte[wanted][];
      int[] ids = new int[wanted];
      int length = Integer.BYTES;
      for (int i = 0; i < wanted; i++) {
        rows.next();
        ids[i] = HEADER - ByteBuffer.wrap(rows.key()).getInt(Integer.BYTES);
        bodies[i] = rows.value();
        length += Integer.BYTES + 1 + Integer.BYTES + bodies[i].length;
      }
      ByteBuffer page = ByteBuffer.allocate(length).putInt(wanted);
      for (int i = 0; i < wanted; i++) {
        page.putInt(ids[i]).put((byte) (ids[i] <= readUpTo ? 1 : 0));
        page.putInt(bodies[i].length).put(bodies[i]);
      }
      return page.array();
    }
  }

  /** Decodes the reply to a list. */
  static List<Client.Message> page(ByteBuffer reply) {
    List<Client.Message> page = new ArrayList<>();
    for (int left = reply.getInt(); left > 0; left--) {
      int id = reply.getInt();
      boolean read = reply.get() == 1;
      int length = reply.getInt();
      page.add(new Client.Message(id, read, reply.slice(reply.position(), length)));
      reply.position(reply.position() + length);
    }
    return page;
  }

  private static long row(int user, int id) {
    return (long) user << 32 | (HEADER - id);
  }

  private static byte[] key(int user, int id) {
    return ByteBuffer.allocate(Long.BYTES).putLong(row(user, id)).array();
  }
}
