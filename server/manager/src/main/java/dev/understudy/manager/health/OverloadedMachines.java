package dev.understudy.manager.health;

import dev.understudy.manager.state.Health;
import dev.understudy.manager.work.Agenda;
import dev.understudy.manager.work.Backoff;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.report.Strain;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rule for a machine that cannot carry its share. A node that stays far behind its peers loses
 * the work that it is behind with: what it leads, or all its roles. From then on it is given more
 * only while it shows under load that it has room. See journal/slow-machines.md.
 */
public final class OverloadedMachines {
  private static final long SECOND_NANOS = 1_000_000_000L;

  /** A node has room for another's work until it is this busy. */
  public static final int FILLED_PERCENT = 90;

  /** With less room than this, in percent, a relief would only pass the trouble on. */
  private static final int LEAST_ROOM = 5;

  /** Even counts fill a node no further, unless most are busier. */
  private static final int EASY_PERCENT = 70;

  /** In a fleet that is this busy, a slow machine shows. */
  private static final int TELLING_PERCENT = 25;

  /** Equal machines with equal work differ by this factor. */
  private static final double USUAL_RATIO = 1.05;

  private static final double SMOOTHING_NANOS = 5e9;
  private static final double HOLDING_SECONDS = 3;

  /** What a second of keeping up takes off the seconds behind. */
  private static final double FORGIVEN = 0.25;

  /** Holding up each write for this long counts as once the harm. */
  private static final double MILD_MILLIS = 50;

  /** A change to one in so many of its partitions at once may put a healthy node behind. */
  private static final int UPHEAVAL_SHARE = 8;

  /** With fewer a second, chance may give one partition most of a report's requests. */
  private static final long LEAST_HOT_REQUESTS = 100;

  private static final double MORE_LATER_CALLS = 1.5;

  private static final long SETTLING_NANOS = 2 * SECOND_NANOS;
  private static final long LONGEST_EXCUSE_NANOS = 30 * SECOND_NANOS;

  /** By then its peers may have become as slow, which a node without roles cannot see. */
  private static final long LONGEST_ASIDE_NANOS = 270 * SECOND_NANOS;

  /** The load at which it fell behind may never come again. */
  private static final long LONGEST_DOUBT_NANOS = 3600 * SECOND_NANOS;

  /** At most one node in this many is set aside, so a wrong rule cannot empty the fleet. */
  private static final int ASIDE_SHARE = 20;

  private static final Patience WITH_A_SPARE = new Patience(FORGIVEN, 25, 6, 5 * SECOND_NANOS);

  /**
   * Where every machine holds everything, one is always the slowest, a relief adds half to what the
   * others lead, and a member that is set aside is not made good.
   */
  private static final Patience WITHOUT = new Patience(1, 750, 1, LONGEST_EXCUSE_NANOS);

  /**
   * How much proof it takes.
   *
   * @param forgiven what a second of keeping up takes off the seconds of holding writes up
   * @param reliefSum the seconds behind, times the percent of room that peers have, for a relief
   * @param mostHarm how many times over a second can count in which peers' writes are held up
   * @param doubtedExcuseNanos for how long new roles excuse a node that has been behind before
   */
  private record Patience(
      double forgiven, double reliefSum, double mostHarm, long doubtedExcuseNanos) {}

  /** What one life of a node has shown to this leader. */
  static final class Account {
    double usualPercent;
    private long reportedNanos;
    private long reconfiguredNanos;
    private long heldNanos;
    private long fellBehindNanos;
    private long hotNanos;
    private double laterCallsPerSecond;
    private long countedChanges;
    private long countedNanos;

    /** When its sums were last empty. */
    private long soundNanos;

    private double behindSeconds;
    private double holdingSeconds;

    /** When it last lost work, or 0 if it has since carried its share again. */
    private long failedNanos;

    private double fleetPercentAtFailure;
    private boolean hasBeenAside;

    /** Whether it has been tried again, and has yet to catch up on all its partitions. */
    private boolean onTrial;

    private boolean givenUp;
  }

  private final Fleet fleet;
  private final Agenda agenda;
  private final Backoff aside;
  private final Backoff spared;
  private final Set<NodeView> overloaded = new LinkedHashSet<>();

  OverloadedMachines(Fleet fleet) {
    this.fleet = fleet;
    agenda = fleet.agenda;
    aside = new Backoff(agenda, 10 * SECOND_NANOS, LONGEST_ASIDE_NANOS);
    spared = new Backoff(agenda, 5 * SECOND_NANOS, LONGEST_ASIDE_NANOS);
  }

