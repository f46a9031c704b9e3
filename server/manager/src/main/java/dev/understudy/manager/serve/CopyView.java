package dev.understudy.manager.serve;

import dev.understudy.manager.decide.CopySlots;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.CopyProgress;
import dev.understudy.protocol.operations.OperatorMessage.CopyStatus;
import dev.understudy.protocol.report.ReportMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Describes the copies that are running, and estimates when all will be done. */
final class CopyView {
  private final ClusterState state;
  private final IntFunction<ReportMessage.@Nullable Report> reports;

  CopyView(ClusterState state, IntFunction<ReportMessage.@Nullable Report> reports) {
    this.state = state;
    this.reports = reports;
  }

  /** A former takes no slot, as the log's tail usually does for it. Its reports show if not. */
  List<CopyStatus> running(CopySlots admitted) {
    Set<CopySlots.Copy> copies =
        new TreeSet<>(
            Comparator.comparingInt(CopySlots.Copy::partition)
                .thenComparingInt(CopySlots.Copy::to));
    copies.addAll(admitted.running());
    for (NodeEntry entry : state.entries()) {
      int node = entry.record().node();
      for (CopyProgress progress : copiesOf(node)) {
        if (state.hasConfig(progress.partition()) && entry.record().health().isAlive()) {
          Config config = state.config(progress.partition());
          if (config.member(node) == null && config.nodes().contains(node)) {
            copies.add(new CopySlots.Copy(config.partition(), sourceFor(node, config), node));
          }
        }
      }
    }
    return copies.stream().map(this::copy).toList();
  }

  private static int sourceFor(int node, Config config) {
    return config.learners().stream()
        .filter(learner -> learner.node() == node)
        .map(Config.Learner::source)
        .findFirst()
        .orElse(config.primary().node());
  }

  private List<CopyProgress> copiesOf(int node) {
    ReportMessage.Report report = reports.apply(node);
    return report == null ? List.of() : report.copies();
  }

  private CopyStatus copy(CopySlots.Copy copy) {
    for (CopyProgress progress : copiesOf(copy.to())) {
      if (progress.partition() == copy.partition()) {
        long left = Math.max(0, progress.totalBytes() - progress.receivedBytes());
        return new CopyStatus(
            copy.partition(),
            copy.from(),
            copy.to(),
            progress.receivedBytes(),
            progress.totalBytes(),
            progress.bytesPerSecond() <= 0 ? -1 : left / progress.bytesPerSecond(),
            state.nameOf(copy.partition()));
      }
    }
    return new CopyStatus(
        copy.partition(), copy.from(), copy.to(), 0, 0, -1, state.nameOf(copy.partition()));
  }

  /** Takes the waiting copies to be like the running ones, and to run as many at a time. */
  long repairSeconds(List<CopyStatus> copies, int waiting) {
    if (copies.isEmpty()) {
      return waiting == 0 ? 0 : -1;
    }
    double meanSeconds =
        state.entries().stream()
            .flatMap(entry -> copiesOf(entry.record().node()).stream())
            .filter(progress -> progress.bytesPerSecond() > 0)
            .mapToDouble(progress -> (double) progress.totalBytes() / progress.bytesPerSecond())
            .average()
            .orElse(-1);
    long longest = copies.stream().mapToLong(CopyStatus::secondsLeft).max().orElseThrow();
    return meanSeconds < 0
        ? -1
        : Math.max(longest, Math.round(meanSeconds * (0.5 + (double) waiting / copies.size())));
  }
}
