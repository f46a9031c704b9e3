import dev.understudy.api.HeapState;
import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.inbox.StoredInbox;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * An inbox that behaves differently after each upgrade, and badly on request. An append puts the
 * edition that ran it into its result and into the stored body, so one that is run again by another
 * edition shows.
 */
public abstract class Moody implements Inbox {
  /** What a call may be asked to do. A write does it after making its changes. */
  static final List<String> MISDEEDS = List.of("overflow", "error", "hoard", "spin", "sleep");

  private static final long IDS_PER_EDITION = 1_000_000_000;
  private static final long DAWDLING_NANOS = 15_000_000;
  private static final int EDITION = readEdition();

  private final Inbox inbox;

  public static final class OnStore extends Moody {
    public OnStore(Store store, @Setting(name = "keep", orElse = "1000") int keep) {
      super(new StoredInbox(store, keep));
    }
  }

  public static final class OnHeap extends Moody implements HeapState<HeapInbox.State> {
    private final HeapInbox state;

    public OnHeap(@Setting(name = "keep", orElse = "1000") int keep) {
      this(new HeapInbox(keep));
    }

    private OnHeap(HeapInbox state) {
      super(state);
      this.state = state;
    }

    @Override
    public HeapInbox.State save() {
      return state.save();
    }

    @Override
    public void load(HeapInbox.State saved) {
      state.load(saved);
    }
  }

  Moody(Inbox inbox) {
    this.inbox = inbox;
  }

  /** A body of the form {@code !MISDEED ...} asks for one. */
  @Override
  public long append(String user, String body) {
    dawdleIfAsked();
    long id = inbox.append(user, body + "#" + EDITION);
    if (body.startsWith("!")) {
      commit(body.substring(1, body.indexOf(' ')));
    }
    return EDITION * IDS_PER_EDITION + id;
  }

  /** So does a negative limit, counting from -1. */
  @Override
  public List<Message> list(String user, int limit) {
    if (limit < 0) {
      commit(MISDEEDS.get(-limit - 1));
    }
    return inbox.list(user, limit);
  }

  @Override
  public int markRead(String user, long upToId) {
    return inbox.markRead(user, upToId);
  }

  @Override
  public boolean delete(String user, long id) {
    return inbox.delete(user, id);
  }

  @Override
  public int unread(String user) {
    return inbox.unread(user);
  }

  /** A file in the audit's directory names the process that is to be too slow for its load. */
  private static void dawdleIfAsked() {
    String name = "slow-" + ProcessHandle.current().pid();
    if (new File(System.getenv("AUDIT_DIRECTORY"), name).exists()) {
      LockSupport.parkNanos(DAWDLING_NANOS);
    }
  }

  private static void commit(String misdeed) {
    List<long[]> hoard = new ArrayList<>();
    while (true) {
      switch (misdeed) {
        case "overflow" -> commit(misdeed);
        case "error" -> throw new AssertionError("as asked");
        case "hoard" -> hoard.add(new long[1024]);
        case "sleep" -> sleep();
        default -> Thread.onSpinWait();
      }
    }
  }

  private static void sleep() {
    try {
      Thread.sleep(60_000);
    } catch (InterruptedException woken) {
      throw new IllegalStateException(woken);
    }
  }

  private static int readEdition() {
    try (InputStream file = Moody.class.getResourceAsStream("/edition")) {
      return Integer.parseInt(new String(file.readAllBytes()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
