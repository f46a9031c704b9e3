package dev.understudy.cli.backup.storage;

import dev.understudy.cli.options.LocalPath;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The files of one backup, by their paths under a root. Any thread may call it. */
public interface Storage extends Closeable {
  /** Takes what an operator has typed. Nothing is read yet. */
  static Storage at(String place) {
    return place.startsWith(Bucket.SCHEME)
        ? new BucketStorage(Bucket.at(place, System.getenv()))
        : new LocalStorage(LocalPath.parse(place));
  }

  /** An archive that is open for appending. */
  interface Appender extends Closeable {
    /** It does not wait for the network. */
    void write(byte[] bytes) throws IOException;

    /** Makes at least so many bytes durable, and then replaces the file that tells their end. */
    void sync(long bytes, byte[] end) throws IOException;

    /** How long to wait between two syncs. */
    long pauseMillis();
  }

  Path root();

  /** Comes before any change. It returns a private directory on this machine, for drafts. */
  Path beginWriting() throws IOException;

  boolean exists(Path file);

  long size(Path file) throws IOException;

  List<Path> list() throws IOException;

  InputStream open(Path file, long offset) throws IOException;

  /** The file on this machine, for random reads. It lasts until this is closed. */
  Path local(Path file) throws IOException;

  /** Tells the manifest that {@link #open} would give from any that replaces it. */
  Object identityOf(Path manifest) throws IOException;

  /** Moves a draft here. It is durable after the next {@link #sync} or {@link #commit}. */
  void put(Path draft, Path file) throws IOException;

  void sync() throws IOException;

  /** Replaces a manifest durably, all at once. */
  void replace(Path manifest, byte[] bytes) throws IOException;

  /** The same, once it is sure that those files are durable. */
  void commit(Path manifest, byte[] bytes, Set<Path> files) throws IOException;

  void remove(Path manifest) throws IOException;

  /** Before a new backup is saved: the other files whose names are a backup's no longer count. */
  void giveUpAllBut(Set<Path> kept, Predicate<String> isOfABackup) throws IOException;

  /** After a commit: deletes the other files whose names are a backup's. */
  void deleteAllBut(Set<Path> kept, Predicate<String> isOfABackup) throws IOException;

  /** Drops what follows so many bytes. */
  Appender append(Path archive, Path endFile, long bytes) throws IOException;

  /** Fails if any of those is gone. */
  void verify(Set<Path> files) throws IOException;

  /** How long a running archive waits before it verifies its files again. */
  Duration verifyPause();

  /** Keeps the manifest from being replaced. It is null while that is being done. */
  @Nullable Closeable tryToRead(Path manifest) throws IOException;

  /** Null while it is being read. */
  @Nullable Closeable tryToReplace(Path manifest) throws IOException;
}
