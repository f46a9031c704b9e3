package dev.understudy.manager.health;

import static dev.understudy.env.Nanos.SECOND;

import dev.understudy.manager.state.Health;
import dev.understudy.manager.work.Agenda;
import dev.understudy.manager.work.Backoff;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.report.Strain;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sets aside a machine for which its peers' writes keep waiting, and tries it again later. See
 * journal/slow-machines.md.
 */
public final class OverloadedMachines {

  private static final double HOLDING_SECONDS = 3;

  /** What a second of keeping up takes off the seconds behind. */
  private static final double FORGIVEN = 0.25;

  /** Holding up each write for this long counts as once the harm. */
  private static final double MILD_MILLIS = 50;

  /** A change to one in so many of its partitions at once may put a healthy node behind. */
  private static final int UPHEAVAL_SHARE = 8;

  private static final long SETTLING_NANOS = 2 * SECOND;
  private static final long LONGEST_EXCUSE_NANOS = 30 * SECOND;

  /** A node that has recovered makes up for its first time aside in less. */
  private static final long TRIAL_NANOS = 12 * SECOND;

  /** By then its peers may have become as slow, which a node without roles cannot see. */
  private static final long LONGEST_ASIDE_NANOS = 270 * SECOND;

  /** The load at which it fell behind may never come again. */
  private static final long LONGEST_DOUBT_NANOS = 3600 * SECOND;

  /** At most one node in this many is set aside, so a wrong rule cannot empty the fleet. */
  private static final int ASIDE_SHARE = 20;

  private static final Patience WITH_A_SPARE = new Patience(FORGIVEN, 6, 5 * SECOND);

  /**
   * Where every machine holds everything, one is always the slowest, and a member that is set aside
   * is not made good.
   */
  private static final Patience WITHOUT = new Patience(1, 1, LONGEST_EXCUSE_NANOS);

  /**
   * How much proof it takes.
   *
   * @param forgiven what a second of keeping up takes off the seconds of holding writes up
   * @param mostHarm how many times over a second can count in which peers' writes are held up
   * @param doubtedExcuseNanos for how long new roles excuse a node that has been behind before
   */
  private record Patience(double forgiven, double mostHarm, long doubtedExcuseNanos) {}

  /** What one life of a node has shown to this leader. */
  static final class Account {
    private long reportedNanos;
    private long reconfiguredNanos;
    private long heldNanos;
    private long ledNanos;
    private long shedNanos;
    private long fellBehindNanos;
    private long countedChanges;
    private long countedNanos;

    /** When its sums were last empty. */
    private long soundNanos;

    private double holdingSeconds;

    /** When it was last set aside, or 0 if it has since carried its share again. */
    private long failedNanos;

    private boolean hasBeenAside;

    /** Whether it has been tried again, and has yet to catch up on all its partitions. */
    private boolean onTrial;

    private boolean givenUp;
  }

  private final Fleet fleet;
  private final Agenda agenda;
  private final Backoff aside;

  OverloadedMachines(Fleet fleet) {
    this.fleet = fleet;
    agenda = fleet.agenda;
    aside = new Backoff(agenda, 10 * SECOND, LONGEST_ASIDE_NANOS);
  }

  /** A node without roles looks well, and the last leader may only just have set it aside. */
  void inherit() {
    for (NodeView view : fleet.views()) {
      if (view.health() == Health.SLOW) {
        aside.strike(view.node());
        view.account.hasBeenAside = true;
        view.account.failedNanos = agenda.now();
      }
    }
  }

  void onReport(NodeView view, ReportMessage.@Nullable Report before) {
    Account account = view.account;
    long now = agenda.now();
    long elapsedNanos = now - account.reportedNanos;
    account.reportedNanos = now;
    noteChanges(view, before == null);
    if (before == null || view.strain().holdingMillis() > before.strain().holdingMillis()) {
      account.heldNanos = now;
    }
    if (view.entry.primaries() > 0) {
      account.ledNanos = now;
    }
    if (before == null || view.health() != Health.UP) {
      account.holdingSeconds = 0;
      account.soundNanos = now;
      if (view.health() == Health.SLOW && isDueATry(view)) {
        account.onTrial = true;
        fleet.judge(view, Health.UP, Event.Kind.NODE_BACK, "is tried again after being slow");
      }
    } else {
      account.onTrial &= !view.entry.isCompleteEverywhere();
      judge(view, before.strain(), (double) elapsedNanos / SECOND);
    }
  }

