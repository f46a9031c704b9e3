package dev.understudy.simulation.check;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.Write;
import dev.understudy.service.rows.KeptMessage;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.machine.Deliver;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Unbundle;
import dev.understudy.state.mail.Backlog;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Parcel;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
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

  private record Pair(String from, String to) {
    static Pair of(Parcel.Message message) {
      return new Pair(
          new String(message.from(), StandardCharsets.UTF_8),
          new String(message.to(), StandardCharsets.UTF_8));
    }
  }

  private record Letter(Pair pair, ByteBuffer call) {}

  /** Each may be fed by a thread of its own, while none is compared. */
  private static final class Followed {
    final Map<Pair, List<byte[]>> sent = new LinkedHashMap<>();
    final Map<Pair, List<byte[]>> ran = new LinkedHashMap<>();
    final Map<Pair, Integer> owed = new LinkedHashMap<>();

    /** What entries that were given up have sent or taken. Each may be lost or doubled. */
    final Set<Letter> givenUp = new HashSet<>();

    final PutOffMessages putOff = new PutOffMessages();
    boolean isIncomplete;
  }

  public MessageLedger(int partitions, Function<byte[], String> describe) {
    this.partitions = Stream.generate(Followed::new).limit(partitions).toList();
    this.describe = describe;
  }

  /** Not all that a partition has sent and received is known. */
  public void forget(int partition) {
    partitions.get(partition).isIncomplete = true;
  }

  /** A recovery has given the entry up, which excuses its own messages and no others. */
  void giveUp(int partition, Entry entry) {
    if (entry.effect() == null) {
      return;
    }
    Consumer<Parcel.Message> excuse =
        message ->
            partitions
                .get(partition)
                .givenUp
                .add(new Letter(Pair.of(message), ByteBuffer.wrap(message.call())));
    forEachSent(entry, excuse);
    entry.writes().stream()
        .flatMap(
            each ->
                Stream.ofNullable(
                    messageOf(SystemCommand.in(Objects.requireNonNull(each.write())))))
        .forEach(excuse);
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
    forEachSent(entry, message -> add(partitions.get(partition).sent, message));
  }

  private static void forEachSent(Entry entry, Consumer<Parcel.Message> taker) {
    Write write = entry.write();
    if (write != null && SystemCommand.isIn(write, Unbundle.class)) {
      // It only moves messages from row to row.
      return;
    }
    OutboxTable.watch(
        entry,
        new OutboxTable.Watcher() {
          @Override
          public void onAdded(int target, Parcel parcel) {
            parcel.messages().forEach(taker);
          }

          @Override
          public void onBacklog(int target, @Nullable Backlog backlog) {}
        });
  }

  /**
   * Notes the messages whose calls an entry has made, and those whose turn an erasure has taken.
   */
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
    Followed target = partitions.get(partition);
    target.putOff.follow(entry, erased -> add(target.ran, erased));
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
    calls.computeIfAbsent(Pair.of(message), unused -> new ArrayList<>()).add(message.call());
  }

  /** What has been sent so far is owed. A service may go on sending for ever. */
  public void closeAccounts() {
    partitions.forEach(
        each -> each.sent.forEach((pair, calls) -> each.owed.put(pair, calls.size())));
  }

  /** Describes an owed message that has not run, between two partitions that pass the test. */
  public @Nullable String missing(BiPredicate<Integer, Integer> areInTouch) {
    return missing(areInTouch, call -> false);
  }

  /** The same, apart from the calls that may still wait, and those behind them. */
  public @Nullable String missing(
      BiPredicate<Integer, Integer> areInTouch, Predicate<byte[]> mayWait) {
    for (Followed source : partitions) {
      for (Map.Entry<Pair, Integer> owed : source.owed.entrySet()) {
        Pair pair = owed.getKey();
        int ran = judged(pair, followerOf(pair.to).ran.getOrDefault(pair, List.of())).size();
        List<byte[]> due =
            judged(pair, source.sent.getOrDefault(pair, List.of()).subList(0, owed.getValue()));
        if (ran < due.size()
            && !mayWait.test(due.get(ran))
            && areInTouch.test(partitionOf(pair.from), partitionOf(pair.to))) {
          return nameOf(pair, ran, due) + ", has not arrived";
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
        List<byte[]> ran = judged(pair, calls.getValue());
        List<byte[]> sent = judged(pair, followerOf(pair.from).sent.getOrDefault(pair, List.of()));
        for (int at = 0; at < ran.size(); at++) {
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

  private List<byte[]> judged(Pair pair, List<byte[]> calls) {
    Followed source = followerOf(pair.from);
    Followed target = followerOf(pair.to);
    if (!isJudged.test(pair.from) || source.isIncomplete || target.isIncomplete) {
      return List.of();
    }
    return calls.stream()
        .filter(
            call -> {
              Letter letter = new Letter(pair, ByteBuffer.wrap(call));
              return !source.givenUp.contains(letter) && !target.givenUp.contains(letter);
            })
        .toList();
  }

  private Followed followerOf(String key) {
    return partitions.get(partitionOf(key));
  }

  private int partitionOf(String key) {
    return Partitioning.partitionOf(key, partitions.size());
  }
}
