package dev.understudy.state.copy;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.CopyProgress;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/** The full copies that one node sends and receives. */
public final class Copies {
  /** What has arrived of a copy that nobody asks for any more is kept for this long. */
  public static final long ORPHAN_NANOS = 300_000_000_000L;

  /** To start so short a copy anew costs less than to write each of them twice. */
  private static final int BRIEF_SECONDS = 60;

  private static final long FULL_SIZE_BYTES = 2 << 20;
  private static final int MOST_IN_ONE_PLACE = 8;
  private static final Comparator<Transfer> AS_ASKED_FOR =
      Comparator.comparingLong(transfer -> transfer.number);

  final Environment env;
  final Switchboard switchboard;
  final Snapshots snapshots;
  final long ballastBytes;
  final CopyTurns outbound;
  final CopyTurns inbound;

  /** How many copies are being sent. */
  int sending;

  /** How many attempts still await bytes. */
  int receiving;

  /** The size of the states that are being received. */
  long admittedBytes;

  private final CopySettings settings;
  private final String spoolPrefix;
  private final Observer observer;
  final Pace pace;
  private final Map<Integer, Transfer> transfers = new LinkedHashMap<>();
  private final Set<Transfer> urgentWaiting = new TreeSet<>(AS_ASKED_FOR);
  private final Set<Transfer> waiting = new TreeSet<>(AS_ASKED_FOR);
  private final Map<String, Timer> orphans = new TreeMap<>();
  private final Map<Address, Window.Path> paths = new HashMap<>();
  private long usualBytes = FULL_SIZE_BYTES;
  private long askedFor;
  private long copiesReceived;
  private long bytesReceived;

  /**
   * Starts serving copies.
   *
   * @param ballastBytes modelled state that the emulator charges for in each copy
   */
  public Copies(
      Environment env,
      Switchboard switchboard,
      Snapshots snapshots,
      CopySettings settings,
      long ballastBytes,
      Observer observer) {
    this(env, switchboard, snapshots, settings, observer, ballastBytes, "");
    switchboard.accept(Hello.Purpose.COPY, CopyMessage.CODEC, () -> new Sender(this));
  }

  /** For a process that fetches copies and serves none. */
  public static Copies receiving(
      Environment env, Switchboard switchboard, Snapshots snapshots, CopySettings settings) {
    return receiving(env, switchboard, snapshots, settings, "");
  }

  /** The same beside others on one disk. The names of its files start with the prefix. */
  public static Copies receiving(
      Environment env,
      Switchboard switchboard,
      Snapshots snapshots,
      CopySettings settings,
      String prefix) {
    return new Copies(env, switchboard, snapshots, settings, Observer.NONE, 0, prefix);
  }

  /** For parts, beside a node's full copies, whose next start deletes the files that are left. */
  public static Copies ofParts(
      Environment env, Switchboard switchboard, Snapshots snapshots, CopySettings settings) {
    return receiving(env, switchboard, snapshots, settings, Spool.PREFIX + "part-");
  }

  private Copies(
      Environment env,
      Switchboard switchboard,
      Snapshots snapshots,
      CopySettings settings,
      Observer observer,
      long ballastBytes,
      String prefix) {
    spoolPrefix = prefix + Spool.PREFIX;
    this.env = env;
    this.switchboard = switchboard;
    this.snapshots = snapshots;
    this.settings = settings;
    this.ballastBytes = ballastBytes;
    this.observer = observer;
    pace = new Pace(env, settings);
    outbound = new CopyTurns(env, pace, true);
    inbound = new CopyTurns(env, pace, false);
    env.disk().filesAtStart().keySet().stream()
        .filter(name -> name.startsWith(spoolPrefix))
        .forEach(this::deleteLater);
  }

  /**
   * Fetches a partition's state until an import has finished, and then runs {@code done}. A call
   * for a partition that is being fetched replaces the arguments, and keeps what has arrived.
   */
  public void receive(
      int partition,
      long minIndex,
      Supplier<List<Address>> sources,
      boolean urgent,
      Runnable done) {
    String name = spoolPrefix + partition;
    Timer deletion = orphans.remove(name);
    if (deletion != null) {
      deletion.cancel();
    }
    transfers
        .computeIfAbsent(
            partition, absent -> new Transfer(this, ++askedFor, partition, new Spool(env, name)))
        .aim(minIndex, sources, urgent, done);
    startWaiting();
  }

