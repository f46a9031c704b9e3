package dev.understudy.rocks;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.understudy.runtime.Natives;
import dev.understudy.runtime.SetupException;
import dev.understudy.runtime.disk.DurableFiles;
import dev.understudy.state.DiskStore;
import dev.understudy.state.engine.Owner;
import dev.understudy.state.runs.StoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;

/**
 * Rewrites a loop's RocksDB stores as its disk store, before the loop starts.
 *
 * <p>One file decides what a start does after a crash. Until {@link #DONE} exists the old stores
 * are untouched, and it begins anew. From then on it only clears them away, and then gives that
 * file its real name.
 */
public final class Migration {
  static final String DONE = StoreFiles.LIST + ".migrated";

  /** In an old store that has more than was taken from it, and is therefore not deleted. */
  private static final String KEEP = "KEEP";

  private final Path loop;
  private final Consumer<String> log;
  private Owner owner = Owner.UNKNOWN;
  private @Nullable FileChannel file;
  private String fileName = "";

  private Migration(Path loop, Consumer<String> log) {
    this.loop = loop;
    this.log = log;
  }

  /**
   * Does nothing unless the directory has such stores.
   *
   * @throws SetupException if it cannot, in which case nothing is lost
   */
  public static void run(Path loop, Consumer<String> log) {
    if (StoreDirectories.in(loop).isEmpty() && !DurableFiles.exists(loop.resolve(DONE))) {
      return;
    }
    try (FileChannel lock = FileChannel.open(loop.resolve("lock"), CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        throw new SetupException("the data directory " + loop + " is in use by another process");
      }
      new Migration(loop, log).migrate();
    } catch (IOException | DiskStore.Failure failure) {
      throw new SetupException(
          "cannot rewrite the disk store in %s, which needs as much room again: %s"
              .formatted(loop, failure.getMessage()),
          failure);
    }
  }

  private void migrate() throws IOException {
    if (DurableFiles.exists(loop.resolve(StoreFiles.LIST))) {
      throw new SetupException(
          loop + " has a disk store, and also that of an earlier release. Move one of them away");
    }
    if (!DurableFiles.exists(loop.resolve(DONE))) {
      log.accept("Rewriting the disk store of an earlier release in " + loop);
      try {
        rewrite();
      } finally {
        closeFile();
        if (!DurableFiles.exists(loop.resolve(DONE))) {
          deleteRuns();
        }
      }
    }
    DurableFiles.sync(loop);
    for (Path store : StoreDirectories.in(loop)) {
      if (DurableFiles.exists(store.resolve(KEEP))) {
        Path kept = Directories.setAside(store);
        log.accept(store + " is kept as " + kept + ". Delete that once all partitions are whole.");
      } else {
        Directories.delete(store);
      }
    }
    DurableFiles.sync(loop);
    Files.move(loop.resolve(DONE), loop.resolve(StoreFiles.LIST));
    DurableFiles.sync(loop);
  }

  private void rewrite() throws IOException {
    deleteRuns();
    Natives.load("RocksDB", Migration::loadRocksDb);
    StoreFiles target = new StoreFiles(this::append, System.currentTimeMillis());
    List<Path> stores = StoreDirectories.in(loop);
    for (Path store : stores) {
      if (StoreDirectories.isReplaced(store, stores)) {
        keep(store, "a mended store has taken its place");
      } else if (!Directories.tables(store).isEmpty()) {
        copy(store, target);
      }
    }
    syncFile();
    DurableFiles.sync(loop);
    DurableFiles.replace(loop.resolve(DONE), target.list(owner));
  }

  /** What is damaged is left out, so the node copies it from its peers. */
  private void copy(Path store, StoreFiles target) throws IOException {
    try (RocksReader reader = new RocksReader(store)) {
      if (reader.countTables() < Directories.tables(store).size()) {
        keep(store, "it has tables that it does not list, as a crash leaves");
      }
      for (Map.Entry<Integer, RocksReader.Found> state : reader.states().entrySet()) {
        admit(state.getValue().label().owner(), store);
        try {
          reader.copy(state.getValue(), target);
        } catch (DiskStore.Failure failure) {
          target.abandonState();
          keep(store, "partition " + state.getKey() + " is damaged: " + damageIn(failure));
        }
      }
    } catch (DiskStore.Failure failure) {
      keep(store, "it is damaged: " + damageIn(failure));
    }
  }

  private static String damageIn(DiskStore.Failure failure) {
    if (!failure.isDamage()) {
      throw failure;
    }
    return String.valueOf(failure.getMessage());
  }

  private void admit(Owner found, Path store) {
    if (found.cluster() != 0 && owner.cluster() != 0 && !found.equals(owner)) {
      throw new SetupException(
          "%s was written by %s, but other states there by %s".formatted(store, found, owner));
    }
    owner = found.cluster() == 0 ? owner : found;
  }

  private void keep(Path store, String reason) throws IOException {
    log.accept("Not all of " + store + " can be used: " + reason);
    DurableFiles.replace(store.resolve(KEEP), new byte[0]);
  }

  private void append(String name, byte[] bytes, int length) throws IOException {
    if (file == null || !name.equals(fileName)) {
      syncFile();
      file = FileChannel.open(loop.resolve(name), CREATE_NEW, WRITE);
      fileName = name;
    }
    for (ByteBuffer rest = ByteBuffer.wrap(bytes, 0, length); rest.hasRemaining(); ) {
      file.write(rest);
    }
  }

  private void syncFile() throws IOException {
    if (file != null) {
      file.force(false);
    }
    closeFile();
  }

  private void closeFile() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private void deleteRuns() throws IOException {
    for (String name : Directories.names(loop)) {
      if (StoreFiles.isOfRuns(name)) {
        Files.delete(loop.resolve(name));
      }
    }
  }

  private static void loadRocksDb(Path directory) {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
