package dev.understudy.simulation.check;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Partitioning;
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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one key's messages make at another must be those that it has sent, each once and
 * in that order. This compares the calls themselves, and so does not rely on stamps or marks.
 */
public final class MessageLedger {
  private final List<Followed> partitions;
  private final Function<byte[], String> describe;

  private Predicate<String> isJudged = any -> true;

  private record Pair(String from, String to) {}

  /** Each may be fed by a thread of its own, while none is compared. */
  private static final class Followed {
    final Map<Pair, List<byte[]>> sent = new LinkedHashMap<>();
    final Map<Pair, List<byte[]>> ran = new LinkedHashMap<>();
    final Map<Pair, Integer> owed = new LinkedHashMap<>();
    boolean hasForked;
  }

  public MessageLedger(int partitions, Function<byte[], String> describe) {
    this.partitions = Stream.generate(Followed::new).limit(partitions).toList();
    this.describe = describe;
  }

  /** Not all that a partition has sent and received is known. */
  public void forget(int partition) {
    partitions.get(partition).hasForked = true;
  }

  boolean hasForgotten(int partition) {
    return partitions.get(partition).hasForked;
  }

  /** Other keys may have sent messages before the first entry that was given. */
  public void judgeOnly(Predicate<String> senders) {
    isJudged = senders;
  }

  /** Those keys, and all to which a chain of messages leads from one of them. */
  public Set<String> withAllReachedFrom(Set<String> keys) {
    Set<String> reached = new HashSet<>(keys);
    for (int known = 0; known < reached.size(); ) {
      known = reached.size();
      for (Followed source : partitions) {
        source.sent.keySet().stream()
            .filter(pair -> reached.contains(pair.from))
            .forEach(pair -> reached.add(pair.to));
      }
    }
    return reached;
  }

  /** Notes what an entry with an effect sends. */
  public void addSent(int partition, Entry entry) {
    OutboxTable.watch(
        entry,
        new OutboxTable.Watcher() {
          @Override
          public void onAdded(int target, Parcel parcel) {
            parcel.messages().forEach(each -> add(partitions.get(partition).sent, each));
          }

          @Override
          public void onBacklog(int target, @Nullable Backlog backlog) {}
        });
  }

  /** Notes the messages whose calls an entry has made. */
  public void addRan(int partition, Entry entry) {
    for (Entry each : entry.writes()) {
      Parcel.Message message =
          SystemCommand.callOf(each) == null
              ? null
              : messageOf(SystemCommand.in(Objects.requireNonNull(each.write())));
      if (message != null) {
        add(partitions.get(partition).ran, message);
      }
    }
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
  public void compare(Verdicts verdicts) {
    for (Followed target : partitions) {
      for (Map.Entry<Pair, List<byte[]>> calls : target.ran.entrySet()) {
        Pair pair = calls.getKey();
        List<byte[]> ran = calls.getValue();
        List<byte[]> sent = followerOf(pair.from).sent.getOrDefault(pair, List.of());
        for (int at = 0; at < ran.size() && isWhole(pair); at++) {
          if (at == sent.size() || !Arrays.equals(ran.get(at), sent.get(at))) {
            String due = at == sent.size() ? "none" : describe.apply(sent.get(at));
            verdicts.broken(
                MessagesOnce.RULE,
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
    return isJudged.test(pair.from)
        && !followerOf(pair.from).hasForked
        && !followerOf(pair.to).hasForked;
  }

  private Followed followerOf(String key) {
    return partitions.get(partitionOf(key));
  }

  private int partitionOf(String key) {
    return Partitioning.partitionOf(key, partitions.size());
  }
}