  /** A node without roles looks well, and the last leader may only just have set it aside. */
  void inherit() {
    for (NodeView view : fleet.views()) {
      if (view.health() == Health.SLOW) {
        aside.strike(view.node());
        view.account.hasBeenAside = true;
        onFailed(view);
      }
    }
  }

  void onReport(NodeView view, ReportMessage.@Nullable Report before) {
    Account account = view.account;
    long now = agenda.now();
    long elapsedNanos = now - account.reportedNanos;
    account.reportedNanos = now;
    double weight = before == null ? 1 : Math.min(1, (double) elapsedNanos / SMOOTHING_NANOS);
    account.usualPercent += weight * (view.strain().busyPercent() - account.usualPercent);
    noteChanges(view, before == null);
    if (before == null || view.strain().holdingMillis() > before.strain().holdingMillis()) {
      account.heldNanos = now;
    }
    if (before != null) {
      account.laterCallsPerSecond =
          (1 - weight) * account.laterCallsPerSecond
              + (double) (view.strain().laterCalls() - before.strain().laterCalls())
                  * SECOND_NANOS
                  / Math.max(SMOOTHING_NANOS, (double) elapsedNanos);
    }
    if (hasHotPartition(view) || (account.behindSeconds > 0 && hasMostLaterCalls(view))) {
      account.hotNanos = now;
    }
    overloaded.remove(view);
    if (before == null || view.health() != Health.UP) {
      account.behindSeconds = 0;
      account.holdingSeconds = 0;
      account.soundNanos = now;
      if (view.health() == Health.SLOW && isDueATry(view)) {
        account.onTrial = true;
        fleet.judge(view, Health.UP, Event.Kind.NODE_BACK, "is tried again after being slow");
      }
    } else {
      account.onTrial &= !view.entry.isCompleteEverywhere();
      judge(view, before.strain(), (double) elapsedNanos / SECOND_NANOS);
    }
  }

  /** Whether one partition brings most of its requests. */
  private static boolean hasHotPartition(NodeView view) {
    long most = Math.max(LEAST_HOT_REQUESTS, view.requestsPerSecond() / 2);
    return Objects.requireNonNull(view.report).busiest().stream()
        .anyMatch(load -> load.requestsPerSecond() > most);
  }

  /**
   * Whether timers and messages are much of its work, and it runs far more of them than most peers,
   * which a slow machine would not.
   */
  private boolean hasMostLaterCalls(NodeView view) {
    double own = view.account.laterCallsPerSecond;
    return 2 * own > view.requestsPerSecond()
        && own
            > MORE_LATER_CALLS
                * medianOfPeers(view, peer -> peer.account.laterCallsPerSecond).orElse(own);
  }

  /** Evening out never quite ends in a large fleet, and must not excuse a node for good. */
  private void noteChanges(NodeView view, boolean first) {
    Account account = view.account;
    long changes = view.entry.changes() - account.countedChanges;
    boolean many = first || changes * UPHEAVAL_SHARE > view.entry.partitionCount();
    if (many) {
      account.reconfiguredNanos = agenda.now();
    }
    if (many || agenda.now() - account.countedNanos >= SECOND_NANOS / 2) {
      account.countedChanges = view.entry.changes();
      account.countedNanos = agenda.now();
    }
  }

  /** One that fell silent over its trial has failed it. */
  void onBack(NodeView view) {
    if (view.account.onTrial && canBeReplaced(view) && hasRoomAside(view)) {
      setAside(view);
    }
  }

