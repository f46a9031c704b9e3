package dev.understudy.node.consumers;

import dev.understudy.api.Cursor;
import dev.understudy.api.Text;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.node.replica.due.SystemWork;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.consumers.GroupRow;
import dev.understudy.service.consumers.GroupRows;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.machine.CountRecovery;
import dev.understudy.state.machine.ListGroups;
import dev.understudy.state.machine.ManageGroup;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.SavePosition;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.rows.Changes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The consumer groups of one partition in one term. It lists them once, and again when an entry has
 * changed their rows. Without any it looks at no row.
 */
final class PartitionGroups implements SystemWork {
  /** A partition that a restore or a standby has closed refuses every listing. */
  private static final long PAUSE_NANOS = 1_000_000_000;

  final PrimaryTerm term;

  /** The last event that it has seen commit. */
  Cursor latest = Cursor.OLDEST;

  /** How many the partition has had, as of the last listing. */
  long recoveries;

  private final ConsumerGroups all;
  private final ArrayDeque<Entry> uncommitted = new ArrayDeque<>(0);
  private List<GroupProgress> groups = List.of();
  private boolean isListed;
  private boolean isListingDue = true;
  private boolean isListing;

  /** Counts the times that groups were forgotten, so that an earlier listing is of no use. */
  private int resets;

  PartitionGroups(ConsumerGroups all, PrimaryTerm term) {
    this.all = all;
    this.term = term;
    isListed = term.hasRested() && !all.hasGroupsAtRestIn(term.partition());
    isListingDue = !isListed;
  }

  /** Whether consumers need not wait for it before they say that there is nothing to take. */
  boolean isServed() {
    return isListed || (term.hasRested() && resets == 0);
  }

  /** Whether the groups that it knows are all that its committed rows have. */
  boolean isCurrent() {
    return isListed && !isListingDue && !isListing;
  }

  void listAgain() {
    isListingDue = true;
    all.onListingMoved(this);
    all.listSoon(this);
  }

  /** Returns false if it has to wait. */
  boolean tryList() {
    if (isListing || !term.canRun()) {
      return false;
    }
    isListing = true;
    all.onListingMoved(this);
    term.inTurn(this::list);
    return true;
  }

  private void list() {
    int begunAt = resets;
    isListingDue = false;
    if (term.canRun()) {
      term.read(new ListGroups(all.cluster()), (status, rows) -> onListing(begunAt, status, rows));
    } else {
      isListing = false;
      listAgain();
    }
  }

  private void onListing(int begunAt, Status status, byte[] result) {
    if (status == Status.OK) {
      isListing = false;
      if (begunAt == resets) {
        take(ListGroups.RESULT.fromBytes(result));
      }
      all.onListingMoved(this);
    } else {
      term.retry(
          PAUSE_NANOS,
          () -> all.isLed(this),
          () -> {
            isListing = false;
            listAgain();
          });
    }
  }

  private void take(ListGroups.Found found) {
    if (!found.recoveries().include(all.cluster(), term.forcedAt()) && all.mayHaveGroups()) {
      // A group must not go on before its consumers can be told.
      if (term.canRun()) {
        term.log(new CountRecovery(all.cluster(), term.forcedAt()).encode());
      }
      listAgain();
      return;
    }
    List<ListGroups.Group> stored = found.groups();
    recoveries = found.recoveries().count();
    isListed = true;
    all.queues.values().forEach(queue -> queue.restsIn.clear(term.partition()));
    List<GroupProgress> former = groups;
    groups = new ArrayList<>(stored.size());
    for (ListGroups.Group group : stored) {
      GroupQueue queue = all.queueOf(group.name());
      GroupProgress known = queue.partitions.get(term.partition());
      boolean isSame = known != null && known.createdIndex == group.row().createdIndex();
      GroupProgress progress = isSame ? known : new GroupProgress(this, queue, group);
      groups.add(Objects.requireNonNull(progress));
      progress.onListed(group);
    }
    former.stream().filter(old -> !groups.contains(old)).forEach(GroupProgress::abandon);
  }

  @Override
  public void onRan(Entry entry) {
    Write write = entry.write();
    Effect effect = entry.effect();
    if (effect == null) {
      return;
    } else if (write != null && effect.kind() == Effect.Kind.RAN && SystemCommand.isIn(write)) {
      if (SystemCommand.isIn(write, ManageGroup.class)) {
        listAgain();
      } else if (SystemCommand.isIn(write, RestoreStep.class)
          || SystemCommand.isIn(write, Transition.Seal.class)
          || SystemCommand.isIn(write, Transition.Enlist.class)) {
        reset();
        listAgain();
      }
    }
    if (!groups.isEmpty() || isListing) {
      uncommitted.add(entry);
    }
  }

  @Override
  public void onSystemOutcome(Entry own, long index) {
    if (own.index() != index) {
      groups.forEach(group -> group.onRenumbered(own.index(), index));
    }
  }

  @Override
  public void onApplied(long index) {
    while (!uncommitted.isEmpty() && uncommitted.element().index() <= index) {
      Entry entry = uncommitted.remove();
      if (entry.write() != null && SystemCommand.isIn(entry.write(), SavePosition.class)) {
        boolean ran = Objects.requireNonNull(entry.effect()).kind() == Effect.Kind.RAN;
        groups.forEach(group -> group.onSaveEnded(entry.index(), ran));
      } else {
        Changes.forEachRow(entry, this::onRow);
      }
    }
  }

  private void onRow(byte[] group, byte[] name, @Nullable Text row) {
    SystemGroups.OfKey owner = SystemGroups.parse(group);
    if (GroupRows.isSpace(group)) {
      onGroupsRow(name, row);
    } else if (owner == null || owner.space() != SystemGroups.Space.EVENTS) {
      return;
    } else if (row == null) {
      Cursor event = EventRows.isEvent(name) ? EventRows.cursorIn(name) : null;
      groups.forEach(progress -> progress.onRemoved(owner.key(), event));
    } else if (EventRows.isEvent(name)) {
      StoredEvent event = EventRows.eventIn(owner.key(), name, row.toBytes()).event();
      if (EventRows.isBlank(row.toBytes())) {
        all.parts.env().reached("a service erases its events from among others");
        groups.forEach(progress -> progress.onRemoved(owner.key(), null));
      }
      latest = event.cursor().isAfter(latest) ? event.cursor() : latest;
      groups.forEach(progress -> progress.onCommitted(event));
    }
  }

  /** What has gone must not be delivered until the next listing either. */
  private void onGroupsRow(byte[] name, @Nullable Text row) {
    String group = GroupRows.groupOfMainRow(name);
    for (GroupProgress progress : List.copyOf(groups)) {
      if (group == null && row == null) {
        progress.onSetAsideRemoved();
      } else if (progress.queue.name.equals(group)
          && (row == null
              || GroupRow.decode(row.toBytes()).createdIndex() != progress.createdIndex)) {
        resets++;
        groups.remove(progress);
        progress.abandon();
      }
    }
    listAgain();
  }

  private void reset() {
    resets++;
    groups.forEach(GroupProgress::abandon);
    groups = List.of();
    uncommitted.clear();
    latest = Cursor.OLDEST;
    isListed = false;
  }

  @Override
  public long idleUntilMillis() {
    return isCurrent() && groups.stream().allMatch(GroupProgress::isIdle) ? NEVER : 0;
  }

  @Override
  public void rest() {
    groups.forEach(group -> group.queue.restsIn.set(term.partition()));
    abandon();
  }

  @Override
  public void abandon() {
    reset();
    all.onTermEnded(this);
  }
}
