package dev.understudy.state.runs.block;

import dev.understudy.state.runs.file.Run;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Walks a block and those of its children that are opened. */
public final class TreeCursor extends LayerCursor {
  private static final int LARGE_BLOCK_BYTES = 256 << 10;

  private final Run run;
  private final BlockSource source;
  private Block block;
  private int count;
  private int index;
  private @Nullable Above above;
  private @Nullable Predicate<Item> wanted;

  private record Above(Block block, int index, @Nullable Above next) {}

  /** Without a place it begins at the first item. */
  public TreeCursor(
      Run run, BlockSource source, Block root, boolean descending, @Nullable KeyBound from) {
    super(descending);
    this.run = run;
    this.source = source;
    block = root;
    enter(from);
  }

  /** Begins at the first item of another of its run's trees. */
  public TreeCursor restartIn(Block root) {
    above = null;
    block = root;
    enter(null);
    return this;
  }

  /** From here on it passes over other items, and so never opens them. */
  public void only(Predicate<Item> those) {
    wanted = those;
    settle();
  }

  @Override
  public void advance() {
    index += step;
    settle();
  }

  @Override
  public void search(KeyBound place) {
    index = block.floor(place, step > 0, this);
    if (step > 0 && index < 0) {
      index = 0;
    }
    settle();
    if (isBehind(place)) {
      advance();
    }
  }

  @Override
  public void open(KeyBound place) {
    enterChild(place);
  }

  private void enterChild(@Nullable KeyBound from) {
    Block child = run.child(this, source);
    above = new Above(block, index, above);
    block = child;
    enter(from);
  }

  private void enter(@Nullable KeyBound from) {
    count = block.count();
    index = step > 0 ? 0 : count - 1;
    settle();
    while (from != null && isBehind(from)) {
      search(from);
    }
  }

  private void settle() {
    land();
    while (wanted != null && valid && !wanted.test(this)) {
      index += step;
      land();
    }
  }

  private void land() {
    while ((index < 0 || index >= count) && above != null) {
      Above parent = Objects.requireNonNull(above);
      block = parent.block;
      count = block.count();
      index = parent.index + step;
      above = parent.next;
    }
    valid = index >= 0 && index < count;
    if (valid) {
      read(block.bytes(), block.startOf(index, count));
    } else if (bytes.length > LARGE_BLOCK_BYTES) {
      // A merge would otherwise keep the last large row of each of its runs.
      forgetBytes();
    }
  }
}
