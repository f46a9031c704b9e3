package dev.understudy.state.runs;

import dev.understudy.state.DiskStore;
import dev.understudy.state.runs.block.BlockSource;
import dev.understudy.state.runs.block.CachedReader;
import dev.understudy.state.runs.block.GroupKeys;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.file.RunList;
import dev.understudy.state.runs.file.StoredRuns;
import dev.understudy.state.runs.file.Tier;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Does {@link dev.understudy.state.rows.Groups#names} in all layers of a partition. */
record GroupListing(Layers layers, byte[] prefix, int limit) {
  List<byte[]> names() {
    List<byte[]> names = stored();
    KeyBound start = GroupKeys.startOf(prefix);
    KeyBound end = GroupKeys.endOf(prefix);
    Consumer<KeyBound> viewer =
        key -> {
          if (names.size() < limit && key.compareTo(start) >= 0 && key.compareTo(end) < 0) {
            names.add(GroupKeys.nameOf(key.key()));
          }
        };
    if (layers.active != null) {
      layers.active.forEachGroup(viewer);
    }
    for (FrozenMemtable frozen : layers.frozen) {
      frozen.table().forEachGroup(viewer);
    }
    return names;
  }

  private List<byte[]> stored() {
    CachedReader reader = layers.readerForCall();
    try {
      return inRuns(layers.runs, reader.directory);
    } catch (CachedReader.Uncached uncached) {
      throw layers.missFor(uncached, this::readIn);
    } catch (DiskStore.Failure failure) {
      layers.failure = failure;
      throw failure;
    } finally {
      reader.close();
    }
  }

  private ColdRead.Read readIn(StoredRuns stored) {
    RunList runs = stored.runs();
    return new ColdRead.Read(runs.all(), reader -> inRuns(runs, reader.directory));
  }

  private List<byte[]> inRuns(RunList runs, BlockSource source) {
    List<byte[]> names = new ArrayList<>();
    // The first group would be that of the ids.
    KeyBound start = prefix.length == 0 ? KeyBound.after(prefix) : GroupKeys.startOf(prefix);
    KeyRange range =
        new KeyRange(
            SharedKeys.under(layers.prefix, start),
            SharedKeys.under(layers.prefix, GroupKeys.endOf(prefix)));
    for (Tier tier : runs.tiers) {
      TierWalk walk = new TierWalk(tier, range, source, null);
      for (KeyBound key; names.size() < limit && (key = walk.nextGroup()) != null; walk.pass()) {
        names.add(GroupKeys.nameOf(SharedKeys.inside(layers.prefix, key).key()));
      }
    }
    return names;
  }
}
