package dev.understudy.node.standby;

import dev.understudy.env.Disk;
import dev.understudy.env.Environment;
import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.Replicas;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Standby;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.ids.Mode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link Mirror} at work for each partition that is led here and needs one. */
public final class Mirrors {
  private static final long REVIEW_NANOS = 100_000_000;
  private static final long REVIEW_NANOS_PER_PARTITION = 25_000;
  private static final long ALARM_GAP_NANOS = 60_000_000_000L;
  private static final long MOST_HELD_BYTES = 32 << 20;

  final NodeParts parts;
  final Replicas replicas;
  final Schema service;
  final int partitions;
  private final Map<Integer, Led> led = new TreeMap<>();
  private final Map<String, Source> sources = new TreeMap<>();
  private long reviewNanos;
  private long quietUntilNanos;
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
    Mirror mirror;
    @Nullable Trouble trouble;
    long reachedMillis;
    long enlistedMillis;
    String rival = "";

    Led(Mirror mirror) {
      this.mirror = mirror;
    }
  }

  public Mirrors(NodeParts parts, Replicas replicas, Schema service, int partitions) {
    this.parts = parts;
    this.replicas = replicas;
    this.service = service;
    this.partitions = partitions;
    reviewNanos = parts.env().nanos();
    quietUntilNanos = reviewNanos;
    Disk disk = parts.env().disk();
    disk.filesAtStart().keySet().stream()
        .filter(name -> name.startsWith(Downloads.FILE_PREFIX))
        .forEach(name -> disk.delete(name, Disk.Lane.BULK, harmless -> {}));
  }

  public void onTick(long nowNanos) {
    if (nowNanos < reviewNanos) {
      return;
    }
    Map<Integer, Mode> modes = parts.state().modes();
    reviewNanos = nowNanos + Math.max(REVIEW_NANOS, REVIEW_NANOS_PER_PARTITION * modes.size());
    closeUnusedSources();
    boolean hasNewRole = roleVersion != parts.state().role().version();
    roleVersion = parts.state().role().version();
    led.values()
        .removeIf(
            each -> {
              long term = termToWorkIn(each.mirror.partition, modes.get(each.mirror.partition));
              if (term != each.mirror.term
                  || modes.get(each.mirror.partition) != each.mirror.mode
                  || (hasNewRole && each.mirror.hasSourceMoved())) {
                each.mirror.stop();
              }
              return term == 0;
            });
    modes.forEach(this::review);
  }

  /** 0 if there is nothing to do here. */
  private long termToWorkIn(int partition, @Nullable Mode mode) {
    return mode == Mode.STANDBY || mode == Mode.SUCCEEDING ? termLedHere(partition) : 0;
  }

  long termLedHere(int partition) {
    Config config = replicas.configOf(partition);
    return config != null && config.primary().equals(parts.log().self()) ? config.term() : 0;
  }

  private void review(int partition, Mode mode) {
    long term = termToWorkIn(partition, mode);
    Led each = led.get(partition);
    if (each != null && !each.mirror.isStopped()) {
      each.mirror.onTick();
    } else if (term != 0) {
      Mirror mirror = new Mirror(this, partition, term, mode);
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
    Standby sum = Standby.NONE;
    for (Map.Entry<Integer, Mode> each : parts.state().modes().entrySet()) {
      if (termLedHere(each.getKey()) != 0) {
        sum = sum.plus(reportOf(led.get(each.getKey()), each.getValue()));
      }
    }
    return sum;
  }

  private Standby reportOf(@Nullable Led one, Mode mode) {
    if (mode != Mode.STANDBY) {
      return new Standby(
          0, 0, 0, 0, mode == Mode.SEALED ? 1 : 0, mode == Mode.SUCCEEDING ? 1 : 0, "", 0, 0);
    }
    long sinceMillis =
        one == null ? 0 : one.reachedMillis == 0 ? one.enlistedMillis : one.reachedMillis;
    long lagMillis = sinceMillis == 0 ? 0 : Math.max(0, parts.clock().wallMillis() - sinceMillis);
    Trouble trouble = one == null ? null : one.trouble;
    ClockSkew skew = lastSkew == null ? null : lastSkew.at(originMillis());
    return new Standby(
        1,
        lagMillis,
        trouble == Trouble.COPYING ? 1 : 0,
        trouble == Trouble.FORKED ? 1 : 0,
        0,
        0,
        one == null ? "" : one.rival,
        skew == null ? 0 : skew.provenMillis(),
        skew != null && skew.isSmall() ? 1 : 0);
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
    if (parts.env().nanos() >= quietUntilNanos) {
      quietUntilNanos = parts.env().nanos() + ALARM_GAP_NANOS;
      parts.env().log(Environment.Level.ALARM, text);
    }
  }
}
