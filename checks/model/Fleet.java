import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One state of a few partitions and the streams that own them. A history is a set of writes, and
 * the write with the number {@code 4 * partition + n} is that partition's.
 */
final class Fleet {
  static final int NODES = 2;
  static final int EVERYONE = (1 << NODES) - 1;

  /**
   * What never changes about a stream.
   *
   * @param base the writes that its log starts after
   * @param parents the streams that ended when it began, and whose logs lead to the base
   * @param siblings the streams that began with it, and itself
   * @param first its first configuration
   */
  record Stream(int partitions, int base, int parents, int siblings, Config first) {}

  /** Only the managers' copy says who is doubted or lost. One without members waits. */
  record Config(int version, int term, int members, int doubted, int lost) {
    static Config of(int version, int members) {
      return new Config(version, version, members, 0, 0);
    }

    boolean isWhole() {
      return members != 0 && (doubted | lost) == 0;
    }

    int bits() {
      return version << 20 | term << 12 | members << 8 | doubted << 4 | lost;
    }
  }

  /** A node's log of one stream, with the configuration that it stores beside it. */
  record Log(Config config, int writes, int lastTerm, boolean hasEnded) {
    Log ended(int kept) {
      return new Log(config, writes & kept, lastTerm, true);
    }
  }

  /** What a node's disk holds. A change makes a copy first, since states share disks. */
  static final class Disk {
    /** By stream, and null for those that it does not store. */
    Log[] logs = {};

    /** The writes that are in its partitions' stored rows. */
    int rows;

    /** For each partition the highest version that it has heard of, in eight bits. */
    int heard;

    Log log(int stream) {
      return stream < logs.length ? logs[stream] : null;
    }

    void put(int stream, Log log) {
      logs = Arrays.copyOf(logs, Math.max(logs.length, stream + 1));
      logs[stream] = log;
    }

    int heardOf(int partition) {
      return heard >> 8 * partition & 0xff;
    }

    void hear(int partition, int version) {
      heard += Math.max(0, version - heardOf(partition)) << 8 * partition;
    }

    Disk copy() {
      Disk copy = new Disk();
      copy.logs = logs;
      copy.rows = rows;
      copy.heard = heard;
      return copy;
    }

    long fingerprint() {
      long hash = Model.hash(0, rows, heard, 0, 0);
      for (int stream = 0; stream < logs.length; stream++) {
        Log log = logs[stream];
        if (log != null) {
          int kind = 2 * stream + (log.hasEnded ? 1 : 0);
          hash = Model.hash(hash, kind, log.config.bits(), log.writes, log.lastTerm);
        }
      }
      return hash;
    }
  }

  /** A term's primary. It lives on no node and never stops, so it may outlast its stream. */
  static final class Term {
    int stream;
    Config config;
    int history;

    /** The writes that it knows to be committed. */
    int committed;

    /** The nodes that have synced all of its history. */
    int acks;

    /** The nodes that have restarted since it opened, and so never follow it. */
    int gone;

    boolean hasCommitted;

    /** Whether it has proposed that the stream ends. */
    boolean hasStopped;

    Term copy() {
      Term copy = new Term();
      copy.stream = stream;
      copy.config = config;
      copy.history = history;
      copy.committed = committed;
      copy.acks = acks;
      copy.gone = gone;
      copy.hasCommitted = hasCommitted;
      copy.hasStopped = hasStopped;
      return copy;
    }

    long fingerprint() {
      int flags =
          stream << 12 | acks << 8 | gone << 4 | (hasStopped ? 2 : 0) | (hasCommitted ? 1 : 0);
      return Model.hash(0, config.bits(), history, committed, flags);
    }
  }

  /** What the managers store: by stream its configuration, or null if it has ended. */
  record Managers(int version, Config[] configs) {
    Config config(int stream) {
      return stream < configs.length ? configs[stream] : null;
    }

    Managers with(int stream, Config config) {
      Config[] next = Arrays.copyOf(configs, Math.max(configs.length, stream + 1));
      next[stream] = config;
      return new Managers(Math.max(version, config == null ? 0 : config.version), next);
    }

