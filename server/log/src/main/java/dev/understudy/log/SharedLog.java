package dev.understudy.log;

import dev.understudy.env.Disk;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The log of one node, on its disk. */
public final class SharedLog implements NodeLog {
  /** The alarm of a boot that gives up the disk's id, and with it every copy on that disk. */
  public static final String NEW_DISK_ALARM =
      "part of the log is damaged or missing; this node counts as having a new disk";

  public static final String OLD_IMAGE_ALARM =
      "this disk holds less than it has synced, as an old image would; its copies count as lost";

  /** How long to wait before trying a failed disk operation again. */
  static final long RETRY_NANOS = 200_000_000;

  private static final long STOP_PATIENCE_NANOS = 2_000_000_000;
  private static final int KEPT_BOOTS = 32;
  private static final int LEAST_BUFFER_BYTES = 4 << 20;
  private static final int MOST_BUFFER_BYTES = 8 << 20;
  private static final int PARTITIONS_PER_SEGMENT_STEP = 2048;
  private static final int LARGEST_SEGMENT_FACTOR = 4;

  final Environment env;
  final Observer observer;
  final Segments segments;
  final BatchWriter writer;
  final EntryReader reader;
  final Trimmer trimmer;
  final Proofs proofs;
  final Sealer sealer;
  final PartitionWalk walk = new PartitionWalk();
  final RunTable cachedRuns = new RunTable();
  final SparePages sparePages;
  final List<SetAsideEnd> setAside = new ArrayList<>();
  Listener listener = new Deaf();
  Damage.Known knownDamage;

  private final LogSettings settings;
  private final SegmentExpiry expiry;
  private final Map<Integer, LoggedPartition> partitions = new HashMap<>();

  /** The same in a list, where a walk does not wait for one cache miss after another. */
  private final List<LoggedPartition> inOrder = new ArrayList<>();

  private final Member self;
  private final List<Mark> earlierBoots;
  private final boolean lostUnknown;
  private final boolean hasGivenUpEnd;
  private final boolean foundIdentity;
  final long salt;

  private long cluster;
  private long epoch;
  private @Nullable Runnable whenOpen;
  private boolean savingIdentity;
  private boolean identityStale;
  private int newestSynced;
  private boolean hasUnwanted;

  /**
   * Recovers the log, or formats an empty directory. It halts the process if the directory is not
   * this node's, and waits for as long as the disk takes no writes.
   */
  public static void open(
      Environment env, int node, LogSettings settings, Observer observer, Consumer<NodeLog> ready) {
    open(env, node, settings, observer, UnreadableEnd.NEVER_GIVEN_UP, ready);
  }

  /** The same for a log that may be allowed to go on without an end that it cannot read. */
  public static void open(
      Environment env,
      int node,
      LogSettings settings,
      Observer observer,
      UnreadableEnd end,
      Consumer<NodeLog> ready) {
    new LogRecovery(
            env,
            node,
            end,
            found -> new SharedLog(env, node, settings, observer, found).boot(found, ready))
        .start();
  }

  private SharedLog(
      Environment env,
      int node,
      LogSettings settings,
      Observer observer,
      LogRecovery.Outcome found) {
    this.env = env;
    this.settings = settings;
    this.observer = observer;
    sparePages = new SparePages(settings.cacheBytes());
    Scan scan = found.scan();
    cluster = found.cluster();
    epoch = found.epoch();
    lostUnknown = found.lostUnknown();
    hasGivenUpEnd = found.hasGivenUpEnd();
    foundIdentity = found.hasIdentity();

    knownDamage = new Damage.Known(scan.damage);
    salt = scan.salt == 0 ? Batch.newSalt(env.random()) : scan.salt;
    // After an untraced loss the disk takes a new id. Unlike a flag, that needs nobody to clear it,
    // and it still tells the managers if this boot ends before it has reached them.
    LogManifest last = lostUnknown ? null : scan.manifest;
    self = new Member(node, last == null ? newId() : last.self().disk(), newId());
    List<Mark> boots = new ArrayList<>();
    if (last != null) {
      boots.addAll(last.earlierBoots());
      boots.add(new Mark(last.self(), scan.position));
    }
    earlierBoots = List.copyOf(boots.subList(Math.max(0, boots.size() - KEPT_BOOTS), boots.size()));
    proofs = new Proofs(env, self, earlierBoots, scan.cleanStop);
    writer = new BatchWriter(this, salt, scan.sequence, scan.position);
    segments =
        new Segments(
            env,
            this::segmentBytes,
            scan.segments,
            found.lastNumber(),
            writer::flush,
            this::makeRoom);
    sealer = new Sealer(this);
    reader = new EntryReader(this);
    trimmer = new Trimmer(this, settings);
    expiry = new SegmentExpiry(this, settings.ageNanos());
  }

