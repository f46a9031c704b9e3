package dev.understudy.state.runs.compaction;

import dev.understudy.state.runs.file.Run;
import dev.understudy.state.runs.file.RunFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What one partition of a full node writes, with runs that are only sizes. The real {@link
 * MergeRule} decides the merges by size in every design, and they differ in how they meet the
 * deadline for erasing. Merges take no time, and the log is not counted.
 */
public final class MergeModel {
  private static final int PARTITIONS = 225;
  private static final int LOOPS = 8;
  private static final long PIECE_BYTES = 256 << 20;
  private static final int BLOCK_BYTES = 4096;
  private static final int ROW_BYTES = 300;

  /** 30 TB for the 25 million users of a node. */
  private static final double KEY_BYTES = 1.2e6;

  private static final double DELETES_FOR_AN_APPEND = 3.0 / 48;
  private static final double BUSY_FLUSH_BYTES = 30e12 / 30 / 86_400 / PARTITIONS * 45;
  private static final int DAY = 24;
  private static final int DAYS = 240;
  private static final double CLEAN = Double.POSITIVE_INFINITY;

  private enum Design {
    /** The whole partition is rewritten once any change is stale. */
    TODAY,
    /** Only pieces with dead rows are, in the time that today's store may take: twice as long. */
    PIECES_IN_TODAYS_TIME,
    PIECES_IN_A_DAY,
    /** Blocks with dead rows are zeroed and their live rows move up, if that writes less. */
    BLANKING_IN_A_DAY,
    /** The same, but such a block is written back in its place with its live rows. */
    IN_PLACE_IN_A_DAY,
    /** It breaks the promise, and shows what the merges by size cost alone. */
    NO_DEADLINE
  }

  private enum Load {
    /** 30 TB in 30 days. A row dies for each append, most by trimming. Deletes hit any row. */
    BUSY(45, BUSY_FLUSH_BYTES, true, 1),
    /** The same, but 99 of 100 deletes hit new rows, which are assumed to go in early merges. */
    BUSY_DELETING_NEW(45, BUSY_FLUSH_BYTES, true, 0.01),
    /** A message an hour for each partition. */
    IDLE(3600, ROW_BYTES, false, 1);

    final double flushHours;
    final long flushBytes;
    final boolean trims;
    final double oldDeletes;

    Load(int flushSeconds, double flushBytes, boolean trims, double shareOfOld) {
      this.flushHours = flushSeconds / 3600.0;
      this.flushBytes = (long) flushBytes;
      this.trims = trims;
      this.oldDeletes = DELETES_FOR_AN_APPEND * shareOfOld;
    }
  }

  private final Design design;
  private final Load load;
  private final long liveBytes;
  private final long staleHours;
  private final List<Run> runs = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  // The tallies of each piece
  private final double[] trimmedRows;
  private final double[] deletedRows;
  private final double[] deadSinceHour;

  private double hour;
  private double payload;
  private double written;
  private double longestDeadHours;

  private MergeModel(Design design, Load load, long nodeBytes) {
    this.design = design;
    this.load = load;
    liveBytes = nodeBytes / PARTITIONS;
    staleHours = MergeRule.staleHours(nodeBytes / LOOPS);
    int pieces = (int) ((liveBytes + PIECE_BYTES - 1) / PIECE_BYTES);
    trimmedRows = new double[pieces];
    deletedRows = new double[pieces];
    deadSinceHour = new double[pieces];
    Arrays.fill(deadSinceHour, CLEAN);
    runs.add(run(liveBytes, 0));
  }

  public static void main(String[] arguments) {
    System.out.println("load, design, a node's GB, written for a byte, GB a day, most hours dead");
    for (Load load : Load.values()) {
      for (Design design : Design.values()) {
        for (long gigabytes : new long[] {100, 1_000, 6_000, 30_000}) {
          MergeModel model = new MergeModel(design, load, gigabytes * 1_000_000_000);
          while (model.hour < DAYS * DAY) {
            model.step();
          }
          for (int piece = 0; piece < model.deadSinceHour.length; piece++) {
            model.clean(piece); // Rows that are still dead count too.
          }
          System.out.printf(
              "%-17s %-22s %8d %16.1f %9.3f %11.0f%n",
              load,
              design,
              gigabytes,
              model.written / model.payload,
              model.written * PARTITIONS / DAYS / 1e9,
              model.longestDeadHours);
        }
      }
    }
  }

