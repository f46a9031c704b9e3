package dev.understudy.simulation.check;

import dev.understudy.emulator.Monitor;
import dev.understudy.protocol.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/** What has really happened to each node's disk, whatever the nodes and managers believe of it. */
public final class Disks {
  private static final Disk UNTOUCHED = new Disk();

  private final Map<Integer, Disk> disks = new HashMap<>();

  private static final class Disk {
    final Map<Long, Tally> atBoot = new HashMap<>();
    Tally now = new Tally(0, 0);
    Member life = Member.NOBODY;
    boolean stoppedCleanly;
    boolean restored;

    /** The count of harms after the last that might go unseen. */
    int harmsAtDeception;

    /** Write-offs that may take effect at any moment, even on a later boot. */
    int pendingWriteOffs;

    /** Damage may lie unread for any time, and harms the disk again whenever it comes to light. */
    boolean damaged;
  }

  /** How often a disk has been harmed, and how often it has been left without a proof. */
  private record Tally(int harms, int doubts) {}

  private int allHarms;

  Disks() {}

  void onStarted(int node) {
    changing(node).stoppedCleanly = false;
  }

  void onOpened(Member life) {
    Disk disk = changing(life.node());
    disk.life = life;
    disk.atBoot.put(life.boot(), disk.now);
  }

  void onStopped(int node) {
    changing(node).stoppedCleanly = true;
  }

  public void onBootMemoryLost(int node) {
    Disk disk = changing(node);
    disk.now = new Tally(disk.now.harms, disk.now.doubts + (disk.stoppedCleanly ? 0 : 1));
  }

  public void onHarm(int node, Monitor.Harm harm) {
    onWrittenOff(node);
    Disk disk = changing(node);
    disk.restored =
        harm == Monitor.Harm.RESTORED || (disk.restored && harm != Monitor.Harm.EMPTIED);
    disk.damaged |= harm == Monitor.Harm.DAMAGED;
    disk.harmsAtDeception = harm == Monitor.Harm.EMPTIED ? disk.harmsAtDeception : disk.now.harms;
  }

  /** The node gives up what it has stored since, too, as it cannot tell what else is bad. */
  public void onDamageFound(int node) {
    if (isDamaged(node)) {
      onWrittenOff(node);
    }
  }

  private void onWrittenOff(int node) {
    allHarms++;
    Disk disk = changing(node);
    disk.now = new Tally(disk.now.harms + 1, disk.now.doubts + 1);
  }

  /** Gives what to run once the command has been answered or given up. */
  public Runnable onWriteOffSent(int node) {
    onWrittenOff(node);
    changing(node).pendingWriteOffs++;
    return () -> {
      onWrittenOff(node);
      changing(node).pendingWriteOffs--;
    };
  }

  /** Whether the disk still holds all that it has synced since that life began. */
  boolean isIntact(Member life) {
    Disk disk = of(life.node());
    // A rebuild of the managers names no boot, so then only a disk that was never harmed will do.
    Tally then = life.boot() == Member.DOUBTED ? UNTOUCHED.now : disk.atBoot.get(life.boot());
    return then != null && then.harms == disk.now.harms && disk.pendingWriteOffs == 0;
  }

  /** Whether it is intact, and every restart since that life can be proven. */
  boolean isSure(Member life) {
    Disk disk = of(life.node());
    return isIntact(life) && disk.now.equals(disk.atBoot.get(life.boot()));
  }

  int harms(int node) {
    return of(node).now.harms;
  }

  /** Whether it has been restored or damaged since it had had that many harms. */
  boolean mayHaveMisledSince(int node, int harms) {
    return of(node).harmsAtDeception > Math.max(0, harms);
  }

  int allHarms() {
    return allHarms;
  }

  public boolean isLatest(Member life) {
    return of(life.node()).life.equals(life);
  }

  boolean isDamaged(int node) {
    return of(node).damaged;
  }

  /** Whether the disk could pass for whole while it lacks something. */
  boolean mayMislead(int node) {
    return of(node).damaged || of(node).restored;
  }

  public boolean isAnyUnharmed(IntPredicate among) {
    return disks.keySet().stream()
        .anyMatch(
            node -> among.test(node) && harms(node) == 0 && !of(node).life.equals(Member.NOBODY));
  }

  boolean anyMayMislead() {
    return disks.keySet().stream().anyMatch(this::mayMislead);
  }

  private Disk of(int node) {
    return disks.getOrDefault(node, UNTOUCHED);
  }

  private Disk changing(int node) {
    return disks.computeIfAbsent(node, key -> new Disk());
  }
}
