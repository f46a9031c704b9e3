package dev.understudy.log;

import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.protocol.NodeIds;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a directory at start-up, and refuses one that is not this node's. It changes no file. */
final class LogRecovery {

  private final Environment env;
  private final int node;
  private final UnreadableEnd unreadableEnd;
  private final Consumer<Outcome> then;

  /** By file, from where on the log's end is left unread, once that has been allowed. */
  private final Map<String, Long> givenUp = new TreeMap<>();

  private final TreeMap<String, Long> files;
  private final ArrayDeque<String> unread = new ArrayDeque<>();
  private @Nullable IdentityFile identity;
  private @Nullable IOException identityFailure;

  /**
   * What was found.
   *
   * @param lostUnknown whether synced changes may be lost that cannot be traced to partitions
   * @param hasGivenUpEnd whether it is as an image of this disk from before its last writes
   * @param otherFiles the names of those that are no segments
   * @param lastNumber no segment has had a higher number
   * @param hasIdentity whether the identity file is there and intact
   * @param isSealSound whether the seal, if there is one, is intact and true of this disk
   */
  record Outcome(
      Scan scan,
      long cluster,
      long epoch,
      boolean lostUnknown,
      boolean hasGivenUpEnd,
      List<String> otherFiles,
      int lastNumber,
      boolean hasIdentity,
      boolean isSealSound) {}

  LogRecovery(Environment env, int node, UnreadableEnd unreadableEnd, Consumer<Outcome> then) {
    this.unreadableEnd = unreadableEnd;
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
    new SegmentWalk(
            env,
            name,
            files.getOrDefault(name, 0L),
            givenUp.getOrDefault(name, Long.MAX_VALUE),
            scan,
            () -> readNext(scan))
        .start();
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
    boolean lostUnknown = formatted && (scan.lostTrack || (lostEnd && givenUp.isEmpty()));
    if (lostUnknown && !givenUp.isEmpty()) {
      env.halt(
          "cannot read "
              + givenUp.keySet()
              + " in the data directory, and too little of the log is left");
      return;
    }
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
        onEndUnread(scan, place);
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
            !givenUp.isEmpty(),
            Stream.concat(files.keySet().stream(), marks())
                .filter(name -> Segment.numberOf(name) < 0)
                .distinct()
                .toList(),
            Math.max(promised, lastFile),
            identity != null,
            !seal.exists || (!lostUnknown && reachesSeal && seal.isWhole())));
  }

  /**
   * Without its end, the disk is an old image of itself, which peers repair. But an error that will
   * pass looks like one that will not, so that step is taken only where no write can be lost by it.
   */
  private void onEndUnread(Scan scan, SegmentLoad.Unread needed) {
    List<SegmentLoad.Unread> end =
        scan.failedReads.stream()
            .filter(
                place ->
                    Segment.numberOf(place.file()) >= scan.lastSegment
                        && !isDispensable(place, scan))
            .toList();
    IdentityFile known = identity;
    if (known == null
        || known.cluster() == 0
        || scan.manifest == null
        || end.isEmpty()
        || !givenUp.isEmpty()) {
      halt(needed.file(), needed.cause());
      return;
    }
    Runnable scanAgain =
        () -> {
          queueSegments();
          readNext(new Scan(known.salt()));
        };
    Runnable setAside =
        () -> {
          env.reached("log: an end that cannot be read is given up");
          end.forEach(place -> givenUp.put(place.file(), place.offset()));
          env.log(
              Environment.Level.ALARM,
              "the log's end cannot be read, in '%s' (%s). Other nodes have those writes, so it goes on without them, and keeps the file until it has caught up"
                  .formatted(end.get(0).file(), end.get(0).cause().getMessage()));
          setAside(marks().iterator(), scanAgain);
        };
    unreadableEnd.askIfSpare(
        known.cluster(),
        isSpare -> {
          if (isSpare) {
            end.get(0).readAgain(env, scanAgain, setAside);
          } else {
            halt(needed.file(), needed.cause());
          }
        });
  }

  private Stream<String> marks() {
    return givenUp.entrySet().stream().map(at -> SetAsideEnd.markOf(at.getKey(), at.getValue()));
  }

  /** The marks must be durable before any batch that lacks those ends. */
  private void setAside(Iterator<String> marks, Runnable next) {
    if (!marks.hasNext()) {
      next.run();
      return;
    }
    String mark = marks.next();
    SmallFiles.replace(
        env.disk(),
        Disk.Lane.BULK,
        mark,
        new byte[0],
        failure -> {
          if (failure == null) {
            setAside(marks, next);
          } else {
            env.halt("cannot write '" + mark + "' in the data directory: " + failure.getMessage());
          }
        });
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
