package dev.understudy.rocks;

import dev.understudy.state.DiskStore;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.StoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Reads one RocksDB without changing it. Its methods throw {@link DiskStore.Failure}. */
final class RocksReader implements AutoCloseable {
  private static final int OPEN_FILES = 256;
  private static final long READ_AHEAD_BYTES = 1 << 20;

  private final Options options;
  private final RocksDB db;

  /** A partition's state. */
  record Found(int area, RocksKeys.Label label) {}

  private interface Visitor {
    void visit(byte[] key, byte[] value) throws IOException;
  }

  RocksReader(Path directory) throws IOException {
    if (Directories.hasLostManifest(directory)) {
      throw damage("its file CURRENT names no manifest");
    }
    options = new Options().setMaxOpenFiles(OPEN_FILES);
    try {
      db = RocksDB.openReadOnly(options, directory.toString());
    } catch (RocksDBException e) {
      options.close();
      throw Failures.of(e);
    }
  }

  /** RocksDB looks for most tables only when it reads them, and then blames the disk. */
  int countTables() {
    List<LiveFileMetaData> tables = db.getLiveFilesMetaData();
    for (LiveFileMetaData table : tables) {
      if (Files.notExists(Path.of(table.path(), table.fileName()))) {
        throw damage("its table " + table.fileName() + " is missing");
      }
    }
    return tables.size();
  }

  /** Of a partition's two areas the later counts. An unfinished copy is at the empty position. */
  TreeMap<Integer, Found> states() throws IOException {
    TreeMap<Integer, Found> states = new TreeMap<>();
    scan(
        RocksKeys.position(0),
        RocksKeys.position(Integer.MAX_VALUE),
        (key, value) -> {
          Found found = new Found(RocksKeys.areaOf(key), RocksKeys.decodeLabel(value));
          Found other = states.get(RocksKeys.partitionOf(found.area));
          Position known = other == null ? Position.EMPTY : other.label.position();
          if (found.label.position().index() >= Math.max(1, known.index())) {
            states.put(RocksKeys.partitionOf(found.area), found);
          }
        });
    return states;
  }

  void copy(Found state, StoreFiles target) throws IOException {
    byte[][] group = {{}};
    scan(
        RocksKeys.beforeRows(state.area),
        RocksKeys.beforeRows(state.area + 1),
        (row, value) -> {
          int start = RocksKeys.groupLength(row);
          if (!Arrays.equals(row, 0, start, group[0], 0, group[0].length)) {
            group[0] = Arrays.copyOf(row, start);
            target.group(RocksKeys.nameOf(row));
          }
          target.row(Arrays.copyOfRange(row, start, row.length), value);
        });
    target.endState(RocksKeys.partitionOf(state.area), state.label.position(), idsOf(state));
  }

  private byte[] idsOf(Found state) {
    try {
      byte[] ids = db.get(RocksKeys.ids(state.area));
      if (ids == null) {
        throw damage("its request ids are missing");
      }
      return ids;
    } catch (RocksDBException e) {
      throw Failures.of(e);
    }
  }

  private void scan(byte[] from, byte[] end, Visitor visitor) throws IOException {
    try (Slice bound = new Slice(end);
        ReadOptions once = new ReadOptions();
        RocksIterator rows =
            db.newIterator(
                once.setIterateUpperBound(bound)
                    .setFillCache(false)
                    .setReadaheadSize(READ_AHEAD_BYTES))) {
      for (rows.seek(from); rows.isValid(); rows.next()) {
        visitor.visit(rows.key(), rows.value());
      }
      rows.status();
    } catch (RocksDBException e) {
      throw Failures.of(e);
    }
  }

  private static DiskStore.Failure damage(String what) {
    return new DiskStore.Failure(true, new IOException(what));
  }

  @Override
  public void close() {
    db.close();
    options.close();
  }
}
