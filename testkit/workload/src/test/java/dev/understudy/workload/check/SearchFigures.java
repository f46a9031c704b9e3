package dev.understudy.workload.check;

import dev.understudy.workload.history.Request;
import java.util.List;

/** Prints how the inbox's check copes with many overlapping requests. Run it by hand. */
final class SearchFigures {
  private SearchFigures() {}

  public static void main(String[] args) {
    System.out.println(
        "requests | stalled | clients | open on average | answer jitter | undecided of 10 | mean ms");
    int[][] shapes = {
      {20_000, 0, 4, 3000, 3000},
      {20_000, 350, 4, 3000, 3000},
      {20_000, 4000, 400, 3000, 30},
      {20_000, 4000, 400, 3000, 300},
      {20_000, 4000, 4, 3000, 1000},
      {20_000, 0, 4, 600_000, 3000},
      {20_000, 0, 4, 60_000, 60_000},
      {20_000, 0, 88, 200_000, 20_000},
      {20_000, 0, 4, 600_000, 60_000}
    };
    for (int[] shape : shapes) {
      Histories histories = new Histories();
      histories.requests = shape[0];
      histories.stalled = shape[1];
      histories.clients = shape[2];
      histories.delay = shape[3];
      histories.jitter = shape[4];

      int undecided = 0;
      long nanos = 0;
      for (int seed = 0; seed < 10; seed++) {
        List<Request> history = histories.make(seed);
        long start = System.nanoTime();
        Finding finding = new InboxJudge(histories.keep).judge(history);
        nanos += System.nanoTime() - start;
        if (finding != null && finding.certain()) {
          throw new AssertionError(finding);
        }
        undecided += finding == null ? 0 : 1;
      }
      System.out.printf(
          "%d | %d | %d | %d | %d | %d | %d%n",
          shape[0],
          shape[1],
          shape[2],
          (shape[3] + shape[4]) / 2000,
          shape[4],
          undecided,
          nanos / 10_000_000);
    }
  }
}
