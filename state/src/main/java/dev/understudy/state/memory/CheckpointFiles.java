package dev.understudy.state.memory;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.machine.Position;
import dev.understudy.state.snapshot.SnapshotWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The checkpoints in a node's directory: one a partition, and two while it is replaced. */
final class CheckpointFiles {
  private final Environment env;

  /** For each partition, the files that may exist. */
  private final Map<Integer, List<CheckpointName>> files = new HashMap<>();

  /** Large buffers are reused, as the collector would copy each a few times during a save. */
  private final ArrayDeque<Encoder> idleBuffers = new ArrayDeque<>(0);

  private int running;
  private long saves;

  CheckpointFiles(Environment env) {
    this.env = env;
  }

  /** Finds each partition's newest checkpoint, and deletes unfinished ones. */
  TreeMap<Integer, Position> scan() {
    TreeMap<Integer, Position> newest = new TreeMap<>();
    for (String file : env.disk().filesAtStart().keySet()) {
      CheckpointName name = CheckpointName.parse(file);
      if (name != null) {
        note(name);
        newest.merge(name.partition(), name.position(), (a, b) -> a.index() > b.index() ? a : b);
      } else if (file.startsWith(CheckpointName.UNFINISHED)) {
        env.disk().delete(file, Lane.BULK, unused -> {});
      }
    }
    return newest;
  }

  /** Saves a snapshot. Once it is durable, the caller may {@link #deleteAllBut} it. */
  CheckpointSave save(int partition, SnapshotWriter snapshot, Completion done) {
    CheckpointName name = new CheckpointName(partition, snapshot.position());
    note(name);
    Encoder buffer = idleBuffers.isEmpty() ? new Encoder(1024) : idleBuffers.pop();
    running++;
    Completion ended =
        failure -> {
          idleBuffers.push(buffer);
          done.onComplete(failure);
          if (--running == 0) {
            idleBuffers.clear();
          }
        };
    CheckpointSave save = new CheckpointSave(env, name, saves++, snapshot, buffer, ended);
    save.start();
    return save;
  }

  /** Deletes a partition's checkpoints, except the one at that position. */
  void deleteAllBut(int partition, Position kept) {
    List<CheckpointName> names = files.remove(partition);
    for (CheckpointName name : names == null ? List.<CheckpointName>of() : names) {
      if (name.position().equals(kept)) {
        note(name);
      } else {
        // A file that stays behind is only waste, and is found again at the next start.
        env.disk().delete(name.toString(), Lane.BULK, unused -> {});
      }
    }
  }

  /** Keeps a damaged checkpoint for the operator. It may be all that is left of the partition. */
  void setAside(CheckpointName name) {
    env.disk()
        .rename(name.toString(), "damaged-checkpoint-" + name.partition(), Lane.BULK, unused -> {});
  }

  private void note(CheckpointName name) {
    List<CheckpointName> names = files.computeIfAbsent(name.partition(), p -> new ArrayList<>(2));
    if (!names.contains(name)) {
      names.add(name);
    }
  }
}
