package dev.understudy.manager.health;

import dev.understudy.manager.index.PartitionList;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.report.Strain;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the leader believes of one node. It runs ahead of the committed record by a batch or two.
 */
public final class NodeView {
  private static final int BUSY_PERCENT = 70;

  final NodeEntry entry;
  NodeRecord record;
  long markPosition;
  long heardNanos;

  /** When it was first sent something that it has not answered; 0 if it owes nothing. */
  long askedNanos;

  /** When this leader committed its life, or 0. */
  long registeredNanos;

  /** Since when it has been in touch without a gap. */
  long steadyNanos;

  /** When a peer last complained of it, or 0. */
  long accusedNanos;

  /** When its life or health last changed. */
  long changedNanos;

  /** Until when its own reports do not bring it back from being down. */
  long heldDownUntilNanos;

  /** When it was last asked to greet others. */
  long surveyNanos;

  long ackedVersion;
  boolean hasAcked;

  /** Whether its present life registered during this leadership. */
  boolean registeredHere;

  boolean ahead;
  int muteStage;
  long vouchCheckedNanos;
  boolean vouched;
  List<Integer> accusing = List.of();
  long complainedNanos;
  @Nullable PartitionList waitingPartitions;
  ReportMessage.@Nullable Report report;
  long reportedNanos;
  long storeDoubtedUntilNanos = Long.MIN_VALUE;
  long countedNanos;
  long countedRequests;
  long requestsPerSecond;

  OverloadedMachines.Account account = new OverloadedMachines.Account();

  NodeView(NodeEntry entry) {
    this.entry = entry;
    this.record = entry.record();
    this.markPosition = entry.markPosition();
    this.ackedVersion = entry.lastChange();
  }

  public int node() {
    return record.node();
  }

  public Member life() {
    return record.life();
  }

  public NodeRecord record() {
    return record;
  }

  public NodeEntry entry() {
    return entry;
  }

  public Health health() {
    return record.health();
  }

  public long markPosition() {
    return markPosition;
  }

  public long changedNanos() {
    return changedNanos;
  }

  /** Its synced version; until it says, all that was committed before this leadership. */
  public long ackedVersion() {
    return ackedVersion;
  }

  /** Whether it has yet to answer a probe or a delta. */
  public boolean owesAnswer() {
    return askedNanos != 0;
  }

  /** Its last report to this leader in its present life. */
  public ReportMessage.@Nullable Report report() {
    return report;
  }

  public Strain strain() {
    return report == null ? Strain.NONE : report.strain();
  }

  /** Whether its last report shows little time to spare. */
  public boolean isBusy() {
    return strain().busyPercent() > BUSY_PERCENT;
  }

  public long requestsPerSecond() {
    return requestsPerSecond;
  }

  /** Its name in messages to the operator. */
  public String name() {
    if (life().isLogKeeper()) {
      return NodeIds.processName(node()) + " (as a log keeper)";
    }
    int loop = NodeIds.loop(node());
    return NodeIds.processName(node()) + (loop == 0 ? "" : " loop " + loop);
  }
}
