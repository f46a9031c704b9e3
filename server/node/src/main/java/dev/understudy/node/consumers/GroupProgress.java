package dev.understudy.node.consumers;

import dev.understudy.api.Cursor;
import dev.understudy.env.Environment;
import dev.understudy.node.replica.due.PrimaryTerm;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.GroupLag;
import dev.understudy.service.consumers.ConsumerMessage.Loss;
import dev.understudy.service.consumers.GroupPosition;
import dev.understudy.service.consumers.GroupRow;
import dev.understudy.service.consumers.GroupSettings;
import dev.understudy.service.consumers.SetAsideEvent;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.state.machine.ListGroups;
import dev.understudy.state.machine.ReadOwed;
import dev.understudy.state.machine.SavePosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far one group has come in one partition, in one term. It takes events as they commit while it
 * keeps up, and otherwise reads them. Its stored position follows a moment later.
 */
final class GroupProgress {
  /** These bound the stored position, which names each key. */
  private static final int MOST_KEYS = 2048;

  private static final int ENOUGH_KEY_CHARS = 256 << 10;
  private static final int KEYS_IN_A_READ = 128;

  /** Of one entry. Each may copy an event. */
  private static final int MOST_OUTCOMES = 24;

  /** After this a read no longer keeps those of other partitions waiting. */
  private static final long SLOW_READ_NANOS = 100_000_000;

  final GroupQueue queue;
  final long createdIndex;
  GroupSettings settings;

  private final PartitionGroups owner;
  private final PrimaryTerm term;
  private final Map<String, KeyBacklog> keys = new LinkedHashMap<>(0);
  private final Map<String, KeyBacklog> retries = new LinkedHashMap<>(0);
  private final Set<KeyBacklog> unread = new LinkedHashSet<>(0);
  private int keyChars;
  private boolean isOver;

  /** Every event up to here is done, or in a key's backlog. */
  private Cursor through;

  /** The first event behind that, or null if there is none. */
  private @Nullable Cursor next;

  private @Nullable Read read;

  private final List<SavePosition.Outcome> unsaved = new ArrayList<>(0);
  private int savingOutcomes;

  /** The entry that saves the position, or 0. */
  private long savingIndex;

  private int setAside;
  private long dropped;
  private long toldDropped;
  private boolean tookBack;
  private long knownCluster;
  private long heardRecoveries;

  /** Whether a consumer has been given the loss, and has not said that it has heard. */
  private boolean isLossOut;

  GroupProgress(PartitionGroups owner, GroupQueue queue, ListGroups.Group stored) {
    this.owner = owner;
    this.queue = queue;
    term = owner.term;
    GroupRow row = stored.row();
    createdIndex = row.createdIndex();
    settings = row.settings();
    through = row.position().through();
    next = stored.next();
    knownCluster = row.knownCluster();
    heardRecoveries = row.heardRecoveries();
    tookBack = stored.missesPromotion() || heardRecoveries != owner.recoveries;
    queue.add(this);
    row.position().lagging().forEach(owed -> open(owed.key(), false, owed.after()).resume(owed));
    onCommittedThrough(owner.latest);
  }

  int partition() {
    return term.partition();
  }

  /** Takes what others than this may have changed. */
  void onListed(ListGroups.Group stored) {
    settings = stored.row().settings();
    setAside = stored.setAside();
    toldDropped = Math.max(toldDropped, stored.dropped().told());
    if (stored.dropped().events() > Math.max(dropped, toldDropped)) {
      alarm("has missed events that expired before it read them. `status` counts them");
    }
    dropped = stored.dropped().events();
    noteLag();
    offerLoss();
    // Until their outcomes are saved, events that are done still look retried.
    if (unsaved.isEmpty()) {
      stored.retried().stream()
          .filter(owed -> !retries.containsKey(owed.key()))
          .forEach(owed -> open(owed.key(), true, owed.after()).update());
    }
  }

  private void alarm(String what) {
    queue.all.alarm(ConsumerGroups.ALARM + queue.name + " " + what);
  }

  private KeyBacklog open(String key, boolean isRetry, @Nullable Cursor unreadAfter) {
    KeyBacklog backlog = new KeyBacklog(this, key, isRetry, unreadAfter);
    (isRetry ? retries : keys).put(key, backlog);
    keyChars += key.length();
    noteLag();
    return backlog;
  }

  void remove(KeyBacklog backlog) {
    if ((backlog.isRetry ? retries : keys).remove(backlog.key, backlog)) {
      keyChars -= backlog.key.length();
      unread.remove(backlog);
      onMoved();
      wantReadIfBehind();
      if (backlog.isRetry) {
        owner.listAgain();
      }
    }
  }

