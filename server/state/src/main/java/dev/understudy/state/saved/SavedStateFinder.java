package dev.understudy.state.saved;

import dev.understudy.service.encoding.TaggedValue;
import dev.understudy.service.rows.SystemGroups;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Finds what a service has saved among all the rows of one partition. */
public final class SavedStateFinder {
  private final Map<byte[], byte[]> heapRows = new TreeMap<>(Arrays::compare);
  private final BiConsumer<String, byte[]> keyStates;

  /** The consumer gets each key and its state as a {@link TaggedValue}, as their row comes. */
  public SavedStateFinder(BiConsumer<String, byte[]> keyStates) {
    this.keyStates = keyStates;
  }

  public void take(byte[] group, byte[] key, byte[] value) {
    if (Arrays.equals(group, SystemGroups.heapState())) {
      heapRows.put(key, value);
    } else if (SystemGroups.spaceOf(group) == SystemGroups.Space.SAVED_STATE) {
      SystemGroups.OfKey owner = Objects.requireNonNull(SystemGroups.parse(group));
      keyStates.accept(
          owner.key(), new TaggedValue(owner.service(), KeyMachine.stateIn(value)).encode());
    }
  }

  /** That of a heap service, once all rows have come. */
  public HeapRows.@Nullable Saved heapState() {
    return HeapRows.read(heapRows::get);
  }
}
