package dev.understudy.node.session;

import dev.understudy.env.Environment;
import java.util.Collection;
import java.util.function.IntConsumer;

/** The partitions whose logs this node keeps for a reader, so that a restart does not forget. */
public final class StoredHolds {
  private final SealedFile file;
  private boolean isUnread = true;

  public StoredHolds(Environment env) {
    file = new SealedFile(env, "holds", 1);
  }

  public void read(IntConsumer each) {
    file.read(
        (in, format) -> {
          for (int left = in.getCount(); left > 0; left--) {
            each.accept(in.getVarInt());
          }
        },
        () -> isUnread = false);
  }

  /** Returns false if it must be called again later. */
  public boolean store(Collection<Integer> partitions) {
    if (isUnread) {
      return false;
    }
    if (file.set(out -> partitions.forEach(out.putVar(partitions.size())::putVar))) {
      file.write(() -> {});
    }
    return true;
  }
}
