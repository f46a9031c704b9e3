package dev.understudy.node.replica.admission;

import org.agrona.collections.Int2IntHashMap;

/** A moving mean of the size of results, for each method that has had a large one. */
public final class ResultSizes {
  private static final int LARGE_BYTES = 1024;

  private final Int2IntHashMap usualBytes = new Int2IntHashMap(-1);

  /** What a call of that method is expected to return, or 0 if that is small. */
  public int expectedBytes(int method) {
    int usual = usualBytes.get(method);
    return usual > LARGE_BYTES ? usual : 0;
  }

  public void onResult(int method, int bytes) {
    int usual = usualBytes.get(method);
    if (usual >= 0) {
      usualBytes.put(method, usual + (bytes - usual) / 8);
    } else if (bytes > LARGE_BYTES) {
      usualBytes.put(method, bytes);
    }
  }
}
