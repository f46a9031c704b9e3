package dev.understudy.node.link;

import dev.understudy.log.NodeLog;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Remembers how far each peer had synced, so that a rolled-back disk can be exposed (R6). */
final class Witness {
  private static final int MAX_PEERS = 512;
  private static final long SWEEP_NANOS = 1_000_000_000L;

  private final NodeLog log;
  private final Managers managers;
  private final Map<Integer, Sighting> byPeer = new LinkedHashMap<>();
  private boolean changed;
  private long sweptNanos;

  private static final class Sighting {
    Mark latest;

    /** Of the boot before. The managers may not have it yet when this node crashes in its turn. */
    @Nullable Mark earlier;

    boolean heardSinceSweep;
    boolean passedOn = true;

    Sighting(Mark latest) {
      this.latest = latest;
    }
  }

  Witness(NodeLog log, Managers managers) {
    this.log = log;
    this.managers = managers;
    // The registration has passed these on.
    log.witnessed().forEach(this::keep);
    managers.testifyFrom(this::marks);
  }

  @Nullable Mark markOf(int peer) {
    Sighting sighting = byPeer.get(peer);
    return sighting == null ? null : sighting.latest;
  }

  void onGreeting(Member peer) {
    Mark earlier = markOf(peer.node());
    if (earlier != null && !earlier.member().equals(peer)) {
      managers.testify(earlier);
    }
  }

  void onMark(Member peer, long position) {
    Sighting known = byPeer.get(peer.node());
    if (known == null
        || known.latest.position() != position
        || !known.latest.member().equals(peer)) {
      known = keep(new Mark(peer, position));
      known.passedOn = false;
      changed = true;
    }
    known.heardSinceSweep = true;
  }

  /**
   * Saves the marks, and passes on those of peers that have gone quiet. Such a peer may share no
   * partition with this node any more, so that neither a complaint nor a greeting would.
   */
  void onTick(long nowNanos) {
    if (nowNanos - sweptNanos < SWEEP_NANOS) {
      return;
    }
    sweptNanos = nowNanos;
    for (Sighting sighting : byPeer.values()) {
      if (!sighting.heardSinceSweep && !sighting.passedOn) {
        sighting.passedOn = true;
        managers.testify(sighting.latest);
      }
      sighting.heardSinceSweep = false;
    }
    if (changed) {
      changed = false;
      log.witness(marks());
    }
  }

  private Sighting keep(Mark mark) {
    Sighting known = byPeer.get(mark.member().node());
    if (known == null) {
      if (byPeer.size() >= MAX_PEERS) {
        byPeer.remove(byPeer.keySet().iterator().next());
      }
      known = new Sighting(mark);
      byPeer.put(mark.member().node(), known);
    } else if (!known.latest.member().equals(mark.member())) {
      known.earlier = known.latest;
    }
    known.latest = mark;
    return known;
  }

  /** Each peer's earlier mark comes before its latest. */
  private List<Mark> marks() {
    List<Mark> marks = new ArrayList<>();
    for (Sighting sighting : byPeer.values()) {
      if (sighting.earlier != null) {
        marks.add(sighting.earlier);
      }
      marks.add(sighting.latest);
    }
    return marks;
  }
}
