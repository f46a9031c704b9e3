package dev.understudy.node.replica.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * When each replica was heard to have synced a primary's open entries. It decides nothing, and only
 * tells whom a slow write has waited for.
 */
public final class SyncTimes {
  /** A record is a node, or its complement if it has left; an index; and a time. */
  private static final int WORDS = 3;

  /** While commits stand still, the oldest records are those that explain it. */
  private static final int MOST_RECORDS = 1024;

  private long[] records = {};
  private int end;
  private long forgottenThrough;

  /** A node has synced an entry at that time, or has ceased to be a member without doing so. */
  public record Sync(int node, long nanos, boolean wasDropped) {}

  void listParts(List<Object> found) {
    Collections.addAll(found, this, records);
  }

  /** Reads what a sync will use into the processor's cache. The caller must keep the sum. */
  int warm() {
    return end == records.length ? 0 : (int) records[end];
  }

  void onSynced(int node, long throughIndex, long commitIndex, long nanos) {
    if (forgottenThrough != commitIndex) {
      forgetThrough(commitIndex);
    }
    if (throughIndex > commitIndex && end < MOST_RECORDS * WORDS) {
      add(node, throughIndex, nanos);
    }
  }

  void onLeft(int node, long lastIndex, long nanos) {
    add(~node, lastIndex, nanos);
  }

  private void add(int node, long index, long nanos) {
    if (end == records.length) {
      records = Arrays.copyOf(records, 2 * end + 3 * WORDS);
    }
    records[end++] = node;
    records[end++] = index;
    records[end++] = nanos;
  }

  private void forgetThrough(long index) {
    forgottenThrough = index;
    int kept = 0;
    for (int at = 0; at < end; at += WORDS) {
      if (records[at + 1] > index) {
        System.arraycopy(records, at, records, kept, WORDS);
        kept += WORDS;
      }
    }
    end = kept;
  }

  /** For an entry that has just been committed, earliest first. */
  public List<Sync> of(long index) {
    List<Sync> found = new ArrayList<>();
    for (int at = 0; at < end; at += WORDS) {
      boolean left = records[at] < 0;
      int node = (int) (left ? ~records[at] : records[at]);
      if (records[at + 1] >= index && found.stream().noneMatch(each -> each.node == node)) {
        found.add(new Sync(node, records[at + 2], left));
      }
    }
    return found;
  }
}
