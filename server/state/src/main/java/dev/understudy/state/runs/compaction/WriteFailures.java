package dev.understudy.state.runs.compaction;

import dev.understudy.env.Environment.Level;
import dev.understudy.state.engine.Host;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells the operator and the log when the store's writes begin to fail, and when that ends. */
public final class WriteFailures {
  private final Host host;
  private final List<Object> failing = new ArrayList<>(0);

  public WriteFailures(Host host) {
    this.host = host;
  }

  public boolean isPresent() {
    return !failing.isEmpty();
  }

  /** The writer must try again after a failure. */
  public void onWritten(Object writer, @Nullable IOException failure) {
    boolean was = isPresent();
    failing.remove(writer);
    if (failure != null) {
      failing.add(writer);
      host.env().reached("disk store takes no writes");
      if (!was) {
        host.env().log(Level.WARN, "The disk store cannot be flushed: " + failure.getMessage());
      }
      host.events().onNotStored();
    } else if (was && !isPresent()) {
      host.env().log(Level.INFO, "The disk store can be flushed again.");
    }
  }
}
