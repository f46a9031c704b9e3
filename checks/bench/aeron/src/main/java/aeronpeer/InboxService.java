package aeronpeer;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** The heap inbox. A request is (call, user, body); its reply is (call, id). */
final class InboxService implements ClusteredService {
  static final int BODY = 200;
  static final int REQUEST = Long.BYTES + Integer.BYTES + BODY;
  private static final int KEPT = 100;

  private static final class Inbox {
    final byte[][] newest = new byte[KEPT][];
    int lastId;
  }

  final AtomicLong applied = new AtomicLong();
  private final Int2ObjectHashMap<Inbox> byUser = new Int2ObjectHashMap<>();
  private final UnsafeBuffer reply = new UnsafeBuffer(new byte[Long.BYTES + Integer.BYTES]);
  private Cluster cluster;

  @Override
  public void onStart(Cluster cluster, Image snapshot) {
    this.cluster = cluster;
  }

  @Override
  public void onSessionMessage(
      ClientSession session,
      long time,
      DirectBuffer request,
      int offset,
      int length,
      Header header) {
    Inbox inbox =
        byUser.computeIfAbsent(request.getInt(offset + Long.BYTES), (int user) -> new Inbox());
    int id = ++inbox.lastId;
    if (inbox.newest[id % KEPT] == null) inbox.newest[id % KEPT] = new byte[BODY];
    request.getBytes(offset + REQUEST - BODY, inbox.newest[id % KEPT]);
    applied.lazySet(applied.getPlain() + 1);
    if (session == null) return;
    reply.putLong(0, request.getLong(offset));
    reply.putInt(Long.BYTES, id);
    for (int tries = 0; tries < 10_000; tries++) { // after that, the client's retry takes over
      long result = session.offer(reply, 0, reply.capacity());
      if (result != Publication.BACK_PRESSURED && result != Publication.ADMIN_ACTION) return;
      cluster.idleStrategy().idle();
    }
  }

  @Override
  public void onTakeSnapshot(ExclusivePublication snapshot) {
    throw new UnsupportedOperationException("this benchmark takes no snapshots");
  }

  @Override
  public void onRoleChange(Cluster.Role role) {
    System.err.println(System.currentTimeMillis() + " now " + role);
  }

  @Override
  public void onSessionOpen(ClientSession session, long time) {}

  @Override
  public void onSessionClose(ClientSession session, long time, CloseReason reason) {}

  @Override
  public void onTimerEvent(long timer, long time) {}

  @Override
  public void onTerminate(Cluster cluster) {}
}
