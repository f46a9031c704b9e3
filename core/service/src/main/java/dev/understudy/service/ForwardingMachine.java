package dev.understudy.service;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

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
  public byte[] saveState() {
    return machine.saveState();
  }

  @Override
  public void loadState(byte[] saved) {
    machine.loadState(saved);
  }

  @Override
  public boolean sameContent(byte[] one, byte[] other) {
    return machine.sameContent(one, other);
  }

  @Override
  public void repeatEarlierRelease(boolean repeats) {
    machine.repeatEarlierRelease(repeats);
  }

  @Override
  public Object instance() {
    return machine.instance();
  }

  @Override
  public void save(DataOutput out) throws IOException {
    machine.save(out);
  }

  @Override
  public void load(DataInput in) throws IOException {
    machine.load(in);
  }
}