  private void judge(NodeView view, Strain before, double seconds) {
    Account account = view.account;
    Strain strain = view.strain();
    double behind = (double) Math.max(0, strain.behindMillis() - before.behindMillis()) / 1000;
    double holding = (double) Math.max(0, strain.holdingMillis() - before.holdingMillis()) / 1000;
    if (behind == 0 && account.behindSeconds == 0 && account.holdingSeconds == 0) {
      account.soundNanos = agenda.now();
      return;
    }
    account.fellBehindNanos = behind > 0 ? agenda.now() : account.fellBehindNanos;
    boolean spare = canBeReplaced(view);
    Patience patience = spare ? WITH_A_SPARE : WITHOUT;
    double harm =
        Math.max(1, Math.min(patience.mostHarm, (double) strain.heldMillis() / MILD_MILLIS));
    if (spare && behind > holding && hasLongLedNothing(view)) {
      // It cannot even apply its peers' writes, so they take no new ones.
      holding = behind;
      harm = patience.mostHarm;
    }
    account.behindSeconds =
        Math.max(0, account.behindSeconds - FORGIVEN * Math.max(0, seconds - behind)) + behind;
    account.holdingSeconds =
        Math.max(0, account.holdingSeconds - patience.forgiven * Math.max(0, seconds - holding))
            + holding * harm;
    if (isExcused(view, patience) || areMostPeersBehindToo(view)) {
      account.behindSeconds = Math.min(account.behindSeconds, FORGIVEN);
      account.holdingSeconds = 0;
    } else if (holding > 0 && account.holdingSeconds >= HOLDING_SECONDS && mayGo(view, spare)) {
      setAside(view);
    } else if (agenda.now() - account.hotNanos < SETTLING_NANOS) {
      // Any machine would be behind. Balancing by load acts if that lasts.
      account.behindSeconds = 0;
    } else if (behind > 0
        && account.behindSeconds * roomOfPeers(view) >= patience.reliefSum
        && !(isBeyondRelief(strain) && mayGo(view, spare))) {
      overloaded.add(view);
      agenda.wake();
    }
    account.behindSeconds = Math.min(account.behindSeconds, patience.reliefSum / LEAST_ROOM);
    account.holdingSeconds = Math.min(account.holdingSeconds, HOLDING_SECONDS);
  }

  /**
   * A healthy node is behind too while it takes thousands of roles or catches up, as after a
   * failure or a start. Its own relief is no excuse.
   */
  private boolean isExcused(NodeView view, Patience patience) {
    Account account = view.account;
    long longestNanos =
        isDoubted(view) && isWaitedFor(view) ? patience.doubtedExcuseNanos : LONGEST_EXCUSE_NANOS;
    return (agenda.now() - account.reconfiguredNanos < SETTLING_NANOS
            || !view.entry.isCompleteEverywhere())
        && agenda.now() - account.soundNanos < longestNanos
        && account.failedNanos < account.soundNanos;
  }

  /**
   * A node compares itself with heartbeats that it reads late. When all are swamped at once, each
   * takes itself for the only one.
   */
  private boolean areMostPeersBehindToo(NodeView view) {
    return medianOfPeers(view, peer -> keepsUp(peer) ? 1 : 0).orElse(1) == 0;
  }

  private boolean keepsUp(NodeView view) {
    return fleet.stalenessNanos(view) == 0
        && agenda.now() - view.account.fellBehindNanos >= SETTLING_NANOS;
  }

  /** Leading less mends no disk, and a change of primary would wait in the longest queues. */
  private static boolean isBeyondRelief(Strain strain) {
    return strain.heldMillis() > (strain.busyPercent() > EASY_PERCENT ? 2 * MILD_MILLIS : 0);
  }

  /** By how many percent the median of its live peers could be busier. */
  private int roomOfPeers(NodeView view) {
    return FILLED_PERCENT
        - (int) medianOfPeers(view, peer -> peer.strain().busyPercent()).orElse(FILLED_PERCENT);
  }

  private OptionalDouble medianOfPeers(NodeView view, ToDoubleFunction<NodeView> measure) {
    double[] values =
        fleet.peersOf(view).stream()
            .map(fleet::view)
            .filter(peer -> peer.record().isAccepting() && peer.report != null)
            .mapToDouble(measure)
            .sorted()
            .toArray();
    return Arrays.stream(values).skip(values.length / 2).findFirst();
  }

  private boolean hasLongLedNothing(NodeView view) {
    return view.entry.primaries() == 0 && agenda.now() - view.account.failedNanos >= SETTLING_NANOS;
  }

  private boolean mayGo(NodeView view, boolean spare) {
    return ((spare && view.account.onTrial) || isWaitedFor(view)) && hasRoomAside(view);
  }

  /** One that is only catching up, or opening a new cluster's partitions, holds nobody up. */
  private boolean isWaitedFor(NodeView view) {
    return fleet.views().stream()
            .anyMatch(each -> each.report != null && each.report.requests() > 0)
        && Arrays.stream(view.entry.partitions())
            .anyMatch(partition -> fleet.state.config(partition).member(view.node()) != null);
  }

  private boolean canBeReplaced(NodeView view) {
    int replicas = fleet.state.plan().replicas();
    return fleet.views().stream()
            .filter(each -> each.record.isAccepting())
            .mapToInt(each -> NodeIds.machine(each.node()))
            .filter(machine -> machine != NodeIds.machine(view.node()))
            .distinct()
            .limit(replicas)
            .count()
        == replicas;
  }

