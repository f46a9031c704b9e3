package peers;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * One group's state. A command is one or more (user, body) records; its reply is one id for each.
 */
final class Inboxes implements GroupState {
  static final int BODY = 200;
  static final int RECORD = Integer.BYTES + BODY;
  static final int KEPT = 100;

  /** Appends applied in this process, over all groups. */
  static final LongAdder APPLIED = new LongAdder();

  private static final class Inbox {
    final byte[][] newest = new byte[KEPT][];
    int lastId;
  }

  private final Map<Integer, Inbox> byUser = new HashMap<>();

  @Override
  public byte[] apply(ByteBuffer command) {
    int count = command.remaining() / RECORD;
    ByteBuffer ids = ByteBuffer.allocate(count * Integer.BYTES);
    for (int i = 0; i < count; i++) {
      Inbox inbox = byUser.computeIfAbsent(command.getInt(), user -> new Inbox());
      int id = ++inbox.lastId;
      if (inbox.newest[id % KEPT] == null) inbox.newest[id % KEPT] = new byte[BODY];
      command.get(inbox.newest[id % KEPT]);
      ids.putInt(id);
    }
    APPLIED.add(count);
    return ids.array();
  }
}
