package dev.understudy.env;

import java.util.Locale;

/** The kinds of work to which the emulator gives a price in processor time. */
public enum Work {
  /** A loop goes to sleep and is woken. */
  WAKE_UP,
  /** A system call that sends a frame, or reads those that have arrived on a connection. */
  FRAME,
  /** A message is made and encoded, or decoded and handled. */
  MESSAGE,
  /** A loop sends or receives a byte, with all that follows from a larger message. */
  BYTE,
  /** A connection is dialled or accepted, and later closed. */
  CONNECTION,
  /** A loop hands an operation to a disk's thread, and takes its result. */
  DISK_CALL,
  /** A replica logs and applies a write. */
  WRITE,
  /** A worker runs a call, beyond what {@link #WRITE} covers. */
  CALL,
  /** A worker of the disk store freezes a memtable. */
  FREEZE,
  /** A node takes another role in a partition. */
  ROLE,
  /** A primary brings a partition of a stream into use, and later lets it rest. */
  PARTITION_USE,
  /** A primary looks at what a partition of a stream waits for, or has to do. */
  PARTITION_LOOK,
  /** The leading manager reviews a partition. */
  DECISION,
  /** A manager applies a partition's configuration. */
  CONFIGURATION,
  /** A disk's thread is woken, writes and syncs. */
  SYNC,
  /** A disk's thread moves a byte. */
  DISK_BYTE;

  /** Whether it keeps the loop from other work. */
  public boolean isOnLoop() {
    return this != CALL && this != FREEZE && this != SYNC && this != DISK_BYTE;
  }

  /** How many of it a price is for. */
  public int lot() {
    return this == BYTE || this == DISK_BYTE ? 1000 : 1;
  }

  /** The key of its price in a scenario's settings. */
  public String setting() {
    return "cpu_" + name().toLowerCase(Locale.ROOT).replace("byte", "kb");
  }
}
