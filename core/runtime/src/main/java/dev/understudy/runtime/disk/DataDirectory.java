package dev.understudy.runtime.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.understudy.env.BlockingReads;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.SetupException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** A real directory, locked against other processes for as long as it is open. */
public final class DataDirectory implements Storage {
  private static final String LOCK = "lock";
  public static final String PROBE = "probe";

  /** The JDK copies through a native buffer as large as the transfer, and keeps it per thread. */
  private static final int TRANSFER_BYTES = 1 << 20;

  private final Path path;
  private final Object fileKey;
  private final FileChannel lock;
  private final TreeMap<String, Long> filesAtStart = new TreeMap<>();
  private final Set<FileChannel> openFiles = ConcurrentHashMap.newKeySet();
  private final SharedReads reads = new SharedReads(this::routeTo, false);
  private volatile boolean takesDirectWrites;

  /** By which its files are reached. */
  private volatile Path route;

  private DataDirectory(Path path, Object fileKey, FileChannel lock) throws IOException {
    this.path = path;
    route = path;
    this.fileKey = fileKey;
    this.lock = lock;
    try (var files = Files.newDirectoryStream(path)) {
      for (Path file : files) {
        // A failure must not leave the file out: it would count as lost.
        BasicFileAttributes found = Files.readAttributes(file, BasicFileAttributes.class);
        if (found.isRegularFile()) {
          filesAtStart.put(file.getFileName().toString(), found.size());
        }
      }
    } catch (DirectoryIteratorException failure) {
      throw failure.getCause();
    }
    filesAtStart.remove(LOCK);
  }

  public static DataDirectory lock(Path path) {
    try {
      DurableFiles.createDirectories(path);
      Object fileKey = fileKeyOf(path);
      FileChannel lock = FileChannel.open(path.resolve(LOCK), CREATE, WRITE);
      if (lock.tryLock() == null) {
        lock.close();
        throw new SetupException("the data directory " + path + " is in use by another process");
      }
      return new DataDirectory(path, fileKey, lock);
    } catch (OverlappingFileLockException held) {
      throw new SetupException("the data directory " + path + " is in use by this process", held);
    } catch (IOException failure) {
      throw new SetupException("cannot use " + path + " as a data directory: " + failure, failure);
    }
  }

  static Object fileKeyOf(Path path) throws IOException {
    return Files.getAttribute(path, "fileKey");
  }

  /** See {@link RealEnvironment#holdDirectory}. */
  public Path hold() {
    try {
      route = HeldDirectories.hold(path, fileKey);
      return route;
    } catch (IOException failure) {
      throw new SetupException("cannot hold " + path + " open: " + failure, failure);
    }
  }

  /** Spells the files in a message as the operator knows them. */
  public String withPlainPaths(String message) {
    return message.replace(route + "/", path + "/");
  }

  /** Halts if the path has come to lead elsewhere. What is there was neither locked nor read. */
  public void requireInPlace() throws IOException {
    if (!fileKeyOf(path).equals(fileKey)) {
      throw new Halt(
          path
              + " is no longer the directory that this process started on, as when a volume is"
              + " mounted late. Start it again.");
    }
  }

  private Path resolve(String name) throws IOException {
    requireInPlace();
    return route.resolve(name);
  }

  @Override
  public TreeMap<String, Long> filesAtStart() {
    return new TreeMap<>(filesAtStart);
  }

  @Override
  public Handle open(String name) throws IOException {
    return new OpenFile(track(FileChannel.open(resolve(name), CREATE, READ, WRITE)));
  }

  @Override
  public Handle openSequential(String name) throws IOException {
    // A refusal is not remembered, as a full disk gives one too.
    if (!takesDirectWrites && !DirectFile.worksAt(resolve(PROBE))) {
      return open(name);
    }
    takesDirectWrites = true;
    reads.allowDirect();
    return new DirectFile(track(DirectFile.open(resolve(name))));
  }

  private FileChannel track(FileChannel channel) {
    openFiles.removeIf(file -> !file.isOpen());
    openFiles.add(channel);
    return channel;
  }

  @Override
  public BlockingReads blockingReads() {
    return reads;
  }

  private Path routeTo(String name) {
    return route.resolve(name);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(resolve(from), route.resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(resolve(name));
    reads.forget(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    requireInPlace();
    DurableFiles.sync(route);
  }

  @Override
  public long freeBytes() {
    // Both give 0 when they fail.
    File directory = route.toFile();
    return directory.getTotalSpace() == 0 ? -1 : directory.getUsableSpace();
  }

  @Override
  public long usedBytes() throws IOException {
    long[] total = {0};
    Files.walkFileTree(
        route.resolve("."),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            total[0] += attributes.size();
            return FileVisitResult.CONTINUE;
          }

          /** Files come and go meanwhile. */
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException gone) {
            return FileVisitResult.CONTINUE;
          }
        });
    return total[0];
  }

  @Override
  public void close() throws IOException {
    for (FileChannel file : openFiles) {
      file.close();
    }
    reads.close();
    lock.close();
  }

  private static final class OpenFile implements Handle {
    private final FileChannel channel;

    OpenFile(FileChannel channel) {
      this.channel = channel;
    }

    @Override
    public void write(long position, byte[] bytes, int length) throws IOException {
      for (int done = 0; done < length; ) {
        done +=
            channel.write(
                ByteBuffer.wrap(bytes, done, Math.min(TRANSFER_BYTES, length - done)),
                position + done);
      }
    }

    /** This is fdatasync, which covers the file's length too. */
    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
      byte[] bytes = new byte[(int) Math.max(0, Math.min(length, channel.size() - position))];
      for (int done = 0; done < bytes.length; ) {
        int count =
            channel.read(
                ByteBuffer.wrap(bytes, done, Math.min(TRANSFER_BYTES, bytes.length - done)),
                position + done);
        if (count < 0) {
          return Arrays.copyOf(bytes, done);
        }
        done += count;
      }
      return bytes;
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
