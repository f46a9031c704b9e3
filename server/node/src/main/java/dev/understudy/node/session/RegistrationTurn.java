package dev.understudy.node.session;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.Switchboard;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks one manager at a time when this node may come and register. A fleet that starts all at once
 * would otherwise keep every manager too busy to hold an election.
 */
final class RegistrationTurn implements Channel.Handler<ReportMessage> {
  private static final long PATIENCE_NANOS = 1_000_000_000L;

  /** Patience grows with each round of the managers, so that a storm of knocks dies down. */
  private static final int LONGEST_PATIENCES = 3;

  private static final long FIRST_PAUSE_NANOS = 5_000_000L;
  private static final long LONGEST_PAUSE_NANOS = 250_000_000L;

  private final Environment env;
  private final Switchboard switchboard;
  private final List<Address> managers;
  private final Consumer<ReportMessage.Appointment> then;

  /** A slow manager's answer still counts while the next one is asked. */
  private final Map<Address, Channel<ReportMessage>> asked = new LinkedHashMap<>();

  private @Nullable Timer timer;
  private long pauseNanos = FIRST_PAUSE_NANOS;
  private int turn;
  private long knocks;
  private int rejections;

  /** The callback runs at the appointed time. */
  RegistrationTurn(
      Environment env,
      Switchboard switchboard,
      List<Address> managers,
      Consumer<ReportMessage.Appointment> then) {
    this.env = env;
    this.switchboard = switchboard;
    this.managers = managers;
    this.then = then;
    turn = env.random().nextInt(managers.size());
  }

  void knock() {
    turn = (turn + 1) % managers.size();
    Channel<ReportMessage> channel =
        switchboard.connect(managers.get(turn), Hello.Purpose.REPORTS, ReportMessage.CODEC, this);
    channel.send(new ReportMessage.Knock());
    Channel<ReportMessage> older = asked.put(managers.get(turn), channel);
    if (older != null) {
      older.close();
    }
    after(
        Math.min(1 + knocks++ / managers.size(), LONGEST_PATIENCES) * PATIENCE_NANOS, this::knock);
  }

  @Override
  public void onMessage(Channel<ReportMessage> channel, ReportMessage message) {
    if (message instanceof ReportMessage.Appointment appointment) {
      asked.values().forEach(Channel::close);
      after(appointment.waitMillis() * 1_000_000, () -> then.accept(appointment));
    }
  }

  @Override
  public void onClosed(Channel<ReportMessage> channel, Channel.Ending ending, String reason) {
    rejections = ending == Channel.Ending.REJECTED ? rejections + 1 : 0;
    if (rejections == managers.size()) {
      env.halt("no manager accepts this node: " + reason);
    }
    pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    after(env.random().nextLong(pauseNanos / 2, pauseNanos), this::knock);
  }

  private void after(long delayNanos, Runnable task) {
    if (timer != null) {
      timer.cancel();
    }
    timer = env.schedule(delayNanos, task);
  }
}