  /** Stops fetching a partition, if it is being fetched, and abandons its import. */
  public void cancel(int partition) {
    Transfer transfer = transfers.remove(partition);
    if (transfer != null) {
      transfer.stop();
      urgentWaiting.remove(transfer);
      waiting.remove(transfer);
      deleteLater(spoolPrefix + partition);
      startWaiting();
    }
  }

  /** Takes the latency of a live write. It is cheap enough to call for each. */
  public void observeWriteLatency(long nanos) {
    pace.observe(nanos);
  }

  /** The copies that are being received, or wait for their turn. */
  public List<CopyProgress> progress() {
    return transfers.values().stream().map(Transfer::progress).toList();
  }

  public boolean isReceiving(int partition) {
    return transfers.containsKey(partition);
  }

  /** Whether the sources of that copy have long been refusing it. */
  public boolean isRefused(int partition) {
    Transfer transfer = transfers.get(partition);
    return transfer != null && transfer.isRefused();
  }

  /** How many copies have been completed here. */
  public long copiesReceived() {
    return copiesReceived;
  }

  /** The bytes that crossed the network for them. */
  public long bytesReceived() {
    return bytesReceived;
  }

  /** Whether a copy of this size would end soon, with its share of the present pace. */
  boolean isBrief(long bytes) {
    return bytes * settings.concurrency() <= BRIEF_SECONDS * pace.receivedPerSecond();
  }

  Window.Path pathFrom(Address source) {
    return paths.computeIfAbsent(source, unused -> new Window.Path());
  }

  /** Whether the disk can take it beside the copies under way. */
  boolean findSpace(Transfer transfer, long bytes) {
    admittedBytes += bytes;
    transfer.admittedBytes = bytes;
    if (snapshots.hasRoomForCopy(transfer.partition, bytes, admittedBytes)) {
      snapshots.reserve(admittedBytes);
      return true;
    }
    env.reached("copy: the disk has no room for it");
    if (admittedBytes == bytes) {
      transfer.onNoRoom();
    }
    return false;
  }

  /**
   * An offer is only an estimate: rows may take more here than in their sender's files. Beyond it a
   * copy goes on for as long as the disk has room.
   */
  boolean hasSpaceToGoOn(Transfer transfer) {
    long excessBytes = transfer.storedBytes() - transfer.admittedBytes;
    return excessBytes <= 0
        || snapshots.hasRoomToGoOn(transfer.partition, transfer.storedBytes(), excessBytes);
  }

  /** A large state counts at once, and is forgotten gradually. */
  void onOffered(long bytes) {
    usualBytes = Math.min(FULL_SIZE_BYTES, Math.max(bytes, usualBytes - usualBytes / 8));
  }

  /**
   * A small copy spends its time in the queues of a busy sender, and not on the wire. So more of
   * them run at once, or load would take away the share that the pace gives them.
   */
  boolean hasRoom(long running, boolean urgent) {
    long inOnePlace = Math.min(MOST_IN_ONE_PLACE, FULL_SIZE_BYTES / usualBytes);
    return running < (urgent ? 2L : 1L) * settings.concurrency() * inOnePlace;
  }

  /** Starts the copies that there is room for: urgent ones first, then in the order asked for. */
  void startWaiting() {
    if (transfers.isEmpty()) {
      paths.clear();
    }
    startFrom(urgentWaiting, true);
    startFrom(waiting, false);
  }

  /** Puts it in line. */
  void onWaiting(Transfer transfer) {
    (transfer.urgent ? waiting : urgentWaiting).remove(transfer);
    (transfer.urgent ? urgentWaiting : waiting).add(transfer);
  }

  private void startFrom(Set<Transfer> line, boolean urgent) {
    while (!line.isEmpty() && hasRoom(receiving, urgent)) {
      Transfer next = line.iterator().next();
      line.remove(next);
      next.start();
    }
  }

  void onFinished(Transfer transfer) {
    transfers.remove(transfer.partition);
    copiesReceived++;
    bytesReceived += transfer.transferredBytes;
    observer.onCopied(transfer.partition, transfer.transferredBytes);
    startWaiting();
  }

  private void deleteLater(String name) {
    Runnable delete =
        () -> {
          orphans.remove(name);
          new Spool(env, name).delete();
        };
    orphans.put(name, env.schedule(ORPHAN_NANOS, delete));
  }
}
