package dev.understudy.manager.group;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps asking the managers of a rebuild who they are, whichever cluster they are in. */
final class Muster {
  private static final long PATIENCE_NANOS = 1_500_000_000L;

  private final Environment env;
  private final Switchboard switchboard;
  private final List<Line> lines;
  private final long startNanos;

  Muster(Environment env, List<Address> managers) {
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

  /** Of those that have answered lately. */
  List<RebuildMessage.Enlisted> answers() {
    return lines.stream()
        .filter(line -> line.answer != null && env.nanos() - line.heardNanos < PATIENCE_NANOS)
        .map(line -> Objects.requireNonNull(line.answer))
        .toList();
  }

  void close() {
    lines.forEach(Line::close);
  }

  private final class Line implements Channel.Handler<ReportMessage> {
    private final Address address;
    private @Nullable Channel<ReportMessage> channel;
    private RebuildMessage.@Nullable Enlisted answer;
    private long dialledNanos;
    private long heardNanos;

    Line(Address address) {
      this.address = address;
    }

    void call(RebuildMessage.Enlist enlist) {
      if (channel == null || env.nanos() - Math.max(dialledNanos, heardNanos) > PATIENCE_NANOS) {
        close();
        dialledNanos = env.nanos();
        channel = switchboard.connect(address, Hello.Purpose.REPORTS, ReportMessage.CODEC, this);
      }
      channel.send(enlist);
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
      }
    }

    @Override
    public void onClosed(Channel<ReportMessage> closed, Channel.Ending ending, String reason) {
      channel = null;
    }
  }
}