    long fingerprint() {
      long hash = version;
      for (int stream = 0; stream < configs.length; stream++) {
        hash =
            configs[stream] == null ? hash : Model.hash(hash, stream, configs[stream].bits(), 0, 0);
      }
      return hash;
    }
  }

  /** Every stream that ever began. No rule reads of one more than its configurations would say. */
  List<Stream> streams = List.of();

  Managers managers = new Managers(0, new Config[0]);
  Disk[] disks = new Disk[NODES];
  Term[] terms = {};

  /** Versions leap after a restore or a rebuild, so none is ever used twice. */
  int lastVersion;

  Managers managersImage;
  Disk diskImage;
  int imagedNode;

  /** Restored managers have forgotten the versions after the first, through the second. */
  int forgottenAfter;

  int forgottenThrough;
  int unheard;

  /** The nodes that have been emptied since then, and so are never heard. */
  int emptied;

  int decisions;
  int faults;
  int written;

  // For the judge.
  int acknowledged;
  int[] owed = new int[NODES];
  boolean hasHarmedADisk;
  boolean hasOutdatedDisk;
  boolean hasRestoredManagers;
  String brokenPromise = "";

  static int writesOf(int partitions) {
    int writes = 0;
    for (int partition = 0; partitions >> partition != 0; partition++) {
      writes |= Sets.has(partitions, partition) ? 0xf << 4 * partition : 0;
    }
    return writes;
  }

  Stream stream(int stream) {
    return streams.get(stream);
  }

  boolean isCurrent(Term term) {
    Config config = managers.config(term.stream);
    return config != null && config.version == term.config.version;
  }

  boolean overlap(int stream, int other) {
    return (stream(stream).partitions & stream(other).partitions) != 0;
  }

  /** Adds a stream to the managers' state, and returns its number. */
  int begin(Stream stream) {
    streams = new ArrayList<>(streams);
    streams.add(stream);
    managers = managers.with(streams.size() - 1, stream.first);
    return streams.size() - 1;
  }

  Disk change(int node) {
    return disks[node] = disks[node].copy();
  }

  Term changeTerm(int term) {
    return terms[term] = terms[term].copy();
  }

  Fleet copy() {
    Fleet copy = new Fleet();
    copy.streams = streams;
    copy.managers = managers;
    copy.disks = disks.clone();
    copy.terms = terms.clone();
    copy.lastVersion = lastVersion;
    copy.managersImage = managersImage;
    copy.diskImage = diskImage;
    copy.imagedNode = imagedNode;
    copy.forgottenAfter = forgottenAfter;
    copy.forgottenThrough = forgottenThrough;
    copy.unheard = unheard;
    copy.emptied = emptied;
    copy.decisions = decisions;
    copy.faults = faults;
    copy.written = written;
    copy.acknowledged = acknowledged;
    copy.owed = owed.clone();
    copy.hasHarmedADisk = hasHarmedADisk;
    copy.hasOutdatedDisk = hasOutdatedDisk;
    copy.hasRestoredManagers = hasRestoredManagers;
    return copy;
  }

  long fingerprint() {
    int flags =
        (hasHarmedADisk ? 4 : 0) + (hasOutdatedDisk ? 2 : 0) + (hasRestoredManagers ? 1 : 0);
    long hash = Model.hash(managers.fingerprint(), flags, lastVersion, decisions, faults);
    hash = Model.hash(hash, forgottenAfter, forgottenThrough, unheard, emptied);
    hash = Model.hash(hash, written, acknowledged, imagedNode, brokenPromise.length());
    hash = Model.scramble(hash + (managersImage == null ? 0 : managersImage.fingerprint()));
    hash = Model.scramble(hash + (diskImage == null ? 0 : diskImage.fingerprint()));
    for (Stream each : streams) {
      hash = Model.hash(hash, each.partitions, each.base, each.parents, each.first.bits());
    }
    for (int node = 0; node < NODES; node++) {
      hash = Model.hash(hash + disks[node].fingerprint(), owed[node], 0, 0, 0);
    }
    for (Term term : terms) {
      hash += term.fingerprint();
    }
    return Model.scramble(hash);
  }
}
