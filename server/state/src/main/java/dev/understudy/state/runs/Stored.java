package dev.understudy.state.runs;

import dev.understudy.state.machine.Position;
import java.util.List;

/** What files hold of one partition: its runs, newest first, of which the first has its ids. */
record Stored(int partition, Position position, List<Run> runs) {
  long bytes() {
    return Run.bytesOf(runs);
  }
}