  /** Evening out never quite ends in a large fleet, and must not excuse a node for good. */
  private void noteChanges(NodeView view, boolean first) {
    Account account = view.account;
    long changes = view.entry.changes() - account.countedChanges;
    boolean many = first || changes * UPHEAVAL_SHARE > view.entry.partitionCount();
    if (many) {
      account.reconfiguredNanos = agenda.now();
    }
    if (many || agenda.now() - account.countedNanos >= SECOND / 2) {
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
    if (behind == 0 && account.holdingSeconds == 0 && keepsUp(view)) {
      account.soundNanos = agenda.now();
      if (hasItsShareAgain(view)) {
        account.failedNanos = 0;
        account.hasBeenAside = false;
      }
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
    account.holdingSeconds =
        Math.max(0, account.holdingSeconds - patience.forgiven * Math.max(0, seconds - holding))
            + holding * harm;
    if (isExcused(view, patience) || areMostPeersBehindToo(view)) {
      account.holdingSeconds = 0;
    } else if (holding > 0 && account.holdingSeconds >= HOLDING_SECONDS && mayGo(view, spare)) {
      setAside(view);
    }
    account.holdingSeconds = Math.min(account.holdingSeconds, HOLDING_SECONDS);
  }

  /** A node asks for primaries only while it keeps up. */
  private boolean hasItsShareAgain(NodeView view) {
    return view.entry.primaries()
        >= view.entry.partitionCount() / fleet.state.plan().replicas() * 3 / 4;
  }

  /**
   * A healthy node is behind too while it takes thousands of roles or catches up, as after a
   * failure or a start. The primaries that it sheds are no excuse.
   */
  private boolean isExcused(NodeView view, Patience patience) {
    Account account = view.account;
    long longestNanos =
        isDoubted(view) && isWaitedFor(view) ? patience.doubtedExcuseNanos : LONGEST_EXCUSE_NANOS;
    if (account.onTrial && canBeReplaced(view)) {
      longestNanos = Math.min(longestNanos, TRIAL_NANOS);
    }
    return (agenda.now() - account.reconfiguredNanos < SETTLING_NANOS
            || !view.entry.isCompleteEverywhere())
        && agenda.now() - account.soundNanos < longestNanos
        && Math.max(account.failedNanos, account.shedNanos) < account.soundNanos;
  }

  /**
   * A node compares itself with heartbeats that it reads late. When all are swamped at once, each
   * takes itself for the only one.
   */
  private boolean areMostPeersBehindToo(NodeView view) {
    return medianOfPeers(view, peer -> keepsUp(peer) && !areBothSwamped(view, peer) ? 1 : 0)
            .orElse(1)
        == 0;
  }

  /** Such a peer could take none of its work, and whose queue is longer is chance. */
  private static boolean areBothSwamped(NodeView view, NodeView peer) {
    return Math.min(view.strain().busyPercent(), peer.strain().busyPercent()) == 100;
  }

  private boolean keepsUp(NodeView view) {
    return fleet.stalenessNanos(view) == 0
        && agenda.now() - view.account.fellBehindNanos >= SETTLING_NANOS;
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
    return view.entry.primaries() == 0 && agenda.now() - view.account.ledNanos >= SETTLING_NANOS;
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

  /** Has others take its replicas at once, if there are others and few are aside already. */
  void replace(NodeView view, String reason) {
    if (canBeReplaced(view) && hasRoomAside(view)) {
      view.account.givenUp = true;
      setAside(view, reason);
    }
  }

  private void setAside(NodeView view) {
    view.account.givenUp = view.account.hasBeenAside && isDoubted(view);
    setAside(
        view,
        "is so far behind that its peers' writes wait for it (%d%% busy, %d ms to sync)"
            .formatted(
                view.strain().busyPercent(),
                Objects.requireNonNull(view.report).syncNanos() / 1_000_000));
  }

  private void setAside(NodeView view, String reason) {
    Account account = view.account;
    account.hasBeenAside = true;
    account.onTrial = false;
    account.failedNanos = agenda.now();
    aside.strike(view.node());
    agenda.reached("manager: a limping node is set aside");
    fleet.judge(
        view,
        Health.SLOW,
        view.isBusy() ? Event.Kind.NODE_SATURATED : Event.Kind.DISK_SLOW,
        reason);
  }

  private boolean isDueATry(NodeView view) {
    return agenda.now() - view.account.failedNanos >= LONGEST_ASIDE_NANOS
        || (!aside.isActive(view.node())
            && agenda.now() - view.account.heldNanos >= SECOND
            && !isGivenUp(view));
  }

  /** When others take the place of a node that is aside: once it has failed or missed its try. */
  public long replacedAtNanos(NodeView view) {
    return isGivenUp(view) ? 0 : aside.untilNanos(view.node()) + 2 * fleet.reportIntervalNanos();
  }

  private boolean isGivenUp(NodeView view) {
    return view.health() == Health.SLOW && view.account.givenUp && canBeReplaced(view);
  }

  /** Notes that it hands primaries over for its wait. */
  public void onShed(NodeView view) {
    view.account.shedNanos = agenda.now();
  }

  /** Whether it has been set aside, and has not carried its share since. */
  public boolean isDoubted(NodeView view) {
    long failedNanos = view.account.failedNanos;
    return failedNanos != 0 && agenda.now() - failedNanos < LONGEST_DOUBT_NANOS;
  }

  /** Whether it was set aside for being slow, and may be so again before it has caught up. */
  public boolean isOnTrial(NodeView view) {
    return view.account.onTrial;
  }
}
