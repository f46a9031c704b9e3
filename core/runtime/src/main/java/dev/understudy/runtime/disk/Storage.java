package dev.understudy.runtime.disk;

import dev.understudy.env.BlockingReads;
import java.io.Closeable;
import java.io.IOException;
import java.util.TreeMap;

/** The blocking operations beneath a {@link Disk}. Each lane calls them from its own thread. */
public interface Storage extends Closeable {
  /** The files as they were when the directory was locked, with their lengths. */
  TreeMap<String, Long> filesAtStart();

  /** Opens a file, creating it if it is absent. */
  Handle open(String name) throws IOException;

  /** See {@link dev.understudy.env.Disk#openSequential}. */
  default Handle openSequential(String name) throws IOException {
    return open(name);
  }

  /** See {@link dev.understudy.env.Disk#blockingReads}. */
  BlockingReads blockingReads();

  void rename(String from, String to) throws IOException;

  void delete(String name) throws IOException;

  void syncDirectory() throws IOException;

  /** What its file system has left, or -1 if that does not say. */
  long freeBytes();

  /** The size of all its files, also of those in subdirectories. */
  long usedBytes() throws IOException;

  /** An open file. */
  interface Handle extends Closeable {
    void write(long position, byte[] bytes, int length) throws IOException;

    void sync() throws IOException;

    /** Reads up to {@code length} bytes: fewer only at the end of the file. */
    byte[] read(long position, int length) throws IOException;
  }

  /** One of the ways to open a file. */
  interface Opener {
    Handle open() throws IOException;
  }
}
