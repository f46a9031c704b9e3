package dev.understudy.simulation.check;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.Dropped;
import dev.understudy.service.KeptMessage;
import dev.understudy.service.SystemGroups;
import dev.understudy.state.machine.Deliver;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.mail.Backlog;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Parcel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one key's messages make at another are those that it has sent, each once and in
 * that order. This compares the calls themselves, and so does not rely on stamps or marks.
 */
public final class MessagesOnce {
  public static final String RULE = "messages";

  private final List<Followed> partitions;
  private final long fullBytes;
  private final Function<byte[], String> describe;
  private final Verdicts verdicts;

  private record Pair(String from, String to) {}

  /** Each is fed on its own, so they are compared only between the emulator's windows. */
  private static final class Followed {
    final Map<Pair, List<byte[]>> sent = new LinkedHashMap<>();
    final Map<Pair, List<byte[]>> ran = new LinkedHashMap<>();
    final Map<Pair, Integer> owed = new LinkedHashMap<>();
    final Map<Integer, Long> backlogBytes = new HashMap<>();
    boolean hasBeenFull;
    boolean hasForked;
  }

  MessagesOnce(
      int partitions, long fullBytes, Function<byte[], String> describe, Verdicts verdicts) {
    this.partitions = Stream.generate(Followed::new).limit(partitions).toList();
    this.fullBytes = fullBytes;
    this.describe = describe;
    this.verdicts = verdicts;
  }

  /** An operator has accepted a loss of writes, and so of what they sent and received. */
  void forget(int partition) {
    partitions.get(partition).hasForked = true;
  }

  void onFirstApplied(int partition, Entry entry) {
    if (entry.effect() == null) {
      return;
    }
    Followed followed = partitions.get(partition);
    boolean isOfClients =
        entry.writes().stream()
            .noneMatch(each -> SystemCommand.isIn(Objects.requireNonNull(each.write())));
    Set<Integer> full = new HashSet<>(followed.backlogBytes.keySet());
    full.removeIf(target -> followed.backlogBytes.getOrDefault(target, 0L) < fullBytes);
    OutboxTable.watch(
        entry,
        new OutboxTable.Watcher() {
          @Override
          public void onAdded(int target, Parcel parcel) {
            parcel.messages().forEach(each -> add(followed.sent, each));
            if (isOfClients && full.contains(target) && !followed.hasForked) {
              verdicts.broken(
                  RULE, partition, "entry " + entry.index() + " has added to a full backlog");
            }
          }

          @Override
          public void onBacklog(int target, @Nullable Backlog backlog) {
            long bytes = backlog == null ? 0 : backlog.bytes();
            followed.backlogBytes.put(target, bytes);
            followed.hasBeenFull |= bytes >= fullBytes;
          }
        });
    for (Entry each : entry.writes()) {
      Parcel.Message message =
          SystemCommand.callOf(each) == null
              ? null
              : messageOf(SystemCommand.in(Objects.requireNonNull(each.write())));
      if (message != null) {
        add(followed.ran, message);
      }
      if (isDroppedForBacklog(each) && !followed.hasBeenFull && !followed.hasForked) {
        verdicts.broken(
            RULE, partition, "entry " + entry.index() + " blames a backlog that was never full");
      }
    }
  }

  private static boolean isDroppedForBacklog(Entry write) {
    byte[] result = write.effect() == null ? null : write.effect().result();
    return result != null
        && Dropped.is(result)
        && new String(result, StandardCharsets.UTF_8).contains(Dropped.BY_BACKLOG);
  }

  /** The message whose call a command makes, at its arrival or after it was put off. */
  public static Parcel.@Nullable Message messageOf(@Nullable SystemCommand command) {
    if (command instanceof Fire fire) {
      KeptMessage kept = KeptMessage.of(fire.name());
      String to = Objects.requireNonNull(SystemGroups.parse(fire.group())).key();
      return kept == null
          ? null
          : new Parcel.Message(kept.from(), to.getBytes(StandardCharsets.UTF_8), fire.call());
    }
    return command instanceof Deliver deliver ? deliver.message() : null;
  }

  private static void add(Map<Pair, List<byte[]>> calls, Parcel.Message message) {
    Pair pair =
        new Pair(
            new String(message.from(), StandardCharsets.UTF_8),
            new String(message.to(), StandardCharsets.UTF_8));
    calls.computeIfAbsent(pair, unused -> new ArrayList<>()).add(message.call());
  }

  /** Whether it may have refused a write for that reason. */
  public boolean hasBeenFull(int partition) {
    return partitions.get(partition).hasBeenFull;
  }

  /** What has been sent so far is owed. A service may go on sending for ever. */
  public void closeAccounts() {
    partitions.forEach(
        each -> each.sent.forEach((pair, calls) -> each.owed.put(pair, calls.size())));
  }

  /** Describes an owed message that has not run, between two partitions that pass the test. */
  public @Nullable String missing(IntPredicate works) {
    for (Followed source : partitions) {
      for (Map.Entry<Pair, Integer> owed : source.owed.entrySet()) {
        Pair pair = owed.getKey();
        int ran = followerOf(pair.to).ran.getOrDefault(pair, List.of()).size();
        if (ran < owed.getValue()
            && isWhole(pair)
            && works.test(partitionOf(pair.from))
            && works.test(partitionOf(pair.to))) {
          return nameOf(pair, ran, source.sent.getOrDefault(pair, List.of())) + ", has not arrived";
        }
      }
    }
    return null;
  }

  /** Objects to the first call that is not the next which was sent. */
  public void compare() {
    for (Followed target : partitions) {
      for (Map.Entry<Pair, List<byte[]>> calls : target.ran.entrySet()) {
        Pair pair = calls.getKey();
        List<byte[]> ran = calls.getValue();
        List<byte[]> sent = followerOf(pair.from).sent.getOrDefault(pair, List.of());
        for (int at = 0; at < ran.size() && isWhole(pair); at++) {
          if (at == sent.size() || !Arrays.equals(ran.get(at), sent.get(at))) {
            String due = at == sent.size() ? "none" : describe.apply(sent.get(at));
            verdicts.broken(
                RULE,
                partitionOf(pair.to),
                nameOf(pair, at, ran) + ", ran where " + due + " was sent");
            return;
          }
        }
      }
    }
  }

  private String nameOf(Pair pair, int at, List<byte[]> calls) {
    return "message %d from %s to %s, %s"
        .formatted(at + 1, pair.from, pair.to, describe.apply(calls.get(at)));
  }

  private boolean isWhole(Pair pair) {
    return !followerOf(pair.from).hasForked && !followerOf(pair.to).hasForked;
  }

  private Followed followerOf(String key) {
    return partitions.get(partitionOf(key));
  }

  private int partitionOf(String key) {
    return Partitioning.partitionOf(key, partitions.size());
  }
}
