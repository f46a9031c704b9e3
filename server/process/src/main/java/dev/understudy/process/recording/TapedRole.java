package dev.understudy.process.recording;

import dev.understudy.process.FixedSettings;
import dev.understudy.process.ProcessRole;
import dev.understudy.process.diagnosis.Diagnosis;
import dev.understudy.process.web.Metrics;
import dev.understudy.protocol.Observer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A program on a tape. Being started and being told to leave are its only inputs from outside the
 * environment. The other calls only look at it, so they stay off the record.
 */
public final class TapedRole implements ProcessRole {
  final Tape.Callback start;
  private final Tape.Callback leave;
  private final List<Runnable> leavers = new ArrayList<>();
  private @Nullable ProcessRole role;

  public TapedRole(Tape tape, TapedEnvironment env, Program program, @Nullable Observer observer) {
    start = tape.expect(() -> role = program.start(env, observer));
    leave = tape.expect(true, in -> role().leave(() -> leavers.forEach(Runnable::run)));
  }

  private ProcessRole role() {
    return Objects.requireNonNull(role);
  }

  @Override
  public void leave(Runnable mayStop) {
    leavers.add(mayStop);
    leave.fire();
  }

  @Override
  public FixedSettings fixedSettings() {
    return role().fixedSettings();
  }

  @Override
  public void whenLogKeeperIsNeeded(Runnable starter) {
    role().whenLogKeeperIsNeeded(starter);
  }

  @Override
  public boolean isReady() {
    return role().isReady();
  }

  @Override
  public boolean hasJoined() {
    return role().hasJoined();
  }

  @Override
  public boolean hasLeftWithLastCopy() {
    return role().hasLeftWithLastCopy();
  }

  @Override
  public boolean needsRestart() {
    return role().needsRestart();
  }

  @Override
  public @Nullable String doom() {
    return role().doom();
  }

  @Override
  public void measure(Metrics metrics) {
    role().measure(metrics);
  }

  @Override
  public void explainCalls(Diagnosis diagnosis) {
    role().explainCalls(diagnosis);
  }
}
