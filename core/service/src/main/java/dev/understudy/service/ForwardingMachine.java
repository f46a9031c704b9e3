package dev.understudy.service;

import dev.understudy.service.saved.StateCheck;

/** Passes everything on to another machine, for a subclass that watches or changes some of it. */
public abstract class ForwardingMachine implements StateMachine {
  private final StateMachine machine;

  protected ForwardingMachine(StateMachine machine) {
    this.machine = machine;
  }

  @Override
  public byte[] write(byte[] command, long wallMillis, long seed) {
    return machine.write(command, wallMillis, seed);
  }

  @Override
  public byte[] read(byte[] command) {
    return machine.read(command);
  }

  @Override
  public boolean remembersCalls() {
    return machine.remembersCalls();
  }

  @Override
  public byte[] saveState() {
    return machine.saveState();
  }

  @Override
  public void loadState(byte[] saved) {
    machine.loadState(saved);
  }

  @Override
  public StateCheck check() {
    return machine.check();
  }

  @Override
  public ReleasedMachine asReleased() {
    return machine.asReleased();
  }
}
