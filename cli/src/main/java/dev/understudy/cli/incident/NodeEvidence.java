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
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;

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
    Map<Integer, List<Integer>> byLog =
        Arrays.stream(partitions)
            .boxed()
            .collect(Collectors.groupingBy(this::logOf, TreeMap::new, Collectors.toList()));
    List<Integer> unread = new ArrayList<>();
    byLog.forEach(
        (number, its) -> {
          Log log =
              new Log(number, PartitionRanges.of(its.stream().mapToInt(each -> each).toArray()));
          if (!read(log, taker)) {
            unread.addAll(its);
          }
        });
    return unread;
  }

  /** A partition's own, or a stream's of which those partitions are wanted. */
  private record Log(int number, PartitionRanges wanted) {
    boolean isOwn() {
      return wanted.first() == number;
    }

    void give(Entry entry, ObjIntConsumer<Entry> taker) {
      if (isOwn()) {
        taker.accept(entry, number);
      }
      for (Section section : entry.sections()) {
        LogMessage.entriesOf(section.run()).forEach(own -> taker.accept(own, section.partition()));
      }
    }
  }

  /** It asks beyond any log's end, so that no entries come. */
  private int logOf(int partition) {
    for (Address member : cluster.route(partition, false).members()) {
      if (ask(
              member,
              new Log(partition, PartitionRanges.of(partition)),
              new Position(Long.MAX_VALUE, 0))
          instanceof LogMessage.InStream in) {
        return in.stream();
      }
    }
    return partition;
  }

  private boolean read(Log log, ObjIntConsumer<Entry> taker) {
    Map<Address, Position> bases = new HashMap<>();
    for (Address member : cluster.route(log.wanted.first(), false).members()) {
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
    return cluster.askAboutLogs(
        member,
        tag ->
            log.isOwn()
                ? new LogMessage.Ask(tag, log.number, after, false)
                : new LogMessage.AskStream(tag, log.number, after, log.wanted));
  }
}