  private int roomForKeys() {
    return keyChars < ENOUGH_KEY_CHARS ? Math.max(0, MOST_KEYS - keys.size()) : 0;
  }

  /** Takes the partition's next event. */
  void onCommitted(StoredEvent event) {
    if (event.cursor().isAfter(through)
        && next == null
        && read == null
        && roomForKeys() > 0
        && queue.hasRoomForNewEvents()
        && !queue.all.parts.env().rarely("a group reads an event that it has seen commit")) {
      add(event);
    } else {
      onCommittedThrough(event.cursor());
    }
  }

  private void onCommittedThrough(Cursor latest) {
    next = next == null && latest.isAfter(through) ? latest : next;
    noteLag();
    wantReadIfBehind();
  }

  private void add(StoredEvent event) {
    through = event.cursor();
    KeyBacklog backlog = keys.get(event.key());
    (backlog == null ? open(event.key(), false, null) : backlog).add(event);
  }

  /** One of a key's events has expired or been erased, or with null all of them have. */
  void onRemoved(String key, @Nullable Cursor event) {
    for (KeyBacklog backlog : new KeyBacklog[] {keys.get(key), retries.get(key)}) {
      if (backlog != null
          && (event == null || (!backlog.isRetry && event.isAfter(backlog.owedAfter())))) {
        backlog.evict();
        backlog.update();
      }
    }
    if (event == null && read != null) {
      read.isOutdated = true;
    }
  }

  /** A set-aside event may have been erased or discarded, and must not come from a buffer. */
  void onSetAsideRemoved() {
    List.copyOf(retries.keySet()).forEach(key -> onRemoved(key, null));
  }

  void wantRead(KeyBacklog backlog) {
    unread.add(backlog);
    wantReadIfBehind();
  }

  private void wantReadIfBehind() {
    if (!isOver && read == null && (!unread.isEmpty() || (next != null && roomForKeys() > 0))) {
      queue.wantRead(this);
    }
  }

  /** Returns whether it has begun a read, whose end it will report. */
  boolean tryRead() {
    if (!term.canRun() || (unread.isEmpty() && !queue.hasRoomForNewEvents())) {
      wantReadIfBehind();
      return false;
    }
    read = new Read();
    term.inTurn(read::start);
    return true;
  }

  private final class Read {
    private final List<KeyBacklog> backlogs = new ArrayList<>();
    private final List<ReadOwed.Key> asked = new ArrayList<>();
    private boolean isOutdated;
    private boolean holdsPlace = true;

    void start() {
      if (isOver || !term.canRun()) {
        end();
        return;
      }
      unread.removeIf(backlog -> backlog.wantedRead() == null);
      unread.stream().limit(KEYS_IN_A_READ).forEach(backlogs::add);
      backlogs.forEach(backlog -> asked.add(Objects.requireNonNull(backlog.wantedRead())));
      Environment env = queue.all.parts.env();
      int most =
          next == null || !queue.hasRoomForNewEvents()
              ? 0
              : Math.min(
                  roomForKeys(),
                  env.rarely("a group reads in tiny pages") ? 2 : EventQuery.MOST_EVENTS);
      env.schedule(SLOW_READ_NANOS, this::giveUpPlace);
      term.read(new ReadOwed(queue.name, asked, through, most), this::onAnswer);
    }

    private void onAnswer(Status status, byte[] result) {
      if (status != Status.OK) {
        queue.all.parts.env().schedule(SLOW_READ_NANOS, this::end);
        return;
      } else if (!isOver && !isOutdated) {
        take(ReadOwed.Found.CODEC.fromBytes(result));
      }
      end();
    }

    private void take(ReadOwed.Found found) {
      for (int i = 0; i < found.keys().size(); i++) {
        if (unread.remove(backlogs.get(i))) {
          backlogs.get(i).onRead(asked.get(i), found.keys().get(i));
        }
      }
      found.feed().forEach(GroupProgress.this::add);
      if (found.passed().isAfter(through)) {
        through = found.passed();
        onMoved();
      }
      next = found.next();
      onCommittedThrough(owner.latest);
    }

    private void giveUpPlace() {
      if (holdsPlace) {
        holdsPlace = false;
        queue.onReadEnded();
      }
    }

    private void end() {
      read = null;
      giveUpPlace();
      wantReadIfBehind();
    }
  }

