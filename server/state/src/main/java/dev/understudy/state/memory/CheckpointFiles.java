package dev.understudy.state.memory;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.log.StoredDeadline;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.engine.Host;
import dev.understudy.state.machine.Position;
import dev.understudy.state.memory.CheckpointSave.Job;
import dev.understudy.state.memory.CheckpointSave.Source;
import dev.understudy.state.snapshot.Frames;
import dev.understudy.state.snapshot.SnapshotWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The checkpoints in a node's directory. Of a partition's several, the highest index counts. */
final class CheckpointFiles implements StoredDeadline.Chore {
  final Packs packs;

  private final Environment env;
  private final Host.Events events;
  private final SaveQueue queue;

  /** For each partition, the checkpoints that a start would find, and those being written. */
  private final Map<Integer, List<Checkpoint>> known = new HashMap<>();

  /** Large buffers are reused, as the collector would copy each a few times during a save. */
  private final ArrayDeque<Encoder> idleBuffers = new ArrayDeque<>(0);

  private int running;
  private int moving;

  CheckpointFiles(Environment env, Host.Events events) {
    this.events = events;
    this.env = env;
    packs = new Packs(env, this::forget);
    queue = new SaveQueue(env, this::write);
  }

  /** Finds each partition's newest checkpoint. */
  void open(Consumer<TreeMap<Integer, Position>> then) {
    new PackScan(env, packs)
        .start(
            found -> {
              if (!found.stream()
                  .filter(pack -> !pack.listed.isEmpty())
                  .allMatch(pack -> events.admits(pack.owner, "The file " + pack.name))) {
                return;
              }
              TreeMap<Integer, Position> newest = new TreeMap<>();
              found.forEach(pack -> pack.users++);
              for (Pack pack : found) {
                pack.listed.forEach(checkpoint -> onDurable(note(checkpoint)));
              }
              found.forEach(packs::release);
              known
                  .keySet()
                  .forEach(partition -> newest.put(partition, current(partition).position));
              then.accept(newest);
            });
  }

  /** The checkpoint to load, of a partition that has one. */
  Checkpoint current(int partition) {
    return Objects.requireNonNull(currentIfAny(partition));
  }

  List<Checkpoint> currents() {
    return new TreeMap<>(known)
        .values().stream().flatMap(List::stream).filter(Checkpoint::isCurrent).toList();
  }

  long currentBytes(int partition) {
    Checkpoint current = currentIfAny(partition);
    return current == null ? 0 : current.bytes;
  }

  boolean isSpoilt(int partition) {
    Checkpoint current = currentIfAny(partition);
    return current != null && current.isSpoilt;
  }

  private @Nullable Checkpoint currentIfAny(int partition) {
    for (Checkpoint checkpoint : known.getOrDefault(partition, List.of())) {
      if (checkpoint.isCurrent()) {
        return checkpoint;
      }
    }
    return null;
  }

  /**
   * Saves a frozen state and releases it. If that succeeds, it is the {@link #current} checkpoint.
   *
   * @param onRoom runs when another state may be frozen
   */
  void save(int partition, Frozen frozen, Runnable onRoom, Completion done) {
    SnapshotWriter snapshot = frozen.snapshot();
    Source blocks =
        (buffer, place) -> {
          Frames.append(buffer, place, snapshot::appendNext);
          return snapshot.hasNext();
        };
    Completion ended =
        failure -> {
          frozen.release().run();
          done.onComplete(failure);
        };
    Checkpoint checkpoint = note(new Checkpoint(partition, snapshot.position()));
    queue.add(new Job(checkpoint, frozen.estimatedBytes(), blocks, ended), onRoom);
  }

  private void write(List<Job> jobs, Runnable then) {
    long bytes = jobs.stream().mapToLong(Job::estimatedBytes).sum();
    Pack pack = packs.take(bytes);
    pack.owner = events.owner();
    Encoder buffer = idleBuffers.isEmpty() ? CheckpointSave.newBuffer(bytes) : idleBuffers.pop();
    running++;
    Completion ended =
        failure -> {
          idleBuffers.push(buffer);
          if (failure != null) {
            packs.delete(pack);
          }
          jobs.forEach(job -> onEnded(job, failure));
          packs.release(pack);
          then.run();
          if (failure == null) {
            moveSparsest();
          }
          if (--running == 0) {
            idleBuffers.clear();
          }
        };
    new CheckpointSave(env, pack, jobs, buffer, ended).start();
  }

  private void onEnded(Job job, @Nullable IOException failure) {
    Checkpoint checkpoint = job.checkpoint();
    if (failure == null && !checkpoint.erased) {
      onDurable(checkpoint);
      job.done().onComplete(null);
    } else {
      forget(checkpoint);
      job.done().onComplete(failure == null ? new IOException("the state was dropped") : failure);
    }
  }

