package dev.understudy.runtime.faults;

import dev.understudy.runtime.disk.Storage;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how to undo what has not been synced. Writes do reach the page cache, so that a killed
 * process keeps them as it should, and only a power loss takes them back.
 */
final class Unsynced {
  private static final int SECTOR_BYTES = 512;

  private final Path directory;

  /** Links to deleted and replaced files, which come back if the directory was not synced. */
  private final Path attic;

  private final Map<String, Writes> files = new HashMap<>();
  private final ArrayDeque<NameChange> nameChanges = new ArrayDeque<>();
  private long changeCount;

  /** The name {@code to} was made out of {@code from}. A null is a file's creation or deletion. */
  private record NameChange(
      long number,
      @Nullable String from,
      @Nullable String to,
      @Nullable Path lostFile,
      @Nullable Writes lostWrites) {}

  private record Write(long position, byte[] old, int length) {}

  /** One file's writes since its last sync. */
  static final class Writes {
    private final ArrayDeque<Write> newestFirst = new ArrayDeque<>();

    void note(long position, byte[] old, int length) {
      newestFirst.push(new Write(position, old, length));
    }

    void onSynced() {
      newestFirst.clear();
    }

    /** Half of the files lose everything. The rest are torn: each sector has an even chance. */
    private void lose(Path path, RandomGenerator random) throws IOException {
      if (newestFirst.isEmpty() || !Files.exists(path)) {
        return;
      }
      boolean torn = random.nextBoolean();
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        for (Write write : newestFirst) {
          byte[] before = Arrays.copyOf(write.old(), write.length());
          for (int at = 0, count; at < before.length; at += count) {
            count =
                (int)
                    Math.min(
                        before.length - at, SECTOR_BYTES - (write.position() + at) % SECTOR_BYTES);
            if (!torn || random.nextBoolean()) {
              file.seek(write.position() + at);
              file.write(before, at, count);
            }
          }
          if (!torn && write.old().length < write.length()) {
            file.setLength(write.position() + write.old().length);
          }
        }
      }
    }
  }

  Unsynced(Path directory) {
    this.directory = directory;
    attic = directory.resolve("unsynced");
  }

  /** Clears what a killed process left. */
  void start() {
    try (var left = Files.newDirectoryStream(Files.createDirectories(attic))) {
      for (Path file : left) {
        Files.delete(file);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  Writes beforeOpen(String name) {
    if (!Files.exists(directory.resolve(name))) {
      nameChanges.add(new NameChange(++changeCount, null, name, null, null));
    }
    return files.computeIfAbsent(name, absent -> new Writes());
  }

  void rename(String from, String to, Storage storage) throws IOException {
    Path replaced = keep(to);
    storage.rename(from, to);
    nameChanges.add(new NameChange(++changeCount, from, to, replaced, files.remove(to)));
    moveWrites(from, to);
  }

  void delete(String name, Storage storage) throws IOException {
    Path deleted = keep(name);
    storage.delete(name);
    nameChanges.add(new NameChange(++changeCount, name, null, deleted, files.remove(name)));
  }

  private @Nullable Path keep(String name) throws IOException {
    Path file = directory.resolve(name);
    return Files.exists(file)
        ? Files.createLink(attic.resolve(Long.toString(++changeCount)), file)
        : null;
  }

  private void moveWrites(String from, String to) {
    Writes moved = files.remove(from);
    if (moved != null) {
      files.put(to, moved);
    }
  }

  long directoryChanges() {
    return changeCount;
  }

  void onDirectorySynced(long throughChange) throws IOException {
    while (!nameChanges.isEmpty() && nameChanges.element().number() <= throughChange) {
      Path kept = nameChanges.remove().lostFile();
      if (kept != null) {
        Files.delete(kept);
      }
    }
  }

  /** A file system's journal keeps some first part of the directory's changes. */
  void lose(RandomGenerator random) throws IOException {
    int surviving = random.nextBoolean() ? 0 : random.nextInt(nameChanges.size() + 1);
    while (nameChanges.size() > surviving) {
      undo(nameChanges.removeLast());
    }
    for (Map.Entry<String, Writes> file : files.entrySet()) {
      file.getValue().lose(directory.resolve(file.getKey()), random);
    }
  }

  private void undo(NameChange change) throws IOException {
    String from = change.from();
    String to = change.to();
    if (from != null && to != null) {
      Files.move(directory.resolve(to), directory.resolve(from), StandardCopyOption.ATOMIC_MOVE);
      moveWrites(to, from);
    } else if (to != null) {
      Files.deleteIfExists(directory.resolve(to));
      files.remove(to);
    }
    String lostName = to != null ? to : Objects.requireNonNull(from);
    if (change.lostFile() != null) {
      Files.move(change.lostFile(), directory.resolve(lostName));
      files.put(lostName, Objects.requireNonNullElseGet(change.lostWrites(), Writes::new));
    }
  }
}
