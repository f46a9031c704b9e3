package dev.understudy.cli.incident;

import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.support.Failure;
import dev.understudy.env.Address;
import dev.understudy.process.NodeStart;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.operations.OperatorMessage.NodeStatus;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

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
   */
  public boolean readLog(int partition, Consumer<Entry> taker) {
    Map<Address, Position> bases = new HashMap<>();
    for (Address member : cluster.route(partition, false).members()) {
      LogMessage answer = ask(member, partition, Position.EMPTY);
      if (!(answer instanceof LogMessage.NotNow)) {
        bases.put(member, answer instanceof LogMessage.Gone gone ? gone.base() : Position.EMPTY);
      }
    }
    List<Address> members = new ArrayList<>(bases.keySet());
    members.sort(
        Comparator.comparingLong(member -> Objects.requireNonNull(bases.get(member)).index()));
    Position at = Position.EMPTY;
    for (Address member : members) {
      at = readOn(member, partition, at, taker);
    }
    return !members.isEmpty();
  }

  private Position readOn(Address member, int partition, Position from, Consumer<Entry> taker) {
    Position at = from;
    for (long end = Long.MAX_VALUE; at.index() < end; ) {
      LogMessage answer = ask(member, partition, at);
      if (answer instanceof LogMessage.Gone gone) {
        at = gone.base();
      } else if (answer instanceof LogMessage.Found found) {
        end = Math.min(end, found.committedIndex());
        for (Entries run : found.runs()) {
          LogMessage.entriesOf(run).forEach(taker);
          at = new Position(run.lastIndex(), run.term());
        }
      } else {
        break;
      }
    }
    return at;
  }

  private LogMessage ask(Address member, int partition, Position after) {
    return cluster.askAboutLogs(member, tag -> new LogMessage.Ask(tag, partition, after, false));
  }
}
