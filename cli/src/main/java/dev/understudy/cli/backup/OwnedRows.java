package dev.understudy.cli.backup;

import dev.understudy.process.support.Waiting;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.erasure.Fences;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.rows.KeptMessage;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.machine.EraseKey;
import dev.understudy.state.machine.ReadKey;
import java.util.List;
import java.util.function.Consumer;

/** An operator's way to all that single keys own. */
public final class OwnedRows {
  private final Partitions partitions;

  /** What a key owns. */
  public static final class Tally {
    public final String key;
    public long rows;
    public long states;
    public long timers;
    public long messages;
    public long events;
    public long bytes;
    private long erasures;

    private Tally(String key) {
      this.key = key;
    }

    private void add(ReadKey.Row row) {
      SystemGroups.Space space = SystemGroups.spaceOf(row.group());
      bytes += row.key().length + row.value().length;
      if (space == SystemGroups.Space.EVENTS) {
        events += EventRows.isEvent(row.key()) && !EventRows.isBlank(row.value()) ? 1 : 0;
      } else if (space == SystemGroups.Space.SAVED_STATE) {
        states++;
      } else if (space != SystemGroups.Space.TIMERS) {
        rows++;
      } else if (KeptMessage.of(row.key()) == null) {
        timers++;
      } else {
        messages++;
      }
    }
  }

  public OwnedRows(Partitions partitions) {
    this.partitions = partitions;
    if (partitions.featureLevel < Levels.THIRD) {
      partitions.requireLevel(Levels.THIRD);
    }
  }

  /** It fails unless it is known for each of the keys what it owns. */
  public List<Tally> count(List<String> spellings) {
    List<String> keys = spellings.stream().map(partitions.schema::keySpelled).distinct().toList();
    return new PartitionSweep(keys.size(), "keys")
        .run(
            "looking",
            PartitionSweep.QUESTIONS_AT_ONCE,
            at -> {
              Tally tally = new Tally(keys.get(at));
              tally.erasures = read(tally.key, tally::add);
              return tally;
            });
  }

  /** Returns once no fresh write can be taken for one from before. */
  public void erase(List<Tally> counted) {
    new PartitionSweep(counted.size(), "keys")
        .run("erasing", PartitionSweep.QUESTIONS_AT_ONCE, at -> erase(counted.get(at)));
    Waiting.millis(Fences.ANSWER_MILLIS);
  }

  private Tally erase(Tally counted) {
    EraseKey command = new EraseKey(counted.key, counted.erasures);
    while (!EraseKey.isDone(partitions.writeCommand(homeOf(counted.key), command))) {
      command = new EraseKey(counted.key, page(new ReadKey(counted.key)).erasures());
    }
    return counted;
  }

  /** Shows a key's rows, and returns how often it has been erased. */
  long read(String key, Consumer<ReadKey.Row> viewer) {
    // A standby would leave the read waiting, and this says why.
    partitions.end(homeOf(key));
    long erasures = 0;
    for (ReadKey next = new ReadKey(key); next != null; ) {
      ReadKey.Page page = page(next);
      page.rows().forEach(viewer);
      erasures = page.erasures();
      next = page.next();
    }
    return erasures;
  }

  private ReadKey.Page page(ReadKey read) {
    ReadKey.Page page = ReadKey.Page.CODEC.fromBytes(partitions.read(homeOf(read.key()), read));
    if (page.objection() != null) {
      throw new IllegalArgumentException(page.objection() + ".");
    }
    return page;
  }

  int homeOf(String key) {
    return Partitioning.partitionOf(key, partitions.count);
  }
}
