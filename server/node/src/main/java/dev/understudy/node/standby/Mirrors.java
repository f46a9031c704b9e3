package dev.understudy.node.standby;

import dev.understudy.env.Disk;
import dev.understudy.env.Environment;
import dev.understudy.env.Throttle;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Replicas;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Standby;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.ids.Modes;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link Mirror} at work for each partition that is led here and needs one. */
public final class Mirrors {
  private static final long REVIEW_NANOS = 100_000_000;
  private static final long REVIEW_NANOS_PER_PARTITION = 25_000;
  private static final long MOST_HELD_BYTES = 32 << 20;

  final NodeParts parts;
  final Replicas replicas;
  final Schema service;
  final int partitions;
  final MirrorCommandQueue chores;
  private final Map<Integer, Led> led = new TreeMap<>();
  private final Map<String, Source> sources = new TreeMap<>();
  private long reviewNanos;
  private final Throttle alarms = Throttle.ofAlarms();
  private long heldBytes;
  private long roleVersion;

  /** Null until this process has heard the source's time. */
  private @Nullable ClockSkew lastSkew;

  /** Why a partition is not following the log. */
  enum Trouble {
    COPYING,
    FORKED
  }

  /** What outlasts a partition's mirrors, for as long as it is led here. */
  private static final class Led {
    final int partition;
    Mirror mirror;
    @Nullable Trouble trouble;
    long reachedMillis;
    long enlistedMillis;
    String rival = "";

    Led(Mirror mirror) {
      this.mirror = mirror;
      partition = mirror.partition;
    }
  }

  public Mirrors(NodeParts parts, Replicas replicas, Schema service, int partitions) {
    this.parts = parts;
    this.replicas = replicas;
    this.service = service;
    this.partitions = partitions;
    chores = new MirrorCommandQueue(parts.env());
    reviewNanos = parts.env().nanos();

    Disk disk = parts.env().disk();
    disk.filesAtStart().keySet().stream()
        .filter(name -> name.startsWith(Downloads.FILE_PREFIX))
        .forEach(name -> disk.delete(name, Disk.Lane.BULK, harmless -> {}));
  }

  public void onTick(long nowNanos) {
    if (nowNanos < reviewNanos) {
      return;
    }
    Modes modes = parts.state().modes();
    BitSet working = ledWith(mode -> mode == Mode.STANDBY || mode == Mode.SUCCEEDING);
    reviewNanos =
        nowNanos + Math.max(REVIEW_NANOS, REVIEW_NANOS_PER_PARTITION * working.cardinality());
    closeUnusedSources();
    boolean hasNewRole = roleVersion != parts.state().role().version();
    roleVersion = parts.state().role().version();
    led.values()
        .removeIf(
            each -> {
              long term =
                  working.get(each.mirror.partition) ? termLedHere(each.mirror.partition) : 0;
              if (term != each.mirror.term
                  || modes.of(each.mirror.partition) != each.mirror.mode
                  || (hasNewRole && each.mirror.hasSourceMoved())) {
                each.mirror.stop();
              }
              return term == 0;
            });
    working.stream().forEach(partition -> review(partition, modes.of(partition)));
  }

  /** The partitions with such a mode that are led here. It asks once for each stream. */
  BitSet ledWith(Predicate<Mode> isWanted) {
    BitSet found = parts.state().modes().where(isWanted);
    BitSet unasked = (BitSet) found.clone();
    for (int next = unasked.nextSetBit(0); next >= 0; next = unasked.nextSetBit(next + 1)) {
      Config config = replicas.configOf(next);
      boolean isLed = termLedHere(next) != 0;
      for (PartitionRanges.Run run :
          (config == null ? PartitionRanges.range(next, 1) : config.partitions()).runs()) {
        unasked.clear(run.first(), run.first() + run.count());
        if (!isLed) {
          found.clear(run.first(), run.first() + run.count());
        }
      }
    }
    return found;
  }

  long termLedHere(int partition) {
    Config config = replicas.configOf(partition);
    return config != null && config.primary().equals(parts.log().self()) ? config.term() : 0;
  }

