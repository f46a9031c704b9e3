package dev.understudy.emulator;

import dev.understudy.env.BlockingReads;
import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Space;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process's view of its machine's drive. */
final class EmulatedDisk implements Disk {
  private final EmulatedProcess process;
  private final Machine machine;
  private final Drive drive;
  private final TreeMap<String, Long> filesAtStart = new TreeMap<>();
  private final Map<Lane, DiskLane> lanes = new EnumMap<>(Lane.class);

  EmulatedDisk(EmulatedProcess process) {
    this.process = process;
    machine = process.machine;
    drive = machine.drive();
    drive
        .list()
        .forEach(
            (path, length) -> {
              String name = path.substring(path.lastIndexOf('/') + 1);
              if (path.equals(pathOf(name))) {
                filesAtStart.put(name, length);
              }
            });
    for (Lane lane : Lane.values()) {
      lanes.put(lane, new DiskLane(process));
    }
  }

  @Override
  public TreeMap<String, Long> filesAtStart() {
    return new TreeMap<>(filesAtStart);
  }

  @Override
  public DiskFile openSequential(String name, Lane lane) {
    Handle handle = openHandle(name, lane);
    handle.sequential = true;
    return handle;
  }

  @Override
  public DiskFile open(String name, Lane lane) {
    return openHandle(name, lane);
  }

  private String pathOf(String name) {
    return process.directory + name;
  }

  private Handle openHandle(String name, Lane lane) {
    Handle handle = new Handle(pathOf(name), lane(lane));
    handle.lane.submit(
        new DiskLane.Operation(0, false, failure -> {}) {
          @Override
          void begin() {
            handle.file = drive.files.open(handle.name);
          }
        });
    return handle;
  }

  @Override
  public BlockingReads blockingReads() {
    return new BlockingReads() {
      @Override
      public int read(String name, long position, byte[] into, int offset, int length)
          throws IOException {
        process.workers.delay();
        process.workers.block(machine.blockingReadNanos);
        if (drive.failsRead(pathOf(name), position, length)) {
          throw new IOException("Input/output error");
        }
        byte[] bytes = drive.readBlocking(pathOf(name), position, length);
        System.arraycopy(bytes, 0, into, offset, bytes.length);
        return bytes.length;
      }

      @Override
      public BlockingReads direct() {
        return this;
      }

      @Override
      public boolean areSlow() {
        return machine.workerDelayNanos + machine.blockingReadNanos > 0
            || process.rarely("a read counts as slow");
      }
    };
  }

  @Override
  public void rename(String from, String to, Lane lane, Completion done) {
    lane(lane)
        .submit(
            new DiskLane.Operation(0, false, done) {
              @Override
              void begin() throws IOException {
                if (to.equals(drive.frozenName)) {
                  throw new IOException("Input/output error");
                } else if (!drive.files.move(pathOf(from), pathOf(to))) {
                  throw new IOException(from + ": no such file");
                }
              }
            });
  }

  @Override
  public void delete(String name, Lane lane, Completion done) {
    lane(lane)
        .submit(
            new DiskLane.Operation(0, false, done) {
              @Override
              void begin() {
                drive.files.move(pathOf(name), null);
              }
            });
  }

  @Override
  public void syncDirectory(Lane lane, Completion done) {
    lane(lane)
        .submit(
            new DiskLane.Operation(0, true, done) {
              @Override
              void finish() {
                drive.files.sync();
              }
            });
  }

  @Override
  public void moveBallast(long bytes, Completion done) {
    lane(Lane.BULK).submit(new DiskLane.Operation(bytes, false, done) {});
  }

  @Override
  public @Nullable Space space() {
    return drive.space();
  }

  private DiskLane lane(Lane lane) {
    return Objects.requireNonNull(lanes.get(lane));
  }

  private final class Handle implements DiskFile {
    final String name;
    final DiskLane lane;
    @Nullable StoredFile file;
    boolean sequential;
    long writtenEnd;

    Handle(String name, DiskLane lane) {
      this.name = name;
      this.lane = lane;
    }

    @Override
    public void write(long position, byte[] bytes, int length, Completion done) {
      lane.submit(new Write(position, bytes, length, false, done));
    }

    @Override
    public void writeAndSync(long position, byte[] bytes, int length, Completion done) {
      lane.submit(new Write(position, bytes, length, true, done));
    }

    @Override
    public void sync(Completion done) {
      writeAndSync(0, new byte[0], 0, done);
    }

    @Override
    public void read(
        long position, int length, Consumer<byte[]> then, Consumer<IOException> failed) {
      byte[][] result = new byte[1][];
      Completion done =
          failure -> {
            if (failure == null) {
              then.accept(result[0]);
            } else {
              failed.accept(failure);
            }
          };
      lane.submit(
          new DiskLane.Operation(0, false, done) {
            @Override
            void begin() throws IOException {
              if (drive.failsRead(name, position, length)) {
                throw new IOException("Input/output error");
              }
              result[0] = opened().read(position, length);
              bytes = result[0].length;
            }
          });
    }

    @Override
    public void close() {
      lane.submit(
          new DiskLane.Operation(0, false, failure -> {}) {
            @Override
            void begin() {
              file = null;
            }
          });
    }

    private StoredFile opened() throws IOException {
      if (file == null) {
        throw new IOException(name + " is closed");
      }
      return file;
    }

    private final class Write extends DiskLane.Operation {
      private final long position;
      private final byte[] source;
      private final int length;

      Write(long position, byte[] source, int length, boolean syncs, Completion done) {
        super(length, syncs, done);
        this.position = position;
        this.source = source;
        this.length = length;
        if (sequential && length > 0) {
          boolean follows = position <= writtenEnd && position >= writtenEnd - OVERLAP_BYTES;
          if (!follows || position + length < writtenEnd) {
            throw new IllegalStateException(name + " is not written in order, at " + position);
          }
          writtenEnd = position + length;
        }
      }

      @Override
      void begin() throws IOException {
        StoredFile target = opened();
        machine.record(position << 24 ^ length);
        long room = Math.max(0, target.length() - position);
        if (length > room && !drive.mayGrowBy(length - room)) {
          target.write(position, source, (int) room);
          throw new IOException(name + ": no space left on device");
        }
        if (sequential && drive.spoilsDirectWrite(name, target, position)) {
          throw new IOException(name + ": input/output error");
        }
        target.write(position, source, length);
        drive.onWritten(name, position, length);
      }

      @Override
      void finish() throws IOException {
        if (!syncs) {
          return;
        }
        if (drive.failsSync()) {
          opened().loseUnsynced(machine.random);
          throw new IOException(name + ": input/output error");
        }
        opened().sync();
      }
    }
  }
}
