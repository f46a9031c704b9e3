package dev.understudy.manager.group;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps asking the managers of a rebuild who they are, whichever cluster they are in. */
final class ManagerPoll {
  private static final long PATIENCE_NANOS = 1_500_000_000L;

  private final Environment env;
  private final Switchboard switchboard;
  private final List<Line> lines;
  private final long startNanos;
  private final Map<Member, Long> marks = new HashMap<>();

  ManagerPoll(Environment env, List<Address> managers) {
    this.env = env;
    this.switchboard = new Switchboard(env, 0, Member.NOBODY);
    this.lines = managers.stream().distinct().map(Line::new).toList();
    this.startNanos = env.nanos();
  }

  void call(RebuildMessage.Enlist enlist) {
    lines.forEach(line -> line.call(enlist));
  }

  /** Whether each has answered, or has had the time to. */
  boolean isComplete() {
    return answers().size() == lines.size() || env.nanos() - startNanos >= PATIENCE_NANOS;
  }

  /** How far that life had synced, by the ends of the managers' logs. */
  long markOf(Member life) {
    return marks.getOrDefault(life, 0L);
  }

  /** Whether so many remember the cluster that the others can have decided nothing alone. */
  boolean meetsEveryMajority(long cluster) {
    List<RebuildMessage.Enlisted> mindful =
        lines.stream()
            .map(line -> line.answer)
            .filter(Objects::nonNull)
            .filter(each -> each.cluster() == cluster && !each.empty())
            .toList();
    return mindful.stream()
        .max(Comparator.comparingLong(RebuildMessage.Enlisted::version))
        .map(RebuildMessage.Enlisted::seats)
        .filter(
            seats ->
                2 * mindful.stream().filter(each -> seats.contains(each.address())).count()
                    >= seats.size())
        .isPresent();
  }

  /** Of those that have answered lately. */
  List<RebuildMessage.Enlisted> answers() {
    return lines.stream()
        .filter(line -> line.answer != null && env.nanos() - line.heardNanos < PATIENCE_NANOS)
        .map(line -> Objects.requireNonNull(line.answer))
        .toList();
  }

  /**
   * The state of the manager that remembers the most of that cluster, if that is beyond a version.
   *
   * @return false while it is being fetched
   */
  boolean fetchMemory(long cluster, long beyondVersion, Consumer<ClusterState> then) {
    List<RebuildMessage.Enlisted> present = answers();
    Line best =
        lines.stream()
            .filter(
                line ->
                    line.answer != null
                        && present.contains(line.answer)
                        && line.answer.cluster() == cluster
                        && !line.answer.empty())
            .max(Comparator.comparingLong(line -> Objects.requireNonNull(line.answer).version()))
            .filter(line -> Objects.requireNonNull(line.answer).version() > beyondVersion)
            .orElse(null);
    ClusterState memory = best == null ? null : best.memory();
    if (memory != null && memory.version() > beyondVersion) {
      then.accept(memory);
    }
    return best == null || memory != null;
  }

  void close() {
    lines.forEach(Line::close);
  }

  private final class Line implements Channel.Handler<ReportMessage> {
    private final Address address;
    private @Nullable Channel<ReportMessage> channel;
    private RebuildMessage.@Nullable Enlisted answer;
    private @Nullable ClusterState arriving;
    private @Nullable ClusterState memory;
    private long dialledNanos;
    private long heardNanos;

    Line(Address address) {
      this.address = address;
    }

    void call(RebuildMessage.Enlist enlist) {
      if (channel == null || env.nanos() - Math.max(dialledNanos, heardNanos) > PATIENCE_NANOS) {
        close();
        arriving = null;
        dialledNanos = env.nanos();
        channel = switchboard.connect(address, Hello.Purpose.REPORTS, ReportMessage.CODEC, this);
        channel.send(new RebuildMessage.Recount(false));
      }
      channel.send(enlist);
    }

    /** Null until it has arrived. It is asked for only once, as a leader's never stands still. */
    @Nullable ClusterState memory() {
      if (memory == null && arriving == null && channel != null) {
        arriving = new ClusterState(env::nanos, ClusterState.Listener.NONE);
        channel.send(new RebuildMessage.Recount(true));
      }
      return memory;
    }

    void close() {
      if (channel != null) {
        channel.close();
        channel = null;
      }
    }

    @Override
    public void onMessage(Channel<ReportMessage> from, ReportMessage message) {
      if (message instanceof RebuildMessage.Enlisted enlisted) {
        answer = enlisted;
        heardNanos = env.nanos();
      } else if (message instanceof RebuildMessage.Witnessed seen) {
        seen.marks().forEach(mark -> marks.merge(mark.member(), mark.position(), Math::max));
      } else if (message instanceof RebuildMessage.Memory part && arriving != null) {
        heardNanos = env.nanos();
        arriving.restore(Outcomes.decode(part.chunk()));
        memory = part.last() ? arriving : null;
      }
    }

    @Override
    public void onClosed(Channel<ReportMessage> closed, Channel.Ending ending, String reason) {
      channel = null;
    }
  }
}
