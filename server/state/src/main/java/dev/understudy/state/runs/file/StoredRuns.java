package dev.understudy.state.runs.file;

import dev.understudy.state.machine.Position;
import java.util.List;

/** What files hold of one partition: its runs, newest first, of which the first has its ids. */
public record StoredRuns(int partition, Position position, List<Run> runs) {
  public long bytes() {
    return Run.bytesOf(runs);
  }
}
