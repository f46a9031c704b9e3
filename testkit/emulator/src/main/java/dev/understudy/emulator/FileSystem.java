package dev.understudy.emulator;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One flat directory: as processes see it, as last synced, and the changes in between. */
final class FileSystem {
  final TreeMap<String, StoredFile> files = new TreeMap<>();

  private final TreeMap<String, StoredFile> synced = new TreeMap<>();
  private final List<Change> unsynced = new ArrayList<>();

  /** A creation has no old name, and a deletion no new one. */
  private record Change(@Nullable String from, @Nullable String to, StoredFile file) {
    void applyTo(TreeMap<String, StoredFile> directory) {
      if (from != null) {
        directory.remove(from, file);
      }
      if (to != null) {
        directory.put(to, file);
      }
    }
  }

  StoredFile open(String name) {
    StoredFile file = files.get(name);
    if (file == null) {
      file = new StoredFile();
      change(new Change(null, name, file));
    }
    return file;
  }

  /** Renames a file, or deletes it if there is no new name. Says whether it was there. */
  boolean move(String from, @Nullable String to) {
    StoredFile file = files.get(from);
    if (file != null) {
      change(new Change(from, to, file));
    }
    return file != null;
  }

  void sync() {
    unsynced.forEach(change -> change.applyTo(synced));
    unsynced.clear();
  }

  /** Syncs the directory and every file. */
  void flush() {
    sync();
    files.values().forEach(StoredFile::sync);
  }

  /** Keeps a prefix of the unsynced changes, as a journal would, or at times any of them. */
  void losePower(SeededRandom random) {
    if (random.nextInt(4) == 0) {
      unsynced.removeIf(change -> random.nextBoolean());
    } else {
      unsynced.subList(random.nextInt(unsynced.size() + 1), unsynced.size()).clear();
    }
    sync();
    files.clear();
    files.putAll(synced);
    files.values().forEach(file -> file.loseUnsynced(random));
  }

  FileSystem copy() {
    FileSystem copy = new FileSystem();
    IdentityHashMap<StoredFile, StoredFile> copies = new IdentityHashMap<>();
    synced.forEach(
        (name, file) -> copy.synced.put(name, copies.computeIfAbsent(file, StoredFile::copy)));
    copy.files.putAll(copy.synced);
    for (Change change : unsynced) {
      copy.change(
          new Change(
              change.from(), change.to(), copies.computeIfAbsent(change.file(), StoredFile::copy)));
    }
    return copy;
  }

  private void change(Change change) {
    change.applyTo(files);
    unsynced.add(change);
  }
}