  boolean hasRoomToSetAside() {
    return setAside + unsaved.size() < SetAsideEvent.MOST_IN_A_PARTITION && term.mayGrow();
  }

  void addOutcome(KeyBacklog backlog, Cursor event, @Nullable String failure) {
    unsaved.add(new SavePosition.Outcome(backlog.key, event, backlog.isRetry, failure));
    onMoved();
    if (failure != null && !backlog.isRetry) {
      queue.all.parts.env().reached("a group sets an event aside");
      alarm("has set aside an event that kept failing. `consumers failed` lists such events");
    }
  }

  void onMoved() {
    if (!isOver) {
      queue.all.saveSoon(this);
    }
  }

  private void saveUnlessOver() {
    if (!isOver) {
      save();
    }
  }

  void save() {
    if (savingIndex != 0 || !term.canRun()) {
      onMoved();
      return;
    }
    savingOutcomes = Math.min(unsaved.size(), MOST_OUTCOMES);
    GroupPosition position =
        new GroupPosition(through, keys.values().stream().map(KeyBacklog::owed).toList());
    savingIndex =
        term.log(
            new SavePosition(
                    queue.name,
                    createdIndex,
                    position,
                    knownCluster,
                    heardRecoveries,
                    toldDropped,
                    unsaved.subList(0, savingOutcomes))
                .encode());
  }

  /** A system command has run under a later index than it was given. */
  void onRenumbered(long givenIndex, long index) {
    savingIndex = savingIndex == givenIndex ? index : savingIndex;
  }

  /** The entry of some group's position has been committed. */
  void onSaveEnded(long index, boolean ran) {
    if (index != savingIndex) {
      return;
    }
    savingIndex = 0;
    List<SavePosition.Outcome> saved = unsaved.subList(0, ran ? savingOutcomes : 0);
    for (SavePosition.Outcome outcome : saved) {
      KeyBacklog backlog = (outcome.wasRetry() ? retries : keys).get(outcome.key());
      if (backlog != null && outcome.failure() != null) {
        backlog.onSetAside(outcome.cursor());
      }
      owner.listAgain();
    }
    saved.clear();
    if (!ran || !unsaved.isEmpty()) {
      onMoved();
    }
  }

  private void offerLoss() {
    if (!isOver && !isLossOut && (tookBack || dropped > toldDropped)) {
      queue.offerLoss(this);
    }
  }

  /** It is offered again unless the consumer says in time that it has heard. */
  Loss giveLoss() {
    isLossOut = true;
    queue.all.parts.env().reached("a group hears of a loss");
    queue
        .all
        .parts
        .env()
        .schedule(
            TimeUnit.MILLISECONDS.toNanos(settings.ackMillis()),
            () -> {
              isLossOut = false;
              offerLoss();
            });
    return new Loss(partition(), dropped - toldDropped, dropped, tookBack);
  }

  void onHeard(Loss loss) {
    toldDropped = Math.max(toldDropped, Math.min(dropped, loss.expiredInAll()));
    if (loss.tookBack() && isLossOut) {
      tookBack = false;
      knownCluster = queue.all.cluster();
      heardRecoveries = owner.recoveries;
      // A recovered partition is soon handed to a better primary, which would tell of it again.
      term.inTurn(this::saveUnlessOver);
    }
    queue.withdrawLoss(this);
    offerLoss();
    onMoved();
  }

  /** Whether its stored position says all that there is to say. */
  boolean isIdle() {
    return keys.isEmpty()
        && retries.isEmpty()
        && next == null
        && read == null
        && savingIndex == 0
        && setAside == 0
        && dropped == 0
        && !tookBack
        && !queue.all.isUnsaved(this);
  }

  boolean hasNothingToReport() {
    return keys.isEmpty() && next == null && setAside == 0 && dropped == 0 && toldDropped == 0;
  }

  private void noteLag() {
    if (!isOver && !hasNothingToReport()) {
      queue.lagging.add(this);
    }
  }

  GroupLag lag(long nowMillis) {
    long oldestMillis =
        Stream.concat(keys.values().stream().map(KeyBacklog::owedAfter), Stream.ofNullable(next))
            .mapToLong(Cursor::millis)
            .reduce(nowMillis, Math::min);
    return new GroupLag(
        queue.name, nowMillis - oldestMillis, setAside, dropped, dropped - toldDropped);
  }

  void abandon() {
    isOver = true;
    keys.values().forEach(KeyBacklog::abandon);
    retries.values().forEach(KeyBacklog::abandon);
    queue.remove(this);
    queue.all.cancelSave(this);
  }
}