  /** A machine's loops share its disk, so the first that is set aside makes room for the rest. */
  private boolean hasRoomAside(NodeView view) {
    List<Integer> machines =
        fleet.views().stream()
            .filter(each -> each.health() == Health.SLOW)
            .map(each -> NodeIds.machine(each.node()))
            .toList();
    return machines.size() < Math.max(1, fleet.views().size() / ASIDE_SHARE)
        || machines.contains(NodeIds.machine(view.node()));
  }

  private void setAside(NodeView view) {
    Account account = view.account;
    account.givenUp = account.hasBeenAside && isDoubted(view);
    account.hasBeenAside = true;
    account.onTrial = false;
    onFailed(view);
    aside.strike(view.node());
    agenda.reached("manager: a limping node is set aside");
    boolean busy = view.strain().busyPercent() > EASY_PERCENT;
    fleet.judge(
        view,
        Health.SLOW,
        busy ? Event.Kind.NODE_SATURATED : Event.Kind.DISK_SLOW,
        "is so far behind that its peers' writes wait for it (%d%% busy, %d ms to sync)"
            .formatted(
                view.strain().busyPercent(),
                Objects.requireNonNull(view.report).syncNanos() / 1_000_000));
  }

  private boolean isDueATry(NodeView view) {
    return agenda.now() - view.account.failedNanos >= LONGEST_ASIDE_NANOS
        || (!aside.isActive(view.node())
            && agenda.now() - view.account.heldNanos >= SECOND_NANOS
            && !isGivenUp(view));
  }

  /** When others take the place of a node that is aside: once it has failed or missed its try. */
  public long replacedAtNanos(NodeView view) {
    return isGivenUp(view) ? 0 : aside.untilNanos(view.node()) + 2 * fleet.reportIntervalNanos();
  }

  private boolean isGivenUp(NodeView view) {
    return view.health() == Health.SLOW && view.account.givenUp && canBeReplaced(view);
  }

  /** The nodes that a report since the last call has shown to need a relief. */
  public List<NodeView> takeOverloaded() {
    List<NodeView> taken = List.copyOf(overloaded);
    overloaded.clear();
    return taken;
  }

  /** Notes that it has lost work for being behind. */
  public void onFailed(NodeView view) {
    Account account = view.account;
    if (!spared.isActive(view.node())) {
      spared.strike(view.node());
    }
    account.failedNanos = agenda.now();
    account.fleetPercentAtFailure = fleetPercent();
    account.behindSeconds /= 2;
  }

  /** Whether it has lost work for being behind, and has not carried its share since. */
  public boolean isDoubted(NodeView view) {
    long failedNanos = view.account.failedNanos;
    return failedNanos != 0 && agenda.now() - failedNanos < LONGEST_DOUBT_NANOS;
  }

  /** Whether it was set aside for being slow, and may be so again before it has caught up. */
  public boolean isOnTrial(NodeView view) {
    return view.account.onTrial;
  }

  /** Whether it is doubted and leads at most half its share, which is no sign of room. */
  public boolean isRelieved(NodeView view) {
    return isDoubted(view)
        && 2 * view.entry.primaries() * fleet.state.plan().replicas()
            <= view.entry.partitionCount();
  }

  /** Whether it keeps up and is no busier than the fleet, at a load that would show otherwise. */
  public boolean showsRoom(NodeView view, double fleetPercent) {
    Account account = view.account;
    return fleet.isSteady(view)
        && !spared.isActive(view.node())
        && account.behindSeconds == 0
        && fleetPercent + 1 >= Math.min(TELLING_PERCENT, account.fleetPercentAtFailure / 2)
        && view.strain().busyPercent() <= Math.max(TELLING_PERCENT, USUAL_RATIO * fleetPercent);
  }

  /** Ends the doubt, since it has its whole share and still shows room. */
  public void onProven(NodeView view) {
    view.account.failedNanos = 0;
    view.account.hasBeenAside = false;
  }

  /** How busy the nodes are, on average. */
  public double fleetPercent() {
    return mean(view -> view.strain().busyPercent());
  }

  /** From how busy on a node gets no role for the mere sake of even counts. */
  public double fullPercent() {
    return Math.max(EASY_PERCENT, mean(NodeView::usualPercent));
  }

  private double mean(ToDoubleFunction<NodeView> percent) {
    return fleet.views().stream()
        .filter(view -> view.record().isAccepting())
        .mapToDouble(percent)
        .average()
        .orElse(0);
  }
}
