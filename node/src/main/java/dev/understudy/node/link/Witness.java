package dev.understudy.node.link;

import dev.understudy.log.NodeLog;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Remembers how far each peer had synced, so that a rolled-back disk can be exposed (R6). */
final class Witness {
  private static final int MAX_PEERS = 512;
  private static final long SAVE_INTERVAL_NANOS = 1_000_000_000L;

  private final NodeLog log;
  private final Managers managers;
  private final Map<Integer, Mark> marks = new LinkedHashMap<>();
  private boolean changed;
  private long savedNanos;

  Witness(NodeLog log, Managers managers) {
    this.log = log;
    this.managers = managers;
    log.witnessed().forEach(mark -> marks.put(mark.member().node(), mark));
  }

  @Nullable Mark markOf(int peer) {
    return marks.get(peer);
  }

  void onGreeting(Member peer) {
    Mark earlier = marks.get(peer.node());
    if (earlier != null && !earlier.member().equals(peer)) {
      managers.testify(earlier);
    }
  }

  void onMark(Member peer, long position) {
    Mark known = marks.get(peer.node());
    if (known == null || known.position() != position || !known.member().equals(peer)) {
      if (known == null && marks.size() >= MAX_PEERS) {
        marks.remove(marks.keySet().iterator().next());
      }
      marks.put(peer.node(), new Mark(peer, position));
      changed = true;
    }
  }

  void onTick(long nowNanos) {
    if (changed && nowNanos - savedNanos >= SAVE_INTERVAL_NANOS) {
      changed = false;
      savedNanos = nowNanos;
      log.witness(List.copyOf(marks.values()));
    }
  }
}
