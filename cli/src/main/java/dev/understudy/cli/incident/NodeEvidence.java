package dev.understudy.cli.incident;

import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.support.Failure;
import dev.understudy.env.Address;
import dev.understudy.process.NodeStart;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.protocol.Section;
import dev.understudy.protocol.operations.OperatorMessage.NodeStatus;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjIntConsumer;

/** Asks the nodes for what the managers do not know: their settings, and their logs. */
public final class NodeEvidence {
  private final Partitions cluster;

  public NodeEvidence(Partitions cluster) {
    this.cluster = cluster;
  }

  /** That of the first node that answers. */
  public NodeStart start(List<NodeStatus> fleet) {
    for (NodeStatus node : fleet) {
      if (cluster.askAboutLogs(node.address(), LogMessage.Describe::new)
          instanceof LogMessage.Description description) {
        return NodeStart.fromText(description.text());
      }
    }
    throw new Failure(
        "no node answers, so the settings and calls are unknown. Start one, and try again");
  }

  /**
   * Gives the committed entries that the member with the longest memory has, and any later ones.
   * Returns the partitions of which no member answers.
   */
  public List<Integer> readLogs(int[] partitions, ObjIntConsumer<Entry> taker) {
    // Numbers count up, so each partition's logs come in their order.
    Map<Integer, Log> logs = new TreeMap<>();
    Set<Integer> unread = new TreeSet<>();
    for (int partition : partitions) {
      unread.add(partition);
      findLogs(partition, logs);
    }
    for (Log log : logs.values()) {
      if (read(log, taker)) {
        unread.removeAll(log.wanted);
      }
    }
    return List.copyOf(unread);
  }

  /** A partition's own, or a stream's of which those partitions are wanted. */
  private static final class Log {
    final int number;
    final Set<Integer> wanted = new TreeSet<>();
    final Set<Address> holders = new LinkedHashSet<>();

    /** Whether it is a partition's own, and has not ended. */
    boolean isLone = true;

    Log(int number) {
      this.number = number;
    }

    LogMessage question(long tag, Position after) {
      return isLone
          ? new LogMessage.Ask(tag, number, after, false)
          : new LogMessage.AskStream(
              tag, number, after, PartitionRanges.of(wanted.stream().mapToInt(n -> n).toArray()));
    }

    void give(Entry entry, ObjIntConsumer<Entry> taker) {
      if (wanted.contains(number)) {
        taker.accept(entry, number);
      }
      for (Section section : entry.sections()) {
        LogMessage.entriesOf(section.run()).forEach(own -> taker.accept(own, section.partition()));
      }
    }
  }

  /** It asks beyond any log's end, so that no entries come. */
  private void findLogs(int partition, Map<Integer, Log> found) {
    Position beyond = new Position(Long.MAX_VALUE, 0);
    for (Address member : cluster.route(partition, false).members()) {
      List<Integer> numbers = new ArrayList<>();
      if (ask(member, new Log(partition), beyond) instanceof LogMessage.InStream in) {
        numbers.addAll(in.ended());
        numbers.add(in.stream());
      }
      for (int number : numbers.isEmpty() ? List.of(partition) : numbers) {
        Log log = found.computeIfAbsent(number, Log::new);
        log.wanted.add(partition);
        log.holders.add(member);
        log.isLone &= numbers.isEmpty();
      }
    }
  }

  private boolean read(Log log, ObjIntConsumer<Entry> taker) {
    Map<Address, Position> bases = new HashMap<>();
    for (Address member : log.holders) {
      LogMessage answer = ask(member, log, Position.EMPTY);
      if (!(answer instanceof LogMessage.NotNow)) {
        bases.put(member, answer instanceof LogMessage.Gone gone ? gone.base() : Position.EMPTY);
      }
    }
    List<Address> members = new ArrayList<>(bases.keySet());
    members.sort(
        Comparator.comparingLong(member -> Objects.requireNonNull(bases.get(member)).index()));
    Position at = Position.EMPTY;
    for (Address member : members) {
      at = readOn(member, log, at, taker);
    }
    return !members.isEmpty();
  }

  private Position readOn(Address member, Log log, Position from, ObjIntConsumer<Entry> taker) {
    Position at = from;
    for (long end = Long.MAX_VALUE; at.index() < end; ) {
      LogMessage answer = ask(member, log, at);
      if (answer instanceof LogMessage.Gone gone && gone.base().index() > at.index()) {
        at = gone.base();
      } else if (answer instanceof LogMessage.Found found) {
        end = Math.min(end, found.committedIndex());
        for (Entries run : found.runs()) {
          LogMessage.entriesOf(run).forEach(entry -> log.give(entry, taker));
          at = new Position(run.lastIndex(), run.term());
        }
      } else {
        break;
      }
    }
    return at;
  }

  private LogMessage ask(Address member, Log log, Position after) {
    return cluster.askAboutLogs(member, tag -> log.question(tag, after));
  }
}