  private void step() {
    hour += load.flushHours;
    payload += load.flushBytes;
    write(load.flushBytes, (long) hour);
    tallyDeadRows();
    if (design != Design.TODAY && design != Design.NO_DEADLINE) {
      meetDeadline(design == Design.PIECES_IN_TODAYS_TIME ? 2 * staleHours : DAY);
    }
    long stale = design == Design.TODAY ? staleHours : Long.MAX_VALUE;
    var now = new MergeRule.Conditions((long) hour, stale, Long.MAX_VALUE, Double.MAX_VALUE);
    for (int due; (due = MergeRule.due(7, runs, now)) > 0; ) {
      merge(due);
    }
  }

  private void tallyDeadRows() {
    int pieces = deadSinceHour.length;
    double rows = (double) load.flushBytes / ROW_BYTES;
    if (load.trims) {
      for (int piece = 0; piece < pieces; piece++) {
        tally(piece, rows / pieces * (1 - DELETES_FOR_AN_APPEND), rows / pieces * load.oldDeletes);
      }
    } else if (random.nextDouble() < rows * load.oldDeletes) {
      tally(random.nextInt(pieces), 0, 1);
    }
  }

  private void tally(int piece, double trimmed, double deleted) {
    trimmedRows[piece] += trimmed;
    deletedRows[piece] += deleted;
    if (deadSinceHour[piece] == CLEAN) {
      deadSinceHour[piece] = hour;
    }
  }

  private void meetDeadline(long hours) {
    int pieces = deadSinceHour.length;
    double pieceBytes = (double) liveBytes / pieces;
    int rewritten = 0;
    double movedUp = 0;
    for (int piece = 0; piece < pieces; piece++) {
      if (hour + load.flushHours - deadSinceHour[piece] <= hours) {
        continue;
      }
      // A key's trimmed rows lie together, so only the block at their end has live rows too.
      double keys = pieceBytes / KEY_BYTES;
      double blocks = deletedRows[piece] - keys * Math.expm1(-trimmedRows[piece] / keys);
      // The block and its parity are written, and its live rows go to a new run or a journal.
      boolean blocksAreLess = 3 * BLOCK_BYTES * blocks < pieceBytes;
      if (design == Design.BLANKING_IN_A_DAY && blocksAreLess) {
        written += 2 * BLOCK_BYTES * blocks;
        movedUp += BLOCK_BYTES * blocks;
      } else if (design == Design.IN_PLACE_IN_A_DAY && blocksAreLess) {
        written += 3 * BLOCK_BYTES * blocks;
      } else {
        rewritten++;
      }
      clean(piece);
    }
    if (rewritten == pieces) {
      merge(runs.size());
    } else {
      written += rewritten * pieceBytes;
    }
    if (movedUp > 0) {
      write((long) movedUp, (long) hour);
    }
  }

  private void merge(int count) {
    boolean isWhole = count == runs.size();
    List<Run> merged = runs.subList(0, count);
    long bytes = isWhole ? liveBytes : Run.bytesOf(merged);
    long since = merged.stream().mapToLong(run -> run.tally.sinceHour()).min().orElseThrow();
    merged.clear();
    write(bytes, isWhole ? (long) hour : since);
    for (int piece = 0; isWhole && piece < deadSinceHour.length; piece++) {
      clean(piece);
    }
  }

  private void clean(int piece) {
    longestDeadHours = Math.max(longestDeadHours, hour - deadSinceHour[piece]);
    deadSinceHour[piece] = CLEAN;
    trimmedRows[piece] = 0;
    deletedRows[piece] = 0;
  }

  private void write(long bytes, long sinceHour) {
    written += bytes;
    runs.add(0, run(bytes, sinceHour));
  }

  private static Run run(long bytes, long sinceHour) {
    var tally = new Run.Tally(bytes / ROW_BYTES, 0, 0, sinceHour);
    return new Run(new RunFile(1), 0, bytes, 0, 0, tally);
  }
}
