package dev.understudy.log;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.NodeIds;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a directory at start-up, and refuses one that is not this node's. It writes nothing. */
final class LogRecovery {

  private final Environment env;
  private final int node;
  private final Consumer<Outcome> then;
  private final TreeMap<String, Long> files;
  private final ArrayDeque<String> unread = new ArrayDeque<>();
  private @Nullable IdentityFile identity;
  private @Nullable IOException identityFailure;

  /**
   * What was found.
   *
   * @param lostUnknown whether synced changes may be lost that cannot be traced to partitions
   * @param lastNumber no segment has had a higher number
   * @param hasIdentity whether the identity file is there and intact
   * @param isSealSound whether the seal, if there is one, is intact and true of this disk
   */
  record Outcome(
      Scan scan,
      long cluster,
      long epoch,
      boolean lostUnknown,
      int lastNumber,
      boolean hasIdentity,
      boolean isSealSound) {}

  LogRecovery(Environment env, int node, Consumer<Outcome> then) {
    this.env = env;
    this.node = node;
    this.then = then;
    this.files = env.disk().filesAtStart();
    queueSegments();
  }

  private void queueSegments() {
    files.keySet().stream().filter(name -> Segment.numberOf(name) > 0).forEach(unread::add);
  }

  void start() {
    if (files.containsKey(IdentityFile.FILE)) {
      DiskFile file = env.disk().open(IdentityFile.FILE, Disk.Lane.BULK);
      file.read(0, IdentityFile.MAX_BYTES, this::onIdentity, this::onIdentityUnread);
      file.close();
    } else if (files.keySet().stream().anyMatch(name -> name.matches("(raft|manager).*"))) {
      refuse("it belongs to a manager");
    } else {
      env.atEndOfTurn(() -> readNext(new Scan(0)));
    }
  }

  private void onIdentityUnread(IOException failure) {
    identityFailure = failure;
    readNext(new Scan(0));
  }

  private void onIdentity(byte[] bytes) {
    try {
      identity = IdentityFile.fromBytes(bytes);
    } catch (IdentityFile.Foreign foreign) {
      refuse(String.valueOf(foreign.getMessage()));
      return;
    }
    if (identity == null && unread.isEmpty()) {
      refuse("its file '" + IdentityFile.FILE + "' is not a node's, and it holds no log");
    } else if (identity == null) {
      env.reached("log: damaged identity");
      env.log(Environment.Level.WARN, "the identity file is damaged; restoring it from the log");
      readNext(new Scan(0));
    } else if (isOurs(identity.node())) {
      readNext(new Scan(identity.salt()));
    }
  }

  private void readNext(Scan scan) {
    String name = unread.poll();
    if (name == null && scan.skippedASegment && scan.salt != 0) {
      // Or the next boot would meet that segment's damage, and take it for new.
      queueSegments();
      readNext(new Scan(scan.salt));
      return;
    } else if (name == null) {
      Seal.read(env, files.containsKey(Seal.FILE), seal -> finish(scan, seal));
      return;
    }
    new SegmentWalk(env, name, files.getOrDefault(name, 0L), scan, () -> readNext(scan)).start();
  }

  /**
   * Whether the log's shape is known without that place. All shapes follow each manifest, so an
   * earlier place has only entries to give. One beyond an end that could be read has nothing.
   */
  private static boolean isDispensable(SegmentLoad.Unread place, Scan scan) {
    int number = Segment.numberOf(place.file());
    if (number == scan.lastSegment) {
      return place.end() <= scan.manifestOffset
          || (place.offset() >= scan.endOffset + Batch.FIXED_BYTES && !scan.badTail);
    }
    return number < scan.lastSegment || (place.offset() > 0 && !scan.badTail);
  }

  private void finish(Scan scan, Seal.Found seal) {
    LogManifest manifest = scan.manifest;
    if (manifest != null && !isOurs(manifest.self().node())) {
      return;
    }
    if (scan.lastSegment == 0 && scan.sawAnotherLog) {
      refuse(
          ("its file '%s' belongs to another log than the one that is here. Delete that file, and"
                  + " it is restored from this log")
              .formatted(IdentityFile.FILE));
      return;
    }
    int promised = identity == null ? 0 : identity.newestSegment();
    // The identity file follows the first batch, so without either nothing was ever stored.
    boolean formatted = files.containsKey(IdentityFile.FILE) || scan.lastSegment > 0;
    // On a disk that has just damaged something else, a bad tail may well have been synced.
    boolean damaged =
        scan.sawNewDamage() || (identity == null && files.containsKey(IdentityFile.FILE));
    boolean reachesSeal =
        seal.isReachedBy(manifest == null ? 0 : manifest.self().disk(), scan.position);
    boolean lostEnd = scan.lastSegment < promised || !reachesSeal || (damaged && scan.wholeBadTail);
    boolean lostUnknown = formatted && (scan.lostTrack || lostEnd);
    // A failed read shows nothing about what is stored, so it must not count as a loss.
    IOException sealFailure = seal.unknownFor();
    if (sealFailure != null) {
      halt(Seal.FILE, sealFailure);
      return;
    }
    if (identityFailure != null && (lostUnknown || scan.sawNewDamage())) {
      halt(IdentityFile.FILE, identityFailure);
      return;
    }
    for (SegmentLoad.Unread place : scan.failedReads) {
      if (identity == null || lostUnknown || !isDispensable(place, scan)) {
        halt(place.file(), place.cause());
        return;
      }
    }
    for (SegmentLoad.Unread place : scan.failedReads) {
      env.log(
          Environment.Level.WARN,
          "cannot read '%s' at byte %d (%s); partitions that need it take a peer's state"
              .formatted(place.file(), place.offset(), place.cause().getMessage()));
    }
    if (identityFailure != null) {
      env.log(Environment.Level.WARN, "cannot read the identity file; restoring it from the log");
    }
    long cluster = manifest == null ? 0 : manifest.cluster();
    if (cluster == 0 && identity != null) {
      cluster = identity.cluster();
    }
    int lastFile = scan.segments.stream().mapToInt(segment -> segment.number).max().orElse(0);
    long epoch = Math.max(scan.epoch, identity == null ? 0 : identity.epoch());
    then.accept(
        new Outcome(
            scan,
            cluster,
            epoch,
            lostUnknown,
            Math.max(promised, lastFile),
            identity != null,
            !seal.exists || (!lostUnknown && reachesSeal && seal.isWhole())));
  }

  private boolean isOurs(int owner) {
    if (owner != node) {
      refuse("it belongs to " + describe(owner));
    }
    return owner == node;
  }

  private void refuse(String reason) {
    env.halt(
        describe(node) + " cannot use this data directory: " + reason + ". Nothing was changed.");
  }

  private void halt(String name, IOException failure) {
    env.halt("cannot read '" + name + "' in the data directory: " + failure.getMessage());
  }

  private static String describe(int node) {
    int loop = NodeIds.loop(node);
    return NodeIds.processName(node) + (loop == 0 ? "" : " (loop " + loop + ")");
  }
}
