package dev.understudy.simulation.operators;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.manager.Operator;
import dev.understudy.protocol.operations.OperatorMessage;
import java.util.List;
import java.util.function.BooleanSupplier;

/** An operator, on a machine that never fails, who repeats each command until it is done. */
public final class RetryingOperator {
  private static final long PATIENCE_NANOS = 5_000_000_000L;
  private static final long POLL_NANOS = 500_000_000L;

  private final Machine machine;
  private final Environment env;
  private final Operator operator;

  public RetryingOperator(World world, List<Address> managers) {
    machine = world.add("operator");
    env = machine.start();
    operator = new Operator(env, managers);
  }

  void reached(String branch) {
    env.reached(branch);
  }

  /** The condition is read on the operator's thread, and {@code done} runs on the world's. */
  public void repeat(OperatorMessage.Request command, BooleanSupplier wanted, Runnable done) {
    operator.ask(
        command,
        PATIENCE_NANOS,
        reply -> {
          if (reply instanceof OperatorMessage.Progress progress && progress.done()) {
            machine.tell(done);
          } else {
            env.schedule(
                POLL_NANOS,
                () -> {
                  if (wanted.getAsBoolean()) {
                    repeat(command, wanted, done);
                  }
                });
          }
        });
  }
}