  private void onDurable(Checkpoint checkpoint) {
    Checkpoint before = currentIfAny(checkpoint.partition);
    if (before == null || before.position.index() <= checkpoint.position.index()) {
      checkpoint.setCurrent(true);
      if (before != null && before.isSpoilt) {
        // Of two at one index, a start might take either.
        forget(before);
        erase(before);
      } else if (before != null) {
        before.setCurrent(false);
        packs.review(Objects.requireNonNull(before.pack));
      }
    }
  }

  void giveBackSpace() {
    packs.beThrifty();
    moveSparsest();
  }

  /** Rids the files of all but the current checkpoints. */
  @Override
  public long begin(long lastMark) {
    packs.purge();
    moveSparsest();
    return 0;
  }

  @Override
  public boolean isDone() {
    return packs.isPurgeDone();
  }

  /** Copies what is current in a nearly dead pack, byte for byte, which needs no state loaded. */
  private void moveSparsest() {
    Pack pack = moving > 0 ? null : packs.sparsest(SaveQueue.PACK_BYTES);
    if (pack != null) {
      env.reached("checkpoints are moved out of a sparse file");
      pack.listed.stream().filter(Checkpoint::isCurrent).forEach(each -> move(pack, each));
    }
  }

  private void move(Pack pack, Checkpoint old) {
    Checkpoint moved = note(new Checkpoint(old.partition, old.position));
    moving++;
    read(
        old,
        bytes -> {
          Source copy =
              (buffer, place) -> {
                buffer.putRaw(bytes, 0, bytes.length);
                return false;
              };
          queue.add(new Job(moved, bytes.length, copy, unused -> moving--), () -> {});
        },
        failure -> {
          pack.unreadable = true;
          forget(moved);
          moving--;
        });
  }

  private void read(Checkpoint small, Consumer<byte[]> then, Consumer<IOException> failed) {
    // The lane runs this read before anything that is later done to the file.
    DiskFile file = env.disk().open(Objects.requireNonNull(small.pack).name, Lane.BULK);
    Consumer<byte[]> whole =
        bytes -> {
          if (bytes.length == small.bytes) {
            then.accept(bytes);
          } else {
            failed.accept(new IOException("the file ends early"));
          }
        };
    file.read(small.offset, Math.toIntExact(small.bytes), whole, failed);
    file.close();
  }

  /** Removes a partition's checkpoints, and stops those that are being written. */
  void erase(int partition) {
    List<Checkpoint> all = known.remove(partition);
    if (all != null) {
      all.forEach(this::erase);
    }
  }

  /** Makes the checkpoint just saved there current, and removes all that a start might prefer. */
  void eraseRivalsOf(int partition, Position position) {
    List<Checkpoint> all = List.copyOf(known.getOrDefault(partition, List.of()));
    if (!current(partition).position.equals(position)) {
      all.stream()
          .filter(each -> each.position.equals(position) && each.pack != null)
          .findFirst()
          .orElseThrow()
          .setCurrent(true);
    }
    for (Checkpoint checkpoint : all) {
      if (checkpoint.position.index() >= position.index()
          && !checkpoint.position.equals(position)) {
        forget(checkpoint);
        erase(checkpoint);
      }
    }
  }

  /** Stops the checkpoints of one position that are being written, and leaves the others. */
  void eraseUnsaved(int partition, Position position) {
    for (Checkpoint checkpoint : List.copyOf(known.getOrDefault(partition, List.of()))) {
      if (checkpoint.position.equals(position) && !checkpoint.isCurrent()) {
        forget(checkpoint);
        erase(checkpoint);
      }
    }
  }

  private void erase(Checkpoint checkpoint) {
    checkpoint.erased = true;
    checkpoint.setCurrent(false);
    if (checkpoint.pack != null && checkpoint.pack.listed.contains(checkpoint)) {
      packs.unlist(checkpoint.pack, checkpoint);
    }
  }

  /** Keeps a damaged checkpoint for the operator. It may be all that is left of the partition. */
  void setAside(int partition) {
    Checkpoint damaged = current(partition);
    Pack pack = Objects.requireNonNull(damaged.pack);
    String name = "damaged-checkpoint-" + partition;
    if (pack.listed.size() == 1) {
      packs.setAside(pack, name);
      return;
    }
    read(
        damaged,
        bytes -> {
          env.disk().delete(name, Lane.BULK, unused -> {});
          DiskFile file = env.disk().open(name, Lane.BULK);
          file.writeAndSync(0, bytes, bytes.length, unused -> {});
          file.close();
          env.disk().syncDirectory(Lane.BULK, unused -> {});
        },
        failure -> pack.unreadable = true);
  }

  private Checkpoint note(Checkpoint checkpoint) {
    known.computeIfAbsent(checkpoint.partition, p -> new ArrayList<>(2)).add(checkpoint);
    return checkpoint;
  }

  private void forget(Checkpoint checkpoint) {
    List<Checkpoint> all = known.get(checkpoint.partition);
    if (all != null && all.remove(checkpoint) && all.isEmpty()) {
      known.remove(checkpoint.partition);
    }
  }
}