  @Override
  public Member self() {
    return self;
  }

  @Override
  public long cluster() {
    return cluster;
  }

  @Override
  public long epoch() {
    return epoch;
  }

  @Override
  public void join(long joined, long joinedEpoch, Runnable done) {
    if (joinedEpoch < epoch) {
      throw new IllegalArgumentException("epoch " + joinedEpoch + " cannot follow " + epoch);
    }
    if (cluster != 0 && cluster != joined && !partitions().isEmpty()) {
      env.halt(
          "this data directory belongs to cluster %016x, not to %016x".formatted(cluster, joined));
      return;
    }
    cluster = joined;
    epoch = joinedEpoch;
    writer.movePosition();
    writer.saveManifest(
        () -> {
          saveIdentity();
          done.run();
        });
  }

  @Override
  public List<Integer> partitions() {
    return all().stream()
        .filter(LoggedPartition::exists)
        .map(each -> each.number & ~LoggedPartition.SHELF)
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public boolean holds(int partition) {
    return Stream.of(partition, partition | LoggedPartition.SHELF)
        .map(partitions::get)
        .anyMatch(each -> each != null && each.exists());
  }

  @Override
  public PartitionLog partition(int partition) {
    return numbered(partition);
  }

  private LoggedPartition numbered(int partition) {
    LoggedPartition known = partitions.get(partition);
    if (known == null) {
      known = new LoggedPartition(this, partition);
      add(known);
    }
    known.isUnwanted = false;
    return known;
  }

  @Override
  public void remove(int partition) {
    observer.onRemoved(partition);
    clear(partition);
    removeShelved(partition);
  }

  @Override
  public void removeForGood(int number) {
    remove(number);
    Stream.of(number, number | LoggedPartition.SHELF)
        .map(partitions::get)
        .filter(Objects::nonNull)
        .forEach(each -> each.isUnwanted = true);
    hasUnwanted = true;
  }

  /** It moves the others up in {@link #all}, so no walk over that may be under way. */
  void forgetUnwanted() {
    if (hasUnwanted) {
      inOrder.removeIf(LoggedPartition::mayBeForgotten);
      partitions.values().removeIf(LoggedPartition::mayBeForgotten);
      hasUnwanted = inOrder.stream().anyMatch(each -> each.isUnwanted);
    }
  }

  @Override
  public void shelve(int partition, long baseIndex, long baseTerm) {
    LoggedPartition current = numbered(partition);
    numbered(partition | LoggedPartition.SHELF).takeOver(current);
    current.reset(baseIndex, baseTerm);
  }

  @Override
  public void beginShelved(int partition, long baseIndex, long baseTerm) {
    numbered(partition | LoggedPartition.SHELF).reset(baseIndex, baseTerm);
  }

  @Override
  public @Nullable PartitionLog shelved(int partition) {
    LoggedPartition known = partitions.get(partition | LoggedPartition.SHELF);
    return known != null && known.exists() ? known : null;
  }

  @Override
  public void unshelve(int partition) {
    LoggedPartition shelf = numbered(partition | LoggedPartition.SHELF);
    shelf.dropUnsynced();
    numbered(partition).takeOver(shelf);
    removeShelved(partition);
  }

  @Override
  public void joinShelved(int partition) {
    numbered(partition).prepend(numbered(partition | LoggedPartition.SHELF));
    removeShelved(partition);
  }

  @Override
  public void removeShelved(int partition) {
    clear(partition | LoggedPartition.SHELF);
  }

  private void clear(int number) {
    LoggedPartition known = partitions.get(number);
    if (known != null) {
      known.clear();
    }
  }

  @Override
  public Mark mark() {
    return new Mark(self, writer.position());
  }

  @Override
  public List<Mark> earlierBoots() {
    return earlierBoots;
  }

  @Override
  public void onRegistered() {
    proofs.onRegistered();
  }

  @Override
  public List<Long> provenBoots() {
    return proofs.provenBoots;
  }

  @Override
  public void keepTimeOffset(long micros) {
    proofs.keepTimeOffset(micros);
  }

  @Override
  public long earlierTimeOffset() {
    return proofs.earlierTimeOffset;
  }

  @Override
  public boolean isBehindProof() {
    return proofs.behind;
  }

  @Override
  public void stop(Runnable done) {
    List<Runnable> waiting = new ArrayList<>(List.of(done));
    Runnable once =
        () -> {
          if (waiting.remove(done)) {
            done.run();
          }
        };
    env.schedule(STOP_PATIENCE_NANOS, once);
    writer.stop(once);
  }

  @Override
  public boolean lostUnknownPartitions() {
    return lostUnknown;
  }

  @Override
  public void makeRoom() {
    trimmer.makeRoom();
  }

  @Override
  public long ageNanos() {
    return settings.ageNanos();
  }

  @Override
  public void probe() {
    writer.wake();
  }

  @Override
  public long stalledNanos() {
    return writer.stalledNanos();
  }

  @Override
  public long syncNanos() {
    return writer.syncNanos();
  }

  @Override
  public long unsyncedBytes() {
    return writer.unsyncedBytes();
  }

  @Override
  public void fitBeside(long freeBytes) {
    trimmer.limitTo((freeBytes + segments.liveBytes()) / 3);
  }

  @Override
  public boolean keepsTooMuch() {
    return trimmer.keepsTooMuch();
  }

  @Override
  public long sizeBytes() {
    return segments.sizeBytes();
  }

  @Override
  public void listen(Listener newListener) {
    if (listener instanceof Deaf) {
      // Until now nobody could take a checkpoint, or say what has to stay.
      expiry.start();
    }
    listener = newListener;
  }

  private void add(LoggedPartition partition) {
    partitions.put(partition.number, partition);
    inOrder.add(partition);
  }

  List<LoggedPartition> all() {
    return inOrder;
  }

  /** Each segment costs a few visits to every partition, so thousands get larger ones. */
  long segmentBytes() {
    long times = Math.min(LARGEST_SEGMENT_FACTOR, 1 + inOrder.size() / PARTITIONS_PER_SEGMENT_STEP);
    long scaled = Math.min(times * settings.segmentBytes(), settings.replayBytes() / 4);
    return Math.max(settings.segmentBytes(), scaled);
  }

  /** What one batch or one round of reads may take in memory, apart from its last entry. */
  long bufferBytes() {
    return Math.max(LEAST_BUFFER_BYTES, Math.min(MOST_BUFFER_BYTES, settings.cacheBytes() / 4));
  }

  LogManifest manifest(long segmentBytes) {
    return new LogManifest(self, cluster, earlierBoots, List.of(), segmentBytes);
  }

  void reportDurable(LoggedPartition partition) {
    reportLogged(partition);
    if (!partition.isShelved() || partition.exists()) {
      listener.onDurable(partition.number & ~LoggedPartition.SHELF);
    }
  }

  void reportUnreadChanged(LoggedPartition partition) {
    if (!partition.isShelved()) {
      listener.onUnreadChanged(partition.number);
    }
  }

  /** The first batch of a segment is durable. */
  void onRolled(Segment segment) {
    if (segment.usedBytes > 0) {
      newestSynced = segment.number;
      saveIdentity();
      if (whenOpen != null && foundIdentity) {
        // As at any other roll, writes need not wait for the file to name the new segment.
        env.atEndOfTurn(this::announceOpen);
      }
      trimmer.onStep();
    }
  }

  /** A read has met damage. The manifest also restates whatever the bad batches said. */
  void onUnreadable(Damage place) {
    if (!knownDamage.places().contains(place)) {
      knownDamage = knownDamage.with(place);
      writer.saveManifest(() -> {});
    }
  }

  /** Lets the file of a dropped segment go, once nothing can want its bytes. */
  void retire(Segment dropped) {
    if (setAside.stream().noneMatch(end -> end.putsOff(dropped, () -> retire(dropped)))) {
      reader.afterOpenReads(() -> segments.retire(dropped));
    }
  }

  void limitCache() {
    if (cachedRuns.weightBytes() - unsyncedBytes() > settings.cacheBytes()
        || env.rarely("log: an early eviction")) {
      all().forEach(LoggedPartition::evictHalf);
    }
  }

  private void boot(LogRecovery.Outcome outcome, Consumer<NodeLog> ready) {
    Scan scan = outcome.scan();
    scan.partitions
        .tailMap(LoggedPartition.SHELF)
        .forEach(
            (number, shelved) -> {
              FoundPartition current = scan.partitions.get(number & ~LoggedPartition.SHELF);
              if (current != null) {
                current.shareSectionsWith(shelved);
              }
            });
    scan.partitions.forEach((number, found) -> adopt(number, found, !scan.failedReads.isEmpty()));
    // The last batch may be only in the page cache, and if its sync had failed, a second sync would
    // succeed without writing it. So its entries are written again, with this boot's manifest.
    scan.takeLastSections(
        (number, entries) -> {
          LoggedPartition partition = partitions.get(number);
          if (partition != null) {
            List<Entry> held = entries.stream().filter(partition::holds).toList();
            if (!held.isEmpty()) {
              writer.carry(partition, held, () -> {});
            }
          }
        });
    reportDamage(scan.sawNewDamage() && scan.failedReads.isEmpty());
    scan.failedReads.forEach(place -> new UnreadablePlace(this, place).schedule());
    if (proofs.behind && !hasGivenUpEnd) {
      env.log(Environment.Level.ALARM, OLD_IMAGE_ALARM);
    }

    outcome.otherFiles().stream()
        .map(name -> SetAsideEnd.markedBy(name, this, scan.segments))
        .filter(Objects::nonNull)
        .forEach(setAside::add);
    Runnable open =
        () -> {
          observer.onOpened(self);
          all().forEach(this::reportLogged);
          ready.accept(this);
          setAside.forEach(SetAsideEnd::tryAgain);
        };
    // A seal that stayed unsound would cost the disk its id at the next boot.
    whenOpen = outcome.isSealSound() ? open : () -> sealer.afterSeal(open);
    writer.saveManifest(() -> {});
  }

  private void adopt(int number, FoundPartition found, boolean hasUnreadParts) {
    SectionIndex sections =
        hasUnreadParts ? found.settleAroundUnread(sparePages) : found.settle(sparePages);
    if (found.damaged || found.note.length > 0 || !found.shape.isUntouched()) {
      // Nobody counts on a shelved log to be complete.
      boolean damaged =
          (found.damaged || lostUnknown || hasGivenUpEnd) && number < LoggedPartition.SHELF;
      LoggedPartition partition =
          new LoggedPartition(
              this, number, found.shape, sections, damaged, found.committedIndex(), found.note);
      partition.unreadFromIndex = found.unreadFromIndex;
      partition.unreadIndex = found.unreadIndex;
      partition.endBeforeDamage = lostUnknown || hasGivenUpEnd ? null : found.endBeforeDamage;
      add(partition);
    }
  }

  private void reportDamage(boolean sawDamage) {
    long flagged = all().stream().filter(LoggedPartition::isDamaged).count();
    if (lostUnknown) {
      env.reached("log: untraced damage");
      env.log(Environment.Level.ALARM, NEW_DISK_ALARM);
    } else if (flagged > 0) {
      env.reached("log: traced damage");
      env.log(
          Environment.Level.ALARM,
          "the logs of " + flagged + " partitions are damaged, and must be repaired from peers");
    } else if (sawDamage) {
      env.log(Environment.Level.WARN, "the log has damage, but in nothing that is still needed");
    }
  }

  private void reportLogged(LoggedPartition partition) {
    long index = partition.durableIndex();
    if (index >= 0 && !partition.isShelved()) {
      observer.onLogged(partition.number, index, partition.termAt(index));
    }
  }

  private void saveIdentity() {
    identityStale = savingIdentity;
    if (!savingIdentity) {
      savingIdentity = true;
      // A starting node has no write to hold up yet, and opens its state on the other lane.
      Disk.Lane lane = whenOpen == null ? Disk.Lane.BULK : Disk.Lane.LOG;
      new IdentityFile(self.node(), cluster, salt, newestSynced, epoch)
          .save(env.disk(), lane, this::onIdentitySaved);
    }
  }

  private void onIdentitySaved(@Nullable IOException failure) {
    savingIdentity = false;
    if (failure != null) {
      env.schedule(RETRY_NANOS, this::saveIdentity);
      return;
    }
    if (identityStale) {
      saveIdentity();
    }
    announceOpen();
  }

  private void announceOpen() {
    Runnable open = whenOpen;
    whenOpen = null;
    if (open != null) {
      open.run();
    }
  }

  private long newId() {
    return env.random().nextLong(1, Long.MAX_VALUE);
  }

  /** Stands in until the node listens. Flags and repeated requests make up for what it misses. */
  private static final class Deaf implements Listener {
    @Override
    public void onDurable(int partition) {}

    @Override
    public void onCheckpointWanted(int partition) {}

    @Override
    public void onDamaged(int partition) {}
  }
}
