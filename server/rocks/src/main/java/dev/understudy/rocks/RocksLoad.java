package dev.understudy.rocks;

import dev.understudy.state.DiskStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Rows that are written once, as finished table files, which RocksDB then links into its lowest
 * free level. Through the memtable they would be written again by each level's compaction.
 */
final class RocksLoad implements DiskStore.Load {
  /** RocksDB leaves files with this start alone. */
  private static final String PREFIX = "load-";

  private static final long FILE_BYTES = 64 << 20;

  /** What a sync of the log can find ahead of it in the disk's queue. */
  private static final long SYNC_BYTES = 256 << 10;

  private final Path directory;
  private final String name;
  private final Options options;
  private final Consumer<List<String>> ingest;
  private final List<String> files = new ArrayList<>();
  private @Nullable SstFileWriter writer;
  private long fileBytes;

  RocksLoad(Path directory, long number, Options options, Consumer<List<String>> ingest) {
    this.directory = directory;
    this.name = PREFIX + number + "-";
    this.options = options;
    this.ingest = ingest;
  }

  /** Deletes what the loads of earlier boots left. */
  static void deleteLeftovers(Path directory) throws IOException {
    try (var leftovers = Files.newDirectoryStream(directory, PREFIX + "*")) {
      for (Path file : leftovers) {
        Files.delete(file);
      }
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    try {
      if (writer == null) {
        try (EnvOptions writing = new EnvOptions().setBytesPerSync(SYNC_BYTES)) {
          writer = new SstFileWriter(writing, options);
        }
        files.add(directory.resolve(name + files.size()).toString());
        writer.open(files.get(files.size() - 1));
      }
      writer.put(key, value);
    } catch (RocksDBException e) {
      throw new DiskStore.Failure(false, e);
    }
    fileBytes += key.length + value.length;
    if (fileBytes >= FILE_BYTES) {
      seal();
    }
  }

  @Override
  public void seal() {
    try (SstFileWriter full = writer) {
      writer = null;
      fileBytes = 0;
      if (full != null) {
        full.finish();
      }
    } catch (RocksDBException e) {
      throw new DiskStore.Failure(false, e);
    }
  }

  @Override
  public void commit() {
    if (!files.isEmpty()) {
      ingest.accept(files);
    }
  }

  @Override
  public void discard() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
    // The next boot deletes a file that cannot be deleted now.
    files.forEach(file -> Path.of(file).toFile().delete());
  }
}