  private void review(int partition, Mode mode) {
    Led each = led.get(partition);
    if (each != null && !each.mirror.isStopped()) {
      each.mirror.onTick();
    } else {
      Mirror mirror = new Mirror(this, partition, termLedHere(partition), mode);
      led.computeIfAbsent(partition, absent -> new Led(mirror)).mirror = mirror;
      parts.env().atEndOfTurn(mirror::start);
    }
  }

  private void closeUnusedSources() {
    for (String address : List.copyOf(sources.keySet())) {
      // One that is starting has yet to read its address.
      if (led.values().stream()
          .map(each -> each.mirror.sourceAddress())
          .noneMatch(used -> used == null || used.equals(address))) {
        Objects.requireNonNull(sources.remove(address)).close();
      }
    }
  }

  /** Of the partitions that are led here. */
  public Standby report() {
    BitSet following = ledWith(mode -> mode == Mode.STANDBY);
    long nowMillis = parts.clock().wallMillis();
    long oldestMillis = nowMillis;
    int copying = 0;
    int forked = 0;
    String rival = "";
    for (Led each : led.values()) {
      if (following.get(each.partition)) {
        long sinceMillis = each.reachedMillis == 0 ? each.enlistedMillis : each.reachedMillis;
        oldestMillis = sinceMillis == 0 ? oldestMillis : Math.min(oldestMillis, sinceMillis);
        copying += each.trouble == Trouble.COPYING ? 1 : 0;
        forked += each.trouble == Trouble.FORKED ? 1 : 0;
        rival = rival.isEmpty() ? each.rival : rival;
      }
    }
    ClockSkew skew = lastSkew == null || following.isEmpty() ? null : lastSkew.at(originMillis());
    return new Standby(
        following.cardinality(),
        nowMillis - oldestMillis,
        copying,
        forked,
        ledWith(mode -> mode == Mode.SEALED).cardinality(),
        ledWith(mode -> mode == Mode.SUCCEEDING).cardinality(),
        rival,
        skew == null ? 0 : skew.provenMillis(),
        skew != null && skew.isSmall() ? following.cardinality() : 0);
  }

  Source sourceAt(String address) {
    return sources.computeIfAbsent(
        address, absent -> new Source(parts, address, this::compareTimes));
  }

  /** The source has read its time between the question and now. */
  private void compareTimes(PollTime time) {
    if (time.clusterMillis() == 0) {
      return;
    }
    lastSkew =
        new ClockSkew(
            time.ownMillis() - time.clusterMillis(),
            parts.clock().wallMillis() - time.clusterMillis(),
            originMillis());
    if (lastSkew.provenMillis() != 0) {
      alarm(Standby.describeSkew(lastSkew.provenMillis()));
    }
  }

  private long originMillis() {
    return parts.clock().wallMillis() - parts.env().nanos() / 1_000_000;
  }

  /** Where the sources' own nodes say that they are. */
  List<String> heardAddresses() {
    return sources.values().stream().map(Source::heardAddress).filter(Objects::nonNull).toList();
  }

  void onReached(int partition, long millis) {
    Led each = Objects.requireNonNull(led.get(partition));
    boolean wasTimePutBack = millis != 0 && each.reachedMillis > parts.clock().wallMillis();
    each.reachedMillis = wasTimePutBack ? millis : Math.max(each.reachedMillis, millis);
  }

  void onEnlistedAt(int partition, long millis) {
    Objects.requireNonNull(led.get(partition)).enlistedMillis = millis;
  }

  void onHandedTo(int partition, String rival) {
    Objects.requireNonNull(led.get(partition)).rival = rival;
    setTrouble(partition, null);
    alarm("this standby gets no more writes: its source has handed over to " + rival);
  }

  void onBehind(int partition) {
    Led each = Objects.requireNonNull(led.get(partition));
    each.trouble = Objects.requireNonNullElse(each.trouble, Trouble.COPYING);
  }

  void setTrouble(int partition, @Nullable Trouble trouble) {
    Objects.requireNonNull(led.get(partition)).trouble = trouble;
  }

  void hold(long bytes) {
    heldBytes += bytes;
  }

  boolean hasRoom() {
    return heldBytes < MOST_HELD_BYTES;
  }

  void alarm(String text) {
    if (alarms.lets(parts.env().nanos())) {
      parts.env().log(Environment.Level.ALARM, text);
    }
  }
}
