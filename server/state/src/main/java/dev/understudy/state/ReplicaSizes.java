package dev.understudy.state;

import dev.understudy.env.SlicedWalk;
import dev.understudy.protocol.CopyProgress;
import dev.understudy.protocol.report.DiskUse.Size;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts what a loop's replicas take on the disk. Thousands are counted between turns, so their
 * sizes are those of the time before, unless a replica has come or gone since.
 */
final class ReplicaSizes {
  private final SlicedWalk slicedWalk;
  private final Map<Integer, PartitionHandle> handles;
  private final long ballastBytes;
  private @Nullable List<Size> latest;

  /** How many handles there were when the latest count began. */
  private int latestHandles;

  private boolean counting;

  ReplicaSizes(SlicedWalk slicedWalk, Map<Integer, PartitionHandle> handles, long ballastBytes) {
    this.slicedWalk = slicedWalk;
    this.handles = handles;
    this.ballastBytes = ballastBytes;
  }

  /** A copy counts as a usual replica from when it begins to take space. */
  List<Size> sizes(List<CopyProgress> copies) {
    List<Size> sizes = new ArrayList<>(ofReplicas());
    for (CopyProgress copy : copies) {
      PartitionHandle handle = handles.get(copy.partition());
      if (copy.receivedBytes() > 0 && (handle == null || !handle.takesSpace())) {
        sizes.add(new Size(copy.partition(), 0));
      }
    }
    return sizes;
  }

  private List<Size> ofReplicas() {
    List<Size> known = latest;
    List<Size> found = new ArrayList<>();
    int count = handles.size();
    if (known == null || count != latestHandles || count <= slicedWalk.stretch()) {
      handles.values().forEach(handle -> count(handle, found));
      keep(found, count);
      return found;
    } else if (!counting) {
      counting = true;
      slicedWalk.through(
          new ArrayList<>(handles.values()),
          handle -> count(handle, found),
          () -> {
            counting = false;
            keep(found, count);
          });
    }
    return known;
  }

  private void keep(List<Size> found, int count) {
    latest = found;
    latestHandles = count;
  }

  private void count(PartitionHandle handle, List<Size> found) {
    if (handle.takesSpace()) {
      Size size = new Size(handle.partition, handle.storedBytes() + ballastBytes);
      // A new one would outlive the young collections, and few have changed.
      Size known = latest != null && found.size() < latest.size() ? latest.get(found.size()) : size;
      found.add(known.equals(size) ? known : size);
    }
  }
}
