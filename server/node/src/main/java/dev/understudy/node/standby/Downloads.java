package dev.understudy.node.standby;

import dev.understudy.env.Address;
import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.SpaceGauge;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.CopySettings;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.reach.MemberLocations;
import dev.understudy.state.snapshot.Frames;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fetches full copies from the source into files, a few at a time. */
final class Downloads implements Snapshots {
  /** No such file is of use to a later boot. */
  static final String FILE_PREFIX = "standby-";

  /** A node sends four at once, and its own cluster's repairs need room. */
  private static final int AT_ONCE = 3;

  private final Environment env;
  private final MemberLocations memberLocations;
  private final SpaceGauge space;
  private final String prefix;
  private final Copies copies;
  private final Set<Download> waiting = new LinkedHashSet<>();

  /** By the source's partition, of which a node may lead several children. */
  private final Map<Integer, Download> running = new HashMap<>();

  Downloads(
      Environment env, Switchboard switchboard, MemberLocations memberLocations, SpaceGauge space) {
    this.env = env;
    this.memberLocations = memberLocations;
    this.space = space;
    prefix = "%s%08x-".formatted(FILE_PREFIX, env.random().nextInt());
    copies =
        Copies.receiving(
            env, switchboard, this, new CopySettings(false, 1, Long.MAX_VALUE, AT_ONCE), prefix);
  }

  /** The task runs when it is that download's turn, which lasts until it is closed. */
  Download queue(int partition, Runnable onTurn) {
    Download download = new Download(partition, onTurn);
    waiting.add(download);
    env.atEndOfTurn(this::startMore);
    return download;
  }

  private void startMore() {
    while (running.size() < AT_ONCE) {
      Download next =
          waiting.stream()
              .filter(each -> !running.containsKey(each.partition))
              .findFirst()
              .orElse(null);
      if (next == null) {
        return;
      }
      waiting.remove(next);
      running.put(next.partition, next);
      next.onTurn.run();
    }
  }

  /** The bytes are in a spool, in the download, and then in the store. */
  @Override
  public boolean hasRoomFor(long bytes) {
    return space.hasRoomToLearn(2 * bytes);
  }

  @Override
  public void export(int partition, long minIndex, Consumer<@Nullable Export> then) {
    then.accept(null);
  }

  @Override
  public Import startImport(int partition, long index, long term) {
    Download download = Objects.requireNonNull(running.get(partition));
    download.position = new Position(index, term);
    download.ends.clear();
    return download;
  }

  /** One copy. */
  final class Download implements Import {
    Position position = Position.EMPTY;
    private final int partition;
    private final Runnable onTurn;

    /** Where each block that is yet to be read ends. */
    private final ArrayDeque<Long> ends = new ArrayDeque<>();

    private @Nullable DiskFile file;
    private long readBytes;

    private Download(int partition, Runnable onTurn) {
      this.partition = partition;
      this.onTurn = onTurn;
    }

    void fetch(long minIndex, Runnable done) {
      file = env.disk().open(prefix + partition, Disk.Lane.BULK);
      boolean[] isRetry = {false};
      Supplier<List<Address>> primaryLast =
          () -> {
            if (isRetry[0]) {
              memberLocations.doubt(partition);
            }
            isRetry[0] = true;
            List<Address> members = new ArrayList<>(memberLocations.known(partition));
            Collections.rotate(members, -1);
            return members;
          };
      copies.receive(partition, minIndex, primaryLast, false, done);
    }

    /** Each block is synced, so that no heap of dirty pages builds up ahead of the log's syncs. */
    @Override
    public void add(byte[] block, Completion done) {
      long offset = ends.isEmpty() ? 0 : ends.getLast();
      Encoder frame = new Encoder(block.length + Long.BYTES);
      Frames.append(frame, offset, out -> out.putRaw(block, 0, block.length));
      ends.add(offset + frame.length());
      Objects.requireNonNull(file).writeAndSync(offset, frame.array(), frame.length(), done);
    }

    @Override
    public void finish(Completion done) {
      done.onComplete(null);
    }

    /** The next attempt overwrites the file. */
    @Override
    public void abandon() {}

    /** As {@link Export#next}. */
    void next(Consumer<byte @Nullable []> then, Runnable failed) {
      if (ends.isEmpty()) {
        then.accept(null);
        return;
      }
      long offset = readBytes;
      readBytes = ends.remove();
      Objects.requireNonNull(file)
          .read(
              offset,
              (int) (readBytes - offset),
              frame -> unframe(frame, offset).ifPresentOrElse(then, failed),
              failure -> failed.run());
    }

    private static Optional<byte[]> unframe(byte[] frame, long offset) {
      List<byte[]> blocks = new ArrayList<>(1);
      try {
        Frames.read(
            frame,
            offset,
            (bytes, at, length) -> blocks.add(Arrays.copyOfRange(bytes, at, at + length)));
        return blocks.stream().findFirst();
      } catch (MalformedException damaged) {
        return Optional.empty();
      }
    }

    void close() {
      waiting.remove(this);
      if (running.remove(partition, this)) {
        copies.cancel(partition);
        if (file != null) {
          file.close();
          env.disk().delete(prefix + partition, Disk.Lane.BULK, harmless -> {});
        }
        env.atEndOfTurn(Downloads.this::startMore);
      }
    }
  }
}
