package dev.understudy.node.session;

import dev.understudy.log.NodeLog;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.LogSummary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the last term in which a log has a caller's write. A heap service's primary also logs notes
 * unasked, and only reading the entries tells them apart.
 */
final class WrittenTerms {
  private static final int READ_BYTES = 64 << 10;

  private final NodeLog log;
  private final Map<Integer, Search> searches = new HashMap<>();

  WrittenTerms(NodeLog log) {
    this.log = log;
  }

  /**
   * No later term has a write here. It waits for no disk, so the first answer for a log may be too
   * high, and the managers ask again.
   */
  long of(int partition) {
    PartitionLog held = log.partition(partition);
    Search search = searches.get(partition);
    if (search == null || !search.summary.equals(held.summary())) {
      search = new Search(held);
      searches.put(partition, search);
      search.readFrom(search.run().firstIndex() + 1);
    }
    return search.run().term();
  }

  private static final class Search {
    private final PartitionLog log;
    private final LogSummary summary;
    private int run;

    Search(PartitionLog log) {
      this.log = log;
      summary = log.summary();
      run = summary.runs().size() - 1;
    }

    LogSummary.Run run() {
      return summary.runs().get(run);
    }

    /** What lies below the base may be a write, so the first run ends the search. */
    void readFrom(long index) {
      long next = index;
      while (run > 0 && next > summary.endOf(run)) {
        run--;
        next = run().firstIndex() + 1;
      }
      if (run > 0) {
        log.read(next, READ_BYTES, this::onRead);
      }
    }

    private void onRead(List<Entry> entries) {
      if (!entries.isEmpty()
          && summary.equals(log.summary())
          && entries.stream().allMatch(each -> each.write() == null)) {
        readFrom(entries.get(entries.size() - 1).index() + 1);
      }
    }
  }
}
