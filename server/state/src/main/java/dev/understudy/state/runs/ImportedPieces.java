package dev.understudy.state.runs;

import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.KeyRange;
import dev.understudy.state.runs.file.Piece;
import dev.understudy.state.runs.file.Run;
import java.util.ArrayList;
import java.util.List;

/**
 * The pieces that a copy's rows in one range of keys become. Each cut lies at a key that the piece
 * holds, so that the list keeps the name of no erased key. It is for the bulk worker.
 */
public final class ImportedPieces {
  private final List<Piece> pieces = new ArrayList<>(1);
  private final ImportFiles files;
  private final KeyBound from;

  /** Ends the builder's run. The first one has a lone partition's request ids. */
  public interface RunEnd {
    Run make(boolean isFirst);
  }

  public ImportedPieces(ImportFiles files, KeyBound from) {
    this.files = files;
    this.from = from;
  }

  /** Goes on in another file if this one is full. */
  public void betweenGroups(RunEnd end) {
    KeyRange written = files.isFull() ? files.builder().groupsOfRun() : null;
    if (written != null) {
      add(written.from(), written.to(), end);
      files.beginNext();
    }
  }

  /** Comes after the last group. */
  public List<Piece> end(KeyBound to, RunEnd end) {
    KeyRange written = files.builder().groupsOfRun();
    if (written != null || pieces.isEmpty()) {
      add(written == null ? from : written.from(), to, end);
    }
    return pieces;
  }

  private void add(KeyBound firstGroup, KeyBound to, RunEnd end) {
    boolean isFirst = pieces.isEmpty();
    pieces.add(new Piece(end.make(isFirst), new KeyRange(isFirst ? from : firstGroup, to)));
  }
}
