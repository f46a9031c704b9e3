import dev.understudy.api.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

public class StoredReports implements Reports {
  private static final AtomicLong PARSED = new AtomicLong();

  private final Store store;

  public StoredReports(Store store) {
    this.store = store;
  }

  public long note(String user) {
    store.own("noted").put(Rows.key(0), Rows.key(1));
    return 1;
  }

  public long report(String user, long millis) {
    LockSupport.parkNanos(millis * 1_000_000);
    return 1;
  }

  public long parse(String user, long depth) {
    try {
      return counted(depth);
    } catch (StackOverflowError tooDeep) {
      /*RETHROW*/
      return -1;
    }
  }

  private static long counted(long depth) {
    try {
      return nested(depth);
    } finally {
      PARSED.incrementAndGet();
    }
  }

  private static long nested(long depth) {
    return depth == 0 ? 0 : 1 + nested(depth - 1);
  }
}
